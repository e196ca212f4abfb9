package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.storage.source.FileKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts a plain load into splits that each read some of the input and write it as it comes. No row
 * then moves or is sorted, and the table's files keep the input's bounds.
 *
 * <p>Invariant: the splits depend on the input's list of files and the query's columns alone, and
 * on no estimate, footer or pool. So every run writes the same files.
 */
final class InputOrder {
  /** A smaller load is sorted into one file or a few. */
  private static final long LEAST_BYTES = 16 << 20;

  private static final long SMALL_SPLIT_BYTES = 4 << 20;
  private static final long USUAL_SPLIT_BYTES = 12 << 20;
  private static final long LARGE_SPLIT_BYTES = 128 << 20;
  private static final int FEW_SPLITS = 32;

  /** Parquet takes about a quarter of the bytes of text. */
  private static final double TEXT_SHARE = 0.25;

  /** If a file that cannot be cut has more of the input, its rows are better spread. */
  private static final int LEAST_UNCUT_FILES = 8;

  private InputOrder() {}

  /** Each split's pieces. None unless the node gives one row for each of a large table's. */
  static List<List<FilePiece>> cut(Node node, Cutter cutter) {
    Node source = node;
    while (source instanceof Node.Project project) {
      source = project.input();
    }
    if (!(source instanceof Node.Scan scan) || !scan.filters().isEmpty()) {
      return List.of();
    }
    PinnedTable table = cutter.estimator().table(scan);
    scan.columns().forEach(column -> table.schema().requireUsable(column.name()));
    long total = table.files().stream().mapToLong(PinnedFile::size).sum();
    double columnShare =
        Math.min(1, (double) scan.columns().size() / table.schema().columns().size());
    double written = 0;
    for (PinnedFile file : table.files()) {
      FileKind kind = FileKind.of(file.url(), table.schema().format());
      // The checks of a CSV file's totals need a step after its scan.
      if ((kind.format() != TableFormat.PARQUET && kind.format() != TableFormat.JSONL)
          || (kind.compressed() && file.size() > total / LEAST_UNCUT_FILES)) {
        return List.of();
      }
      double share = kind.format().isText() && !kind.compressed() ? TEXT_SHARE : 1;
      written += (double) file.size() * columnShare * share;
    }
    return written < LEAST_BYTES
        ? List.of()
        : cut(table, (long) ((double) total * splitBytes((long) written) / written));
  }

  /** What each split should write, of so many bytes in all. */
  private static long splitBytes(long written) {
    long usual = Math.clamp(written / FEW_SPLITS, SMALL_SPLIT_BYTES, USUAL_SPLIT_BYTES);
    return Math.max(
        Math.clamp(written / FileLayout.AMPLE_BUCKETS, usual, LARGE_SPLIT_BYTES),
        written / FileLayout.MOST_BUCKETS);
  }

  private static List<List<FilePiece>> cut(PinnedTable table, long target) {
    List<List<FilePiece>> splits = new ArrayList<>();
    long held = 0;
    for (PinnedFile file : table.files()) {
      boolean whole = FileKind.of(file.url(), table.schema().format()).compressed();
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
