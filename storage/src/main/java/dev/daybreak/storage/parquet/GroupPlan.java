package dev.daybreak.storage.parquet;

import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.Pruning;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * A row group that a scan must read.
 *
 * @param number its position among the file's row groups that have rows
 * @param chunks those that the scan may use
 * @param allPass whether its statistics show that every row passes the filters
 */
record GroupPlan(
    PinnedFile file, int number, Footer.Group group, List<Footer.Chunk> chunks, boolean allPass) {

  /** The row groups of a piece, less those in which no row can pass the filters. */
  static List<GroupPlan> of(FilePiece piece, Footer footer, ScanRequest request) {
    List<GroupPlan> plans = new ArrayList<>();
    for (int number = 0; number < footer.groups().size(); number++) {
      Footer.Group group = footer.groups().get(number);
      if (group.offset() < piece.offset() || group.offset() - piece.offset() >= piece.length()) {
        continue;
      }
      Pruning.Verdict verdict =
          Pruning.judge(request.filters(), column -> boundsOf(column, footer, group, request));
      if (verdict == Pruning.Verdict.NONE) {
        continue;
      }
      boolean allPass = verdict == Pruning.Verdict.ALL;
      List<Footer.Chunk> chunks = new ArrayList<>();
      for (Symbol column : request.columns()) {
        int position = storedPosition(footer, column);
        if (position >= 0 && (!allPass || request.outputs().contains(column))) {
          chunks.add(group.chunks().get(position));
        }
      }
      plans.add(new GroupPlan(piece.file(), number, group, chunks, allPass));
    }
    return plans;
  }

  /** Where a file has a column's values, or -1 if they are all null. */
  static int storedPosition(Footer footer, Symbol column) {
    int position = footer.positionOf(column.name());
    return position < 0 || footer.columns().get(position).storage() == Storage.NULL ? -1 : position;
  }

  private static Bounds boundsOf(
      Symbol column, Footer footer, Footer.Group group, ScanRequest request) {
    if (!request.columns().contains(column)) {
      return Bounds.UNKNOWN;
    }
    int position = storedPosition(footer, column);
    return position < 0
        ? Bounds.ALL_NULL
        : Pruning.cast(
            group.chunks().get(position).bounds(),
            footer.columns().get(position).type(),
            column.type());
  }

  long storedBytes() {
    return chunks.stream().mapToLong(Footer.Chunk::length).sum();
  }
}
