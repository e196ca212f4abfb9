package dev.daybreak.storage.table;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.source.Pruning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts a scan into splits, with no I/O.
 *
 * <p>Invariant: every row that can pass the scan's filters is in exactly one piece.
 */
public final class Splits {
  /** Opening a file costs about as much as reading this many rows. */
  private static final long ROWS_PER_FILE_OPENED = 2_000;

  /** Each cut of a text file costs a look at the bytes around it, so pieces are not tiny. */
  private static final long MIN_PIECE_BYTES = 8 << 20;

  /** About what the leader may hold of one scan's {@link dev.daybreak.plan.table.PieceSums}. */
  private static final long MAX_SUMS_BYTES = 32 << 20;

  /** Row groups are joined in one piece only up to this size, as a piece is read ahead whole. */
  private static final long MAX_JOINED_BYTES = 8 << 20;

  /**
   * One split.
   *
   * @param rows an estimate
   * @param files how many the pieces are from
   */
  public record Cut(List<FilePiece> pieces, long rows, long files) {
    /** The rows that would take as long to read if opening a file cost nothing. */
    public long effort() {
      return rows + files * ROWS_PER_FILE_OPENED;
    }
  }

  /** A file is small if so many like it make one split. */
  private static final int SMALL_FILES_PER_SPLIT = 8;

  /** Dealing out small files makes the splits at most a quarter longer. */
  private static final int EFFORT_PER_DEALT = 4;

  private final long targetRows;
  private final boolean keepCount;
  private final double leastCsvPieceBytes;
  private final List<Cut> cuts = new ArrayList<>();
  private final List<FilePiece> pieces = new ArrayList<>();
  private long rows;
  private long files;

  /** How far the cuts so far are over their targets, if later ones are to make up for it. */
  private long excess;

  private Splits(long targetRows, boolean keepCount, double leastCsvPieceBytes) {
    this.keepCount = keepCount;
    this.leastCsvPieceBytes = leastCsvPieceBytes;
    this.targetRows = Math.max(1, targetRows);
  }

  /** Splits whose effort is about {@code targetRows} each; none if no row can pass. */
  public static List<Cut> cut(PinnedTable table, Node.Scan scan, long targetRows) {
    return cut(table, scan, targetRows, false);
  }

  /**
   * The same. With {@code keepCount} the mean effort is the target, as long as no row group is
   * larger, though single splits then differ more.
   */
  public static List<Cut> cut(
      PinnedTable table, Node.Scan scan, long targetRows, boolean keepCount) {
    return cut(table, scan, targetRows, keepCount, 0);
  }

  /**
   * The same, in no order of files. Each split gets some of an Iceberg table's small files, which
   * changes of its rows leave. Together they would make the slowest split, and one more than the
   * slots that the target is meant for.
   */
  public static List<Cut> cutEvenly(PinnedTable table, Node.Scan scan, long targetRows) {
    return cut(table, scan, targetRows, false, targetRows / SMALL_FILES_PER_SPLIT);
  }

  private static List<Cut> cut(
      PinnedTable table, Node.Scan scan, long targetRows, boolean keepCount, long smallRows) {
    scan.columns().forEach(column -> table.schema().requireUsable(column.name()));
    Map<Integer, List<Layout.Group>> layout = Layout.unpack(table);
    long tableBytes = table.files().stream().mapToLong(PinnedFile::size).sum();
    double rowsPerByte = (double) Math.max(1, table.rows()) / Math.max(1, tableBytes);
    PartitionFilter partitions = new PartitionFilter(table.schema(), scan);
    BucketFilter buckets = new BucketFilter(table.schema(), scan);
    Splits splits =
        new Splits(targetRows, keepCount, leastCsvPieceBytes(table, partitions, rowsPerByte));
    List<Cut> small = new ArrayList<>();
    for (int i = 0; i < table.files().size(); i++) {
      PinnedFile file = table.files().get(i);
      if (partitions.mayMatch(file.url()) && buckets.mayMatch(file)) {
        List<Layout.Group> groups = layout.get(i);
        if (groups == null) {
          splits.addByBytes(file, FileKind.of(file.url(), table.schema().format()), rowsPerByte);
        } else if (table.schema().fieldIds() == null) {
          splits.addByGroups(file, groups, scan);
        } else if (verdict(scan, groups.getFirst()) != Pruning.Verdict.NONE) {
          // A manifest describes a whole file, and not its row groups.
          long rows = groups.getFirst().rows();
          if (rows < smallRows && file.size() <= MIN_PIECE_BYTES) {
            small.add(new Cut(List.of(new FilePiece(file, 0, file.size())), rows, 1));
          } else {
            splits.addByBytes(
                file, FileKind.of(file.url(), TableFormat.PARQUET), (double) rows / file.size());
          }
        }
      }
    }
    splits.finishCut();
    if (EFFORT_PER_DEALT * effortOf(small) <= effortOf(splits.cuts)) {
      return dealt(small, splits.cuts);
    }
    small.forEach(file -> splits.add(file.pieces.getFirst(), file.rows, false));
    splits.finishCut();
    return splits.cuts;
  }

  private static long effortOf(List<Cut> cuts) {
    return cuts.stream().mapToLong(Cut::effort).sum();
  }

  /** Gives each file to the cut that then has the least to do. */
  private static List<Cut> dealt(List<Cut> files, List<Cut> cuts) {
    if (files.isEmpty()) {
      return cuts;
    }
    List<List<Cut>> hands =
        cuts.stream().<List<Cut>>map(cut -> new ArrayList<>(List.of(cut))).toList();
    long[] efforts = cuts.stream().mapToLong(Cut::effort).toArray();
    var lightest =
        new PriorityQueue<Integer>(
            Comparator.<Integer>comparingLong(i -> efforts[i]).thenComparingInt(i -> i));
    IntStream.range(0, cuts.size()).forEach(lightest::add);
    for (Cut file : files) {
      int i = lightest.remove();
      hands.get(i).add(file);
      efforts[i] += file.effort();
      lightest.add(i);
    }
    return hands.stream().map(Splits::joined).toList();
  }

  private static Cut joined(List<Cut> cuts) {
    return new Cut(
        cuts.stream().flatMap(cut -> cut.pieces.stream()).toList(),
        cuts.stream().mapToLong(Cut::rows).sum(),
        cuts.stream().mapToLong(Cut::files).sum());
  }

  /**
   * Each piece of a CSV file with no declared columns leaves its sums and edge rows with the
   * leader, so a huge table gets longer pieces, and not more of them.
   */
  private static double leastCsvPieceBytes(
      PinnedTable table, PartitionFilter partitions, double rowsPerByte) {
    TableSchema schema = table.schema();
    if (schema.origin() == TableSchema.Origin.DECLARED || schema.fieldIds() != null) {
      return 0;
    }
    long bytes = 0;
    for (PinnedFile file : table.files()) {
      if (file.size() > MIN_PIECE_BYTES && partitions.mayMatch(file.url())) {
        FileKind kind = FileKind.of(file.url(), schema.format());
        bytes += kind.format() == TableFormat.CSV && !kind.compressed() ? file.size() : 0;
      }
    }
    double sumsBytes = 400 + 48.0 * schema.columns().size() + 4 / rowsPerByte;
    return bytes * sumsBytes / MAX_SUMS_BYTES;
  }

  /**
   * The files that their folders, names and manifests leave for the scan. Footers are not asked,
   * since only some are read when a table is pinned.
   */
  public static List<PinnedFile> filesLeft(PinnedTable table, Node.Scan scan) {
    Map<Integer, List<Layout.Group>> listed =
        table.schema().fieldIds() == null ? Map.of() : Layout.unpack(table);
    PartitionFilter partitions = new PartitionFilter(table.schema(), scan);
    BucketFilter buckets = new BucketFilter(table.schema(), scan);
    return IntStream.range(0, table.files().size())
        .filter(
            i ->
                !(listed.get(i) instanceof List<Layout.Group> groups)
                    || verdict(scan, groups.getFirst()) != Pruning.Verdict.NONE)
        .mapToObj(table.files()::get)
        .filter(file -> partitions.mayMatch(file.url()) && buckets.mayMatch(file))
        .toList();
  }

  /** All that pruning leaves for the scan to read, as one split. */
  public static Cut whole(PinnedTable table, Node.Scan scan) {
    List<Cut> cuts = cut(table, scan, Long.MAX_VALUE);
    return cuts.isEmpty() ? new Cut(List.of(), 0, 0) : cuts.getFirst();
  }

  /**
   * A value of the key, up to which the scan is sure to give at least so many rows in the key's
   * order. It is the far end of one row group.
   */
  public static Optional<Literal> reach(PinnedTable table, Node.Scan scan, SortKey key, long rows) {
    if (table.files().stream().anyMatch(PinnedFile::hasDeletes)) {
      return Optional.empty();
    }
    Comparator<Literal> ascending = Constants::compare;
    return Layout.unpack(table).values().stream()
        .flatMap(List::stream)
        .filter(group -> group.rows() >= rows && verdict(scan, group) == Pruning.Verdict.ALL)
        .map(group -> group.boundsOf(key.symbol()))
        .filter(bounds -> !bounds.mayHaveNulls())
        .flatMap(bounds -> Stream.ofNullable(key.descending() ? bounds.min() : bounds.max()))
        .min(key.descending() ? ascending.reversed() : ascending);
  }

  private static Pruning.Verdict verdict(Node.Scan scan, Layout.Group group) {
    return Pruning.judge(scan.filters(), group::boundsOf);
  }

  /** A group's piece reaches to the next group, so their offsets must be distinct and ascending. */
  private void addByGroups(PinnedFile file, List<Layout.Group> groups, Node.Scan scan) {
    for (int i = 0; i < groups.size(); i++) {
      Layout.Group group = groups.get(i);
      if (verdict(scan, group) != Pruning.Verdict.NONE) {
        long end = i + 1 < groups.size() ? groups.get(i + 1).offset() : file.size();
        add(new FilePiece(file, group.offset(), end - group.offset()), group.rows(), true);
      }
    }
  }

  private void addByBytes(PinnedFile file, FileKind kind, double rowsPerByte) {
    double pieceBytes = Math.max(MIN_PIECE_BYTES, targetRows / rowsPerByte);
    if (kind.format() == TableFormat.CSV) {
      pieceBytes = Math.max(pieceBytes, leastCsvPieceBytes);
    }
    long count = kind.compressed() ? 1 : Math.max(1, Math.round(file.size() / pieceBytes));
    long step = Math.ceilDiv(file.size(), count);
    for (long offset = 0; offset < file.size(); offset += step) {
      long length = Math.min(step, file.size() - offset);
      add(
          new FilePiece(file, offset, length),
          (long) Math.ceil(length * rowsPerByte),
          kind.format() == TableFormat.PARQUET);
    }
  }

  private void add(FilePiece piece, long pieceRows, boolean joinable) {
    if (rows + files * ROWS_PER_FILE_OPENED + pieceRows / 2 > targetRows - excess) {
      finishCut();
    }
    FilePiece last = pieces.isEmpty() ? null : pieces.getLast();
    boolean sameFile = last != null && last.file().equals(piece.file());
    if (last != null
        && sameFile
        && joinable
        && last.offset() + last.length() == piece.offset()
        && last.length() + piece.length() <= MAX_JOINED_BYTES) {
      pieces.set(
          pieces.size() - 1,
          new FilePiece(last.file(), last.offset(), last.length() + piece.length()));
    } else {
      pieces.add(piece);
    }
    rows += pieceRows;
    files += sameFile ? 0 : 1;
  }

  private void finishCut() {
    if (!pieces.isEmpty()) {
      cuts.add(new Cut(List.copyOf(pieces), rows, files));
      excess = keepCount ? Math.clamp(excess + rows - targetRows, -targetRows, targetRows) : 0;
    }
    pieces.clear();
    rows = 0;
    files = 0;
  }
}
