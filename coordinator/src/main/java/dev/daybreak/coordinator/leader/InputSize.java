package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.table.Splits;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The bytes of a query's input, by table. A table that is in neither map could not be measured.
 *
 * @param whole of all its files
 * @param read of the files and row groups that its filters leave. This takes a plan
 */
public record InputSize(Map<String, Long> whole, Map<String, Long> read) {
  static final InputSize NONE = new InputSize(Map.of(), Map.of());

  /** A run with so many times the input of another is too unlike it to be forecast from it. */
  static final double UNLIKE = 100;

  /** A file's footer is in no row group, so even a whole table reads as a little less. */
  private static final double PRUNED = 0.8;

  /** It takes time in proportion to the tables' files, so the leader's loop must not call it. */
  static InputSize of(Query query) {
    Map<String, Long> whole = new TreeMap<>();
    Map<String, Long> read = new TreeMap<>();
    List<Node.Scan> scans = Nodes.find(query.select().root(), Node.Scan.class);
    query
        .tables()
        .forEach(
            (name, table) -> {
              List<Node.Scan> own = scans.stream().filter(s -> s.table().equals(name)).toList();
              read.put(name, own.stream().mapToLong(scan -> bytesOf(table, scan)).max().orElse(0));
              whole.put(name, table.wholeBytes());
            });
    return new InputSize(whole, read);
  }

  private static long bytesOf(PinnedTable table, Node.Scan scan) {
    try {
      return scan.filters().isEmpty()
          ? table.sumOfSizes()
          : Splits.whole(table, scan).pieces().stream().mapToLong(FilePiece::length).sum();
    } catch (JobException _) {
      // A forecast fails no job. This one may be about to be planned again, as after an upgrade.
      return table.sumOfSizes();
    }
  }

  static InputSize of(Ending.Conditions conditions) {
    return new InputSize(
        conditions.tableBytes(), requireNonNullElse(conditions.readBytes(), Map.of()));
  }

  SortedSet<String> tables() {
    return new TreeSet<>(Sets.union(whole.keySet(), read.keySet()));
  }

  /** All that is read, or where that is not known the whole table. */
  long bytes() {
    return tables().stream().mapToLong(this::bytesOf).sum();
  }

  private long bytesOf(String table) {
    return requireNonNull(read.getOrDefault(table, whole.get(table)));
  }

  /** Whether its filters are known to leave out a good part of the table. */
  boolean isPruned(String table) {
    return read.get(table) instanceof Long part
        && whole.get(table) instanceof Long all
        && (double) part < PRUNED * (double) all;
  }

  /** Whether it cannot tell what it reads of a table of which an earlier run read only a part. */
  boolean isBlindBeside(InputSize then) {
    return whole.keySet().stream()
        .anyMatch(table -> !read.containsKey(table) && then.isPruned(table));
  }

  /** Of two queries of one statement. */
  InputSize plus(InputSize other) {
    Map<String, Long> wholes = new TreeMap<>(whole);
    wholes.putAll(other.whole);
    Map<String, Long> reads = new TreeMap<>(read);
    other.read.forEach((table, bytes) -> reads.merge(table, bytes, Long::sum));
    return new InputSize(wholes, reads);
  }

  InputSize without(Collection<String> tables) {
    return new InputSize(
        new TreeMap<>(Maps.filterKeys(whole, table -> !tables.contains(table))),
        new TreeMap<>(Maps.filterKeys(read, table -> !tables.contains(table))));
  }

  /** How many times as much a job that has its plan reads, as an earlier run did. */
  double growthSince(InputSize then) {
    return growth(then, false, 1);
  }

  /**
   * The same before it has a plan. Others may yet add to its tables, so none counts as smaller.
   *
   * @param upstream the growth of the work that comes before it, which is taken for that of a table
   *     that could not be measured or has nothing to read yet
   */
  double expectedGrowthSince(InputSize then, double upstream) {
    return growth(then, true, upstream);
  }

  private double growth(InputSize then, boolean mayGrow, double upstream) {
    Set<String> tables = tables();
    // Files that the SQL names by a parameter are another table each day.
    Set<String> added = Sets.difference(tables, then.tables());
    Iterator<String> renamed =
        (added.size() == Sets.difference(then.tables(), tables).size() ? added : Set.<String>of())
            .iterator();
    double today = 1;
    for (String table : then.tables()) {
      String name = tables.contains(table) || !renamed.hasNext() ? table : renamed.next();
      double was = (double) then.bytesOf(table);
      double is = comparable(name, then, table);
      // A plan may read nothing for want of a partition, or of a variable that a query is to set.
      if (mayGrow && is == 0 && was > 0) {
        is = Math.max(upstream * was, byWholeTable(name, then, table));
      }
      double expected = is < 0 ? upstream * was : is;
      today += mayGrow ? Math.max(was, expected) : expected;
    }
    return today / (1.0 + (double) then.bytes());
  }

  /** A table's bytes today, counted as they were then. It is negative if they cannot be. */
  private double comparable(String name, InputSize then, String table) {
    return read.get(name) instanceof Long bytes && then.read.containsKey(table)
        ? (double) bytes
        : byWholeTable(name, then, table);
  }

  private double byWholeTable(String name, InputSize then, String table) {
    if (!(whole.get(name) instanceof Long is) || !(then.whole.get(table) instanceof Long was)) {
      return -1;
    }
    // With no plan to ask, it reads the same part of the table, or all that has been added since.
    return Math.max((double) then.bytesOf(table) * is / Math.max(1, was), (double) (is - was));
  }
}
