package dev.daybreak.scheduler.membership;

import dev.daybreak.scheduler.Tuning;
import org.jspecify.annotations.Nullable;

/** What is remembered of a worker's name from one session to the next. */
public final class Member {
  public static final long NEVER = Long.MIN_VALUE / 2;

  public final String name;
  public boolean connected;
  public long disconnectedAt;

  /** An operator has ordered a drain, which outlasts restarts. */
  boolean drainOrdered;

  /** Its process has said in this session that it is to end. */
  public boolean leaving;

  /** For either reason. */
  public boolean draining;

  public boolean drained;

  /** Its current session, or the last one if that has ended. */
  public @Nullable Worker session;

  public boolean quarantined;
  public String quarantinedFor = "";
  public long quarantinedUntil = Long.MIN_VALUE / 2;

  /** The length of its last term. */
  public long quarantineMicros;

  /** The store has denied it what it gave others, and it has not been served since. */
  public boolean badKeys;

  /** Until then, such a failure at the store is its own fault, unless it is served first. */
  public long storeSuspectUntil = Long.MIN_VALUE;

  public boolean suspectedOfDenials;

  /** When it last said that the store had turned a call away. */
  public long throttledAt = NEVER;

  /** When its last session ended. */
  long lostAt = Long.MIN_VALUE / 2;

  Member(String name) {
    this.name = name;
  }

  /** A full store also takes seconds over a call that it has let in. */
  public boolean isThrottled(long now) {
    return now - throttledAt < Tuning.STALE_MICROS;
  }

  public @Nullable Worker live() {
    return session != null && session.live ? session : null;
  }
}
