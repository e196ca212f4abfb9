package dev.daybreak.coordinator.leader;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts the bytes that teams hold of one kind, against a budget for each and one for the pool. Not
 * thread-safe.
 *
 * @param <K> what holds them
 */
public final class Allowance<K> {
  /** Those that hold less than this part of their budget may pass the pool's by half. */
  private static final int LITTLE = 32;

  private record Held(String team, long bytes) {}

  private final long ofTeam;
  private final long ofPool;
  private final Map<K, Held> held = new HashMap<>();
  private final Map<String, Long> byTeam = new HashMap<>();
  private long total;

  public Allowance(long ofTeam, long ofPool) {
    this.ofTeam = ofTeam;
    this.ofPool = ofPool;
  }

  /** As {@link #set}, if there is room. Says whether there was. */
  public boolean take(K item, String team, long bytes) {
    long more = bytes - (held.get(item) instanceof Held before ? before.bytes() : 0);
    long own = byTeam.getOrDefault(team, 0L) + more;
    long room = own <= ofTeam / LITTLE ? ofPool + ofPool / 2 : ofPool;
    boolean fits = more <= 0 || (own <= ofTeam && total + more <= room);
    if (fits) {
      set(item, team, bytes);
    }
    return fits;
  }

  /** Counts so many bytes for the item, in place of any that it had. */
  public void set(K item, String team, long bytes) {
    release(item);
    held.put(item, new Held(team, bytes));
    byTeam.merge(team, bytes, Long::sum);
    total += bytes;
  }

  public void release(K item) {
    if (held.remove(item) instanceof Held(String team, long bytes)) {
      byTeam.computeIfPresent(team, (_, own) -> own == bytes ? null : own - bytes);
      total -= bytes;
    }
  }

  /** What the team and the pool hold, and their limits, for a refusal. */
  public String describe(String team) {
    return "%d MiB of this team (limit %d), %d in all (limit %d)"
        .formatted(byTeam.getOrDefault(team, 0L) >> 20, ofTeam >> 20, total >> 20, ofPool >> 20);
  }
}
