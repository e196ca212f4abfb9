package dev.daybreak.planner.stage;

import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sharing;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.storage.table.TableBuckets;
import java.util.Collection;
import java.util.stream.Stream;

/**
 * Chooses a job's hash. The reversible one lets blocks leave out their bucket's bits, but tables
 * and shared exchanges lie by the other.
 *
 * <p>Invariant: all stages since a job's start have one hash, or equal keys would not meet. So the
 * choice rests only on the query and on its shared stages, which are cut before any other.
 */
final class Routing {
  private Routing() {}

  static boolean isReversible(Query query, Sharing sharing) {
    return query.output() == null
        && sharing.stages().isEmpty()
        && query.tables().values().stream().allMatch(table -> TableBuckets.of(table) == null);
  }

  static void requireOneHash(Sink next, Collection<Remainder.Input> earlier) {
    long hashes =
        Stream.concat(Stream.of(next), earlier.stream().map(Remainder.Input::sink))
            .flatMap(Routing::reversibility)
            .distinct()
            .count();
    if (hashes > 1) {
      throw new IllegalStateException("The stages of a job would be routed by two hashes");
    }
  }

  private static Stream<Boolean> reversibility(Sink sink) {
    return switch (sink) {
      case Sink.Hash by -> Stream.of(by.reversible());
      case Sink.Refine by -> Stream.of(by.reversible());
      case Sink.Counted counted -> reversibility(counted.by());
      default -> Stream.empty();
    };
  }

  /** The sink, by the reversible hash if it has a hash. */
  static Sink reversible(Sink sink) {
    return switch (sink) {
      case Sink.Hash by ->
          new Sink.Hash(by.keys(), by.buckets(), by.sampled(), by.samples(), by.ownerCount(), true);
      case Sink.Refine by ->
          new Sink.Refine(by.keys(), by.buckets(), by.starts(), by.replica(), true);
      default -> sink;
    };
  }
}
