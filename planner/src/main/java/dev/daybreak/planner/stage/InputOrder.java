package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.table.Splits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a load into splits that each read some of the input and write it as it comes. No row then
 * moves, and the table's files keep the input's bounds. A filter or partitions could make those
 * files tiny, so such a load first counts the rows of a few splits, by partition. If it would, the
 * rows of neighbouring splits move together.
 *
 * <p>Invariant: the splits depend on the input and the query alone, and on no estimate, footer or
 * pool. So every run writes the same files.
 */
final class InputOrder {
  /** A smaller load is sorted into one file or a few. */
  private static final long LEAST_BYTES = 4 << 20;

  /** A small load has shorter splits than usual, so as to have enough for one machine. */
  private static final long TINY_SPLIT_BYTES = 1 << 20;

  private static final long SMALL_SPLIT_BYTES = 4 << 20;
  private static final long USUAL_SPLIT_BYTES = 12 << 20;
  private static final long LARGE_SPLIT_BYTES = 128 << 20;
  private static final int FEW_SPLITS = 32;

  /** Parquet takes about a quarter of the bytes of text. */
  private static final double TEXT_SHARE = 0.25;

  /** If a file that cannot be cut has more of the input, its rows are better spread. */
  private static final int LEAST_UNCUT_FILES = 3;

  private static final Set<TableFormat> FORMATS =
      Set.of(TableFormat.PARQUET, TableFormat.JSONL, TableFormat.CSV);

  /** A trial reads one split in so many, within these bounds. */
  private static final int SPLITS_PER_TRIED = 8;

  private static final int LEAST_TRIED = 2;
  private static final int MOST_TRIED = 16;

  /** What a file of a usual split should have at least. */
  static final long FILE_ROWS = FileLayout.SMALL_BUCKET_ROWS / 4;

  /** Up to so many splits of a filtered load are joined, as long as a few are left. */
  private static final int MOST_JOINED = 8;

  private static final int LEAST_JOINED_SPLITS = 4;

  /** An input lies by the table's partitions if a split has no more of them, on average. */
  private static final int PARTITIONS_OF_CLUSTERED = 2;

  /** More counts than this may have been thinned on their way, in an order that varies. */
  private static final int MOST_EXACT_COUNTS = Sink.Counted.MAX_PARTITIONS / 2;

  private final Node rows;
  private final Node.Scan scan;
  private final List<PinnedFile> files;
  private final @Nullable TableFormat format;
  private final long splitBytes;
  private final long inputBytesPerSplit;

  private InputOrder(
      Node rows,
      Node.Scan scan,
      List<PinnedFile> files,
      @Nullable TableFormat format,
      long written) {
    this.rows = rows;
    this.scan = scan;
    this.files = files;
    this.format = format;
    splitBytes = splitBytes(written);
    long total = files.stream().mapToLong(PinnedFile::size).sum();
    inputBytesPerSplit = (long) ((double) total * splitBytes / written);
  }

  /**
   * Null unless the query adds rows to a table, and treats each row of one large input by itself.
   */
  static @Nullable InputOrder of(Query query, Estimator estimator) {
    return onlyAddsRows(query) ? of(query.select().root(), estimator) : null;
  }

  /** Whether it adds rows to a table, in no order. */
  static boolean onlyAddsRows(Query query) {
    return query.output() instanceof TableOutput output
        && !output.removesRows()
        && !(output.edit() instanceof RowEdit edit && edit.keepsRows())
        && query.select().order().isEmpty();
  }

  /** What lies below the operators that treat each row by itself. */
  static Node sourceOf(Node rows) {
    return rows instanceof Node.Project
            || rows instanceof Node.Filter
            || rows instanceof Node.Unnest
        ? sourceOf(((Node.Unary) rows).input())
        : rows;
  }

  static @Nullable InputOrder of(Node rows, Estimator estimator) {
    if (!(sourceOf(rows) instanceof Node.Scan scan)) {
      return null;
    }
    PinnedTable table = estimator.table(scan);
    scan.columns().forEach(column -> table.schema().requireUsable(column.name()));
    List<PinnedFile> files = Splits.filesLeft(table, scan);
    long total = files.stream().mapToLong(PinnedFile::size).sum();
    double columnShare =
        Math.min(1, (double) scan.outputs().size() / table.schema().columns().size());
    double written = 0;
    for (PinnedFile file : files) {
      FileKind kind = FileKind.of(file.url(), table.schema().format());
      if (!FORMATS.contains(kind.format())
          || (kind.compressed() && file.size() > total / LEAST_UNCUT_FILES)) {
        return null;
      }
      double share = kind.format().isText() && !kind.compressed() ? TEXT_SHARE : 1;
      written += (double) file.size() * columnShare * share;
    }
    return written < LEAST_BYTES
        ? null
        : new InputOrder(rows, scan, files, table.schema().format(), (long) written);
  }

  boolean isUnbucketedParquet() {
    return files.stream()
        .allMatch(
            file ->
                FileKind.of(file.url(), format).format() == TableFormat.PARQUET
                    && file.bucket() == null);
  }

  /** Whether it has no filter. A list or a text that is taken apart seldom gives fewer rows. */
  boolean keepsEveryRow() {
    return scan.filters().isEmpty()
        && Nodes.find(rows, Node.Unary.class).stream().noneMatch(Node.Filter.class::isInstance);
  }

  /** The splits of a load that keeps every row, to a table with no partitions. */
  List<Split> splits(double micros) {
    return splitsOf(cut(inputBytesPerSplit), micros);
  }

  /**
   * Some of those, evenly spread. One that begins a file is preferred, since a piece of a large row
   * group has no rows.
   */
  List<Split> splitsToTry(double microsOfAll) {
    List<Split> all = splits(microsOfAll);
    int count =
        Math.min(all.size(), Math.clamp(all.size() / SPLITS_PER_TRIED, LEAST_TRIED, MOST_TRIED));
    return IntStream.range(0, count)
        .mapToObj(i -> all.subList(i * all.size() / count, (i + 1) * all.size() / count))
        .map(
            some ->
                some.stream().filter(InputOrder::beginsFile).findFirst().orElse(some.getFirst()))
        .toList();
  }

  private static boolean beginsFile(Split split) {
    return split.parts().getFirst().pieces().stream().anyMatch(piece -> piece.offset() == 0);
  }

  /**
   * The splits of any other load, or none if the trial shows that its files would be small.
   *
   * @param weight as {@link FileLayout#weightOf}
   */
  List<Split> splitsAfter(StageSummary trial, int weight, double micros) {
    long filesTried = trial.samples().stream().map(StageSummary.Sample::values).distinct().count();
    double rowsTried = trial.samples().stream().mapToDouble(StageSummary.Sample::weight).sum();
    if (filesTried == 0) {
      return List.of();
    }
    double wanted = FILE_ROWS * Math.max(1, (double) splitBytes / USUAL_SPLIT_BYTES);
    long joined = Math.max(1, Math.round(wanted * (double) filesTried / (rowsTried * weight)));
    if (joined == 1) {
      return splits(micros);
    }
    if (joined > MOST_JOINED
        || filesTried > (long) PARTITIONS_OF_CLUSTERED * splitsToTry(0).size()) {
      return List.of();
    }
    List<List<FilePiece>> longer = cut(joined * inputBytesPerSplit);
    return longer.size() < LEAST_JOINED_SPLITS ? List.of() : splitsOf(longer, micros);
  }

  /**
   * For the {@link #splits} of a load whose files would be small. Null if the trial cannot tell.
   */
  Sink.@Nullable ByPartition neighbours(StageSummary trial, List<Symbol> partition, int weight) {
    if (trial.samples().size() > MOST_EXACT_COUNTS) {
      return null;
    }
    int splits = splits(0).size();
    long share = Math.round((double) splits / splitsToTry(0).size());
    var layout = new FileLayout(trial.samples(), share * weight);
    return new Sink.ByPartition(partition, List.of(), layout.groupsForAny(), splits);
  }

  private List<Split> splitsOf(List<List<FilePiece>> pieces, double micros) {
    long each = 1 + (long) micros / pieces.size();
    return pieces.stream()
        .map(
            own ->
                new Split(List.of(new Split.TablePart(scan.id(), own)), List.of(), 1, each, null))
        .toList();
  }

  /** What each split should write, of so many bytes in all. */
  private static long splitBytes(long written) {
    long small = Math.clamp(written / FileLayout.FEW_BUCKETS, TINY_SPLIT_BYTES, SMALL_SPLIT_BYTES);
    long usual = Math.clamp(written / FEW_SPLITS, small, USUAL_SPLIT_BYTES);
    return Math.max(
        Math.clamp(written / FileLayout.AMPLE_BUCKETS, usual, LARGE_SPLIT_BYTES),
        written / FileLayout.MOST_BUCKETS);
  }

  private List<List<FilePiece>> cut(long target) {
    List<List<FilePiece>> splits = new ArrayList<>();
    long held = 0;
    for (PinnedFile file : files) {
      boolean whole = FileKind.of(file.url(), format).compressed();
      long count = whole ? 1 : Math.max(1, Math.round((double) file.size() / (double) target));
      long step = Math.ceilDiv(file.size(), count);
      for (long offset = 0; offset < file.size(); offset += step) {
        long length = Math.min(step, file.size() - offset);
        if (splits.isEmpty() || held + length / 2 > target) {
          splits.add(new ArrayList<>());
          held = 0;
        }
        splits.getLast().add(new FilePiece(file, offset, length));
        held += length;
      }
    }
    return splits;
  }
}
