package dev.daybreak.planner.stage;

import dev.daybreak.engine.column.Columns;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.table.TableBuckets;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses a job's hash of a lone number. The reversible one lets blocks leave out their bucket's
 * bits, but tables and shared exchanges lie by the other. Other keys have only one hash.
 *
 * <p>Invariant: all stages since a job's start have one hash, or equal keys would not meet. So the
 * choice rests only on the query and on its shared stages, which are cut before any other. The move
 * of a result to its table's buckets meets no other rows, and has the table's hash.
 */
final class Routing {
  private Routing() {}

  static boolean isReversible(Query query, Cutter cutter) {
    return cutter.sharing().stages().isEmpty()
        && query.tables().values().stream().noneMatch(Routing::liesByNumber)
        && !mayWriteInPlace(query, cutter);
  }

  /** Whether the two hashes differ for keys of these types. */
  static boolean isLoneNumber(List<Type> keys) {
    return keys.size() == 1 && !keys.getFirst().bytes();
  }

  private static boolean liesByNumber(PinnedTable table) {
    return TableBuckets.of(table) instanceof TableBuckets buckets
        && isLoneNumber(
            table.schema().columns().stream()
                .filter(column -> buckets.keys().contains(column.name()))
                .map(Field::type)
                .toList());
  }

  /**
   * The table's hash spares a result that is keyed by a number its last move. But a huge grouping
   * has more splits than its table has buckets, so most of its result moves anyway.
   */
  private static boolean mayWriteInPlace(Query query, Cutter cutter) {
    if (!(query.output() instanceof TableOutput table)
        || !isLoneNumber(Columns.types(TableStages.keysOf(query, table)))) {
      return false;
    }
    long huge = cutter.sizing().hugeGroupingRows();
    if (query.tables().values().stream().mapToLong(PinnedTable::rows).sum() < huge) {
      return true;
    }
    Node root = query.select().root();
    double least = Math.max((double) huge, SplitLayout.inputRows(cutter, root) / 2);
    return Nodes.find(root, Node.Aggregate.class).stream()
        .noneMatch(grouping -> SplitLayout.inputRows(cutter, grouping) > least);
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
      case Sink.Counted(Sink.Refine by, _) when isLoneNumber(Columns.types(by.keys())) ->
          reversibility(by);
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
