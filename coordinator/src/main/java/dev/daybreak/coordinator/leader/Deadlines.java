package dev.daybreak.coordinator.leader;

import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A job's own deadline, and those that unfinished jobs which come after it have lent it. */
final class Deadlines {
  /**
   * The earliest of them.
   *
   * @param ofTeam of those from its own team. Only this can make it late
   * @param ofAll which orders the work
   */
  record Earliest(@Nullable Instant ofTeam, @Nullable Instant ofAll) {
    static final Earliest NONE = new Earliest(null, null);
  }

  /** How many jobs have given each. */
  private final NavigableMap<Instant, Integer> ofTeam = new TreeMap<>();

  private final NavigableMap<Instant, Integer> ofAll = new TreeMap<>();

  Deadlines(@Nullable Instant own) {
    replace(Earliest.NONE, new Earliest(own, own), true);
  }

  /** One lender's deadlines have changed. */
  void replace(Earliest before, Earliest after, boolean sameTeam) {
    replace(ofAll, before.ofAll(), after.ofAll());
    if (sameTeam) {
      replace(ofTeam, before.ofTeam(), after.ofTeam());
    }
  }

  private static void replace(
      Map<Instant, Integer> counts, @Nullable Instant before, @Nullable Instant after) {
    if (before != null) {
      counts.computeIfPresent(before, (_, n) -> n == 1 ? null : n - 1);
    }
    if (after != null) {
      counts.merge(after, 1, Integer::sum);
    }
  }

  Earliest earliest() {
    return new Earliest(ofTeam.ceilingKey(Instant.MIN), ofAll.ceilingKey(Instant.MIN));
  }
}
