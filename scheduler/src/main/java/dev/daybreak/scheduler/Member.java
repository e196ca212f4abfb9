package dev.daybreak.scheduler;

import org.jspecify.annotations.Nullable;

/** What is remembered of a worker's name from one session to the next. */
final class Member {
  final String name;
  boolean connected;
  long disconnectedAt;
  boolean draining;
  boolean drained;

  /** Its current session, or the last one if that has ended. */
  @Nullable Worker session;

  boolean benched;
  long benchedUntil = Long.MIN_VALUE / 2;
  int benchings;

  /** How often a consumer has stood aside for it since it was last benched. */
  int accusations;

  Member(String name) {
    this.name = name;
  }

  @Nullable Worker live() {
    return session != null && session.live ? session : null;
  }
}
