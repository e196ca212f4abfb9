package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.Query;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Knows the plans that are being made, or are on their way to the log. No expiry may break them.
 */
public interface UnloggedPlans {
  /** Far longer than a plan takes from being kept to being logged. */
  Duration REMEMBERED = Duration.ofMinutes(5);

  Duration LONGEST_WAIT = Duration.ofSeconds(30);

  /** For planning that can be done again, and for a drop, which can leave its files to a sweep. */
  Duration BRIEF_WAIT = Duration.ofSeconds(1);

  /** For planning that reads no real table. */
  UnloggedPlans NONE = new UnloggedPlans() {};

  /** Those that have no job yet, and those that jobs have lately kept. */
  record Seen(List<Query> made, Map<String, Blob> kept) {}

  /** Runs work that pins tables. */
  default <T> T planning(Supplier<T> work, Function<T, List<Query>> plans) {
    return work.get();
  }

  default void kept(String job, Query query, Blob blob) {}

  /** Forgets plans whose jobs have kept what was made of them. */
  default void handedOn(List<Query> queries) {}

  /**
   * Planning that has begun may have read any snapshot. It ends first, or is done again if it needs
   * the table in this folder.
   */
  default Seen await(String folder, Duration patience) {
    return new Seen(List.of(), Map.of());
  }

  /** For one call that may delete files. It forgets no plan, however long that takes. */
  interface Watch extends AutoCloseable {
    /** As {@link UnloggedPlans#await}. */
    Seen await(String folder, Duration patience);

    @Override
    default void close() {}
  }

  default Watch watch() {
    return this::await;
  }
}
