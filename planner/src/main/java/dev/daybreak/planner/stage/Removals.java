package dev.daybreak.planner.stage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.KeyBucket;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stages by which a statement takes rows out of its table. Its result is stored with a bucket
 * for each file, which has the numbers of the rows that leave it, and a last one for the new rows.
 * The counts then tell which files it touches, and no row that stays in a large file ever moves.
 *
 * <p>What is left of a small file joins the new rows, or each night's MERGE would leave one more.
 *
 * <p>If the table asks for delete files, a file that loses few rows gets one and stays. It is
 * rewritten once scans would pass over too much of it, so deleted rows never pile up.
 *
 * <p>Invariant: which files are written depends on the table and the counts alone.
 */
final class Removals {
  private static final long SMALL_FILE_ROWS = FileLayout.SMALL_BUCKET_ROWS / 4;
  private static final long SMALL_FILE_BYTES = 16 << 20;
  private static final long PIECE_BYTES = 64 << 20;

  /**
   * A file is rewritten once its deleted rows pass a share between these. With one share for all,
   * scattered changes would have a single night rewrite the whole table.
   */
  private static final double LEAST_DELETED_SHARE = 1.0 / 12;

  private static final double MOST_DELETED_SHARE = 1.0 / 6;

  /** A prime, so that sizes with a pattern still get all the shares. */
  private static final int SHARES = 17;

  /** Even a tiny file may lose so many rows to its first delete file. */
  private static final long FIRST_DELETED_ROWS = 2048;

  /** A small file gets no second delete file if the table has one of so many times its rows. */
  private static final int LARGER_FILE_TIMES = 4;

  private static final int LEAST_MARKING_SPLITS = 8;
  private static final int MOST_MARKED_PER_SPLIT = 64;

  /** A split that marks holds a bit for each row of its files. It takes none beyond so many. */
  private static final long MARKED_FILES_ROWS = 1 << 25;

  private static final long MICROS_PER_DELETE_FILE = 500;
  private static final int VALUES_PER_MICRO = 25;
  private static final int DROPPED_PER_SPLIT = 1 << 10;

  /** What becomes of a bucket's files. */
  private enum Fate {
    UNTOUCHED,
    EMPTIED,
    MARKED,
    MERGED,
    COPIED
  }

  /** A file, with the name of the query's table that has it. */
  private record Candidate(String table, PinnedFile file) {}

  /** A split of the last stage, and the keys of the files that it writes. */
  record Rewrite(Split split, KeyBucket bucket) {}

  private final Cutter cutter;
  private final TableOutput table;
  private final List<Symbol> columns;
  private final Symbol number;

  /** One file in each, unless there are more files than a stage can have buckets. */
  private final List<List<Candidate>> buckets;

  private final long mostRows;

  Removals(Query query, TableOutput table, Cutter cutter) {
    this.cutter = cutter;
    this.table = table;
    columns = query.select().columns();
    number = columns.getLast();
    List<Candidate> files = new ArrayList<>();
    query
        .tables()
        .forEach(
            (name, pinned) -> {
              if (pinned.schema().columns().contains(RowEdit.ROW)) {
                pinned.files().forEach(file -> files.add(new Candidate(name, file)));
              }
            });
    mostRows = files.stream().mapToLong(each -> each.file.numbers().count()).max().orElse(0);
    files.sort(Comparator.comparingLong(each -> each.file.numbers().first()));
    buckets =
        files.stream()
            .gather(
                Gatherers.windowFixed(
                    Math.max(1, Math.ceilDiv(files.size(), BucketCounts.MAX - 1))))
            .toList();
  }

  /** Where the statement's result goes. Nulls come after the last bound. */
  Sink sink() {
    return new Sink.Range(
        List.of(SortKey.ascending(number)),
        buckets.stream()
            .map(
                files ->
                    List.<Literal>of(Literal.of(Type.BIGINT, files.getLast().file.numbers().end())))
            .toList());
  }

  /** The read of that result in what is left of the query, once it has been cut. */
  Node.@Nullable Read resultIn(Node rest) {
    return Nodes.find(rest, Node.Read.class).stream()
        .filter(
            read ->
                cutter.input(read).sink() instanceof Sink.Range range
                    && range.order().getFirst().symbol().equals(number))
        .findFirst()
        .orElse(null);
  }

  private Fate fateOf(int bucket, Node.Read result) {
    long removed = cutter.summary(result).bucketRows()[bucket];
    PinnedFile file = buckets.get(bucket).getFirst().file;
    boolean alone = buckets.get(bucket).size() == 1;
    if (removed == 0) {
      return Fate.UNTOUCHED;
    }
    if (alone && removed == file.numbers().count()) {
      return Fate.EMPTIED;
    }
    // Among the new rows, what is left would have its partitions overwritten.
    boolean small =
        alone
            && table.mode() != TableWrite.Mode.OVERWRITE_PARTITIONS
            && file.numbers().count() - file.deletedRows() - removed < SMALL_FILE_ROWS
            && file.size() < SMALL_FILE_BYTES;
    // Every scan pays for opening a file, however few its rows.
    boolean costsScans =
        small && file.hasDeletes() && file.numbers().count() < mostRows / LARGER_FILE_TIMES;
    if (requireNonNull(table.edit()).deletes() != null
        && !costsScans
        && loseFew(buckets.get(bucket), removed)) {
      return Fate.MARKED;
    }
    return small ? Fate.MERGED : Fate.COPIED;
  }

  private static boolean loseFew(List<Candidate> files, long removed) {
    long allowed = files.stream().mapToLong(each -> mostDeleted(each.file)).sum();
    long wasted = files.stream().mapToLong(each -> each.file.deletedRows()).sum();
    return wasted + removed <= (wasted == 0 ? Math.max(allowed, FIRST_DELETED_ROWS) : allowed);
  }

  /** It goes by the size, since a name has the id of a job, which differs from run to run. */
  private static long mostDeleted(PinnedFile file) {
    double step = (MOST_DELETED_SHARE - LEAST_DELETED_SHARE) / (SHARES - 1);
    double share = LEAST_DELETED_SHARE + step * (double) (file.size() % SHARES);
    return (long) (share * (double) file.numbers().count());
  }

  private List<Integer> bucketsThatAre(Fate fate, Node.Read result) {
    return IntStream.range(0, buckets.size())
        .filter(bucket -> fateOf(bucket, result) == fate)
        .boxed()
        .toList();
  }

  /**
   * Stores the new rows, and those that are left of small files. Null if there are none.
   *
   * @param sinkFor so many rows
   */
  Node.@Nullable Read storeRowsToWrite(Node.Read result, LongFunction<Sink> sinkFor) {
    List<Node> branches = new ArrayList<>();
    List<Split> splits = new ArrayList<>();
    long rows = cutter.summary(result).bucketRows()[buckets.size()];
    if (rows > 0) {
      Node.Read added = cutter.again(result);
      Slice all = cutter.slice(added, buckets.size(), buckets.size() + 1);
      int wanted =
          (int)
              Math.min(Math.ceilDiv(rows, cutter.sizing().laneRows()), 4L * cutter.pool().slots());
      List<Slice> slices = Lanes.byProducer(all, cutter.input(added), wanted);
      for (Slice slice : slices) {
        splits.add(new Split(List.of(), List.of(slice), 1, micros(rows / slices.size()), null));
      }
      branches.add(added);
    }
    Map<String, Node> leftOf = new TreeMap<>();
    for (int bucket : bucketsThatAre(Fate.MERGED, result)) {
      Candidate small = buckets.get(bucket).getFirst();
      Node left = leftOf.computeIfAbsent(small.table, name -> rowsLeft(name, result));
      var part =
          new Split.TablePart(
              Nodes.find(left, Node.Scan.class).getFirst().id(),
              List.of(new FilePiece(small.file, 0, small.file.size())),
              bucket);
      Slice removed =
          cutter.slice(Nodes.find(left, Node.Read.class).getFirst(), bucket, bucket + 1);
      splits.add(
          new Split(
              List.of(part), List.of(removed), 1, micros(small.file.numbers().count()), null));
      rows += small.file.numbers().count();
    }
    branches.addAll(leftOf.values());
    if (splits.isEmpty()) {
      return null;
    }
    double micros = (double) splits.stream().mapToLong(Split::costMicros).sum();
    return cutter.cut(
        new Node.Union(branches, result.outputs()),
        sinkFor.apply(rows),
        splits,
        cutter.maxRange(splits.size(), micros),
        false);
  }

  /** The rows of a table's files that are not removed, with the columns of the result. */
  private Node rowsLeft(String name, Node.Read result) {
    Ids ids = cutter.ids();
    List<Symbol> values =
        table.columns().stream().map(column -> ids.symbol(column.name(), column.type())).toList();
    Symbol own = ids.symbol(RowEdit.ROW.name(), RowEdit.ROW.type());
    List<Symbol> scanned = Nodes.concat(values, List.of(own));
    Node left =
        new Node.Join(
            JoinKind.ANTI,
            new Node.Scan(ids.fresh(), name, scanned, List.of(), scanned),
            Nodes.select(cutter.again(result), List.of(number)),
            List.of(new Node.Join.Key(own, number, false)),
            List.of(),
            values);
    List<Expr> row =
        Nodes.concat(
            Nodes.<Expr>concat(values, table.derivedOf(values)),
            List.of(new Literal.Null(number.type())));
    return new Node.Project(
        left,
        result.outputs().stream().map(column -> ids.symbol(column.name(), column.type())).toList(),
        Nodes.pick(row, columns, result.outputs()));
  }

  /** The splits that copy files, mark their rows or drop them, for a stage that has this read. */
  List<Rewrite> rewrites(Node.Read result) {
    List<Rewrite> rewrites = new ArrayList<>();
    for (int bucket : bucketsThatAre(Fate.COPIED, result)) {
      List<Slice> removed = List.of(cutter.slice(result, bucket, bucket + 1));
      for (Candidate each : buckets.get(bucket)) {
        PinnedFile file = each.file;
        long pieces = Math.max(1, Math.round((double) file.size() / PIECE_BYTES));
        long step = Math.ceilDiv(file.size(), pieces);
        for (long offset = 0; offset < file.size(); offset += step) {
          var piece = new FilePiece(file, offset, Math.min(step, file.size() - offset));
          rewrites.add(
              new Rewrite(
                  new Split(
                      partOf(List.of(piece), result),
                      removed,
                      1,
                      micros(file.numbers().count() / pieces),
                      null),
                  requireNonNullElse(file.bucket(), KeyBucket.UNKNOWN)));
        }
      }
    }
    marking(result).forEach(split -> rewrites.add(new Rewrite(split, KeyBucket.UNKNOWN)));
    List<FilePiece> dropped =
        Nodes.concat(bucketsThatAre(Fate.EMPTIED, result), bucketsThatAre(Fate.MERGED, result))
            .stream()
            .map(bucket -> buckets.get(bucket).getFirst().file)
            .map(file -> new FilePiece(new PinnedFile(file.url(), file.size(), file.etag()), 0, 0))
            .toList();
    for (List<FilePiece> some :
        dropped.stream().gather(Gatherers.windowFixed(DROPPED_PER_SPLIT)).toList()) {
      rewrites.add(
          new Rewrite(new Split(partOf(some, result), List.of(), 1, 1, null), KeyBucket.UNKNOWN));
    }
    return rewrites;
  }

  /**
   * A split asks every holder of the result for its buckets, and most have few rows. So it takes
   * several files, if no bucket between theirs has rows.
   */
  private List<Split> marking(Node.Read result) {
    int wanted =
        Math.clamp(
            bucketsThatAre(Fate.MARKED, result).size() / LEAST_MARKING_SPLITS,
            1,
            MOST_MARKED_PER_SPLIT);
    List<Split> splits = new ArrayList<>();
    for (int from = 0, to; from < buckets.size(); from = Math.max(to, from + 1)) {
      List<FilePiece> files = new ArrayList<>();
      long deleted = 0;
      long rows = 0;
      for (to = from;
          to < buckets.size() && files.size() < wanted && rows < MARKED_FILES_ROWS;
          to++) {
        Fate fate = fateOf(to, result);
        if (fate == Fate.MARKED) {
          deleted += cutter.summary(result).bucketRows()[to];
          for (Candidate each : buckets.get(to)) {
            files.add(new FilePiece(each.file, 0, 0));
            deleted += each.file.deletedRows();
            rows += each.file.numbers().count();
          }
        } else if (fate != Fate.UNTOUCHED) {
          break;
        }
      }
      if (!files.isEmpty()) {
        long micros = MICROS_PER_DELETE_FILE * files.size() + deleted / VALUES_PER_MICRO;
        splits.add(
            new Split(
                partOf(files, result), List.of(cutter.slice(result, from, to)), 1, micros, null));
      }
    }
    return splits;
  }

  /** The program has no scan for them, since its sink opens them. */
  private static List<Split.TablePart> partOf(List<FilePiece> pieces, Node.Read result) {
    return List.of(new Split.TablePart(result.id(), pieces));
  }

  private long micros(long rows) {
    return 1 + rows * table.columns().size() / VALUES_PER_MICRO;
  }
}
