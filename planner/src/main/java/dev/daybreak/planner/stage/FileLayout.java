package dev.daybreak.planner.stage;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Sink.ByPartition.Group;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.TableOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many buckets of keys each partition of a table is cut into.
 *
 * <p>Invariant: that depends on exact counts of each partition's rows alone, and on no estimate,
 * pool or {@link Sizing}. So every run writes the same files. A wide row counts as several: see
 * {@link #weightOf}.
 */
public final class FileLayout {
  /** A bucket has at most about so many rows, until there are enough to keep a pool busy. */
  static final long SMALL_BUCKET_ROWS = 1 << 19;

  /** A smaller table has buckets down to this size, so as to have enough for one machine. */
  private static final long TINY_BUCKET_ROWS = 1 << 18;

  static final int FEW_BUCKETS = 8;
  static final int AMPLE_BUCKETS = 256;
  private static final long LARGE_BUCKET_ROWS = 1 << 22;
  static final int MOST_BUCKETS = BucketCounts.MAX / 4;

  /** One writer may have this many times the rows of a bucket. */
  private static final int MOST_BUCKETS_PER_WRITER = 4;

  /** To sort and encode so many rows takes longer than a stage that gives them to other writers. */
  private static final long ROWS_WORTH_A_MOVE = 1 << 16;

  /** A row of up to about so many numbers counts once. */
  private static final int USUAL_WIDTH = 32;

  private static final int MAX_WEIGHT = 32;
  private static final int WIDTH_OF_TEXT = 2;
  private static final int ITEMS_PER_LIST = 4;

  private final long total;
  private final long bucketRows;

  /** By the hash of the partition's values. */
  private final Map<Long, Long> rows = new TreeMap<>();

  /** Takes the summary of a stage whose sink is {@link Sink.Counted}. */
  static FileLayout of(StageSummary counted, int weight) {
    var layout = new FileLayout(counted.samples(), weight);
    Sink.Counted.checkPartitions(layout.rows.size());
    if (layout.total != counted.rows() * weight) {
      throw new IllegalStateException("The partitions' rows do not add up to " + counted.rows());
    }
    return layout;
  }

  /** Each row that was counted stands for so many. */
  FileLayout(List<StageSummary.Sample> counts, long weight) {
    for (StageSummary.Sample count : counts) {
      long hash = ((Literal.Exact) count.values().getFirst()).value().longValueExact();
      rows.merge(hash, (long) count.weight() * weight, Long::sum);
    }
    total = rows.values().stream().mapToLong(Long::longValue).sum();
    bucketRows = bucketRows(total);
  }

  /**
   * How many rows one of these columns counts as. It goes by their types, since the bytes that a
   * stage reports depend on how its rows were cut into blocks.
   */
  public static int weightOf(List<TableOutput.Column> columns) {
    double width = columns.stream().mapToDouble(column -> widthOf(column.type())).sum();
    return (int) Math.clamp(width / USUAL_WIDTH, 1, MAX_WEIGHT);
  }

  private static double widthOf(Type type) {
    double parts = type.children().stream().mapToDouble(part -> widthOf(part.type())).sum();
    return switch (type.kind()) {
      case STRUCT -> parts;
      case ARRAY, MAP -> ITEMS_PER_LIST * parts;
      default -> type.bytes() ? WIDTH_OF_TEXT : 1;
    };
  }

  /** The buckets of a job that writes one partition of so many rows. */
  static int bucketsFor(long rows) {
    return buckets(rows, bucketRows(rows));
  }

  /** In a job of so many rows, a writer with more than this shows that the keys are uneven. */
  static long mostRowsPerWriter(long total) {
    return (MOST_BUCKETS_PER_WRITER + 1) * bucketRows(total);
  }

  /** The buckets that every partition has, if one writer can take a bucket of them all; or 0. */
  int commonBuckets() {
    List<Integer> counts =
        rows.values().stream().map(own -> buckets(own, bucketRows)).distinct().toList();
    int count = counts.isEmpty() ? 1 : counts.getFirst();
    long largest = rows.values().stream().mapToLong(Long::longValue).max().orElse(0);
    long most =
        count == 1 ? largest + ROWS_WORTH_A_MOVE : MOST_BUCKETS_PER_WRITER * bucketRows * count;
    return counts.size() <= 1 && total <= most ? count : 0;
  }

  /** Each large partition by itself, and small ones together in one bucket. */
  List<Group> groups() {
    List<Group> groups = new ArrayList<>();
    long room = 0;
    for (Map.Entry<Long, Long> partition : rows.entrySet()) {
      if (partition.getValue() > room) {
        groups.add(new Group(partition.getKey(), buckets(partition.getValue(), bucketRows)));
        room = Math.min(bucketRows, Math.ceilDiv(total, FEW_BUCKETS));
      }
      room -= partition.getValue();
    }
    return groups;
  }

  /** The same, with a place for the partitions that were not counted. */
  List<Group> groupsForAny() {
    List<Group> groups = groups();
    int first = groups.isEmpty() ? 1 : groups.removeFirst().buckets();
    groups.addFirst(new Group(Long.MIN_VALUE, first));
    return groups;
  }

  /** No more files than this come of such groups, unless one grows very large. */
  long files(List<Group> groups) {
    var buckets = new TreeMap<Long, Integer>();
    groups.forEach(group -> buckets.put(group.firstHash(), group.buckets()));
    return rows.keySet().stream()
        .mapToLong(hash -> requireNonNull(buckets.floorEntry(hash)).getValue())
        .sum();
  }

  private static long bucketRows(long total) {
    long small = Math.clamp(Math.ceilDiv(total, FEW_BUCKETS), TINY_BUCKET_ROWS, SMALL_BUCKET_ROWS);
    return Math.max(
        Math.clamp(Math.ceilDiv(total, AMPLE_BUCKETS), small, LARGE_BUCKET_ROWS),
        Math.ceilDiv(total, MOST_BUCKETS));
  }

  private static int buckets(long rows, long bucketRows) {
    return Integer.highestOneBit(2 * (int) Math.max(1, Math.ceilDiv(rows, bucketRows)) - 1);
  }
}
