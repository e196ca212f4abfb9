package dev.daybreak.task;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.column.Sieve;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.memory.TaskScratch;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.scan.Scanner;
import dev.daybreak.storage.store.ObjectStore;
import java.util.BitSet;
import java.util.List;

/**
 * A split that takes rows out of a table. It has one piece of a file, and reads the numbers of the
 * rows to remove. It copies the others in their order, so the table stays sorted and bucketed as it
 * was. If the piece is empty, it only marks those rows in a delete file. With no numbers to read,
 * its files go whole.
 */
record FileRewrite(
    Task task, Sink.Upload sink, TaskContext context, Scanner scanner, ObjectStore store) {
  static boolean is(Task task) {
    return task.program().sink() instanceof Sink.Upload upload
        && requireNonNull(upload.layout().files()).table().removesRows()
        && !task.splits().getFirst().parts().isEmpty();
  }

  /** Takes rows whose last column has the numbers, which may be of other files too. */
  StageSummary run(BatchStream removals) {
    List<FilePiece> pieces = task.splits().getFirst().parts().getFirst().pieces();
    List<String> urls = pieces.stream().map(piece -> piece.file().url()).toList();
    if (task.splits().getFirst().slices().isEmpty()) {
      return replace(urls, removals);
    }
    SnapshotEntry.Numbers numbers = pieces.getFirst().file().numbers();
    if (numbers.count() > Integer.MAX_VALUE) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "Cannot change %s: it has over %,d rows. Compact its table into smaller files."
              .formatted(urls.getFirst(), Integer.MAX_VALUE));
    }
    try (Reservation memory = context.newReservation()) {
      memory.resize(numbers.count() / Byte.SIZE);
      BitSet removed = positions(removals, numbers);
      if (removed.isEmpty()) {
        return new TableFiles(task, sink, context, store).write(removals);
      }
      if (pieces.getFirst().length() == 0) {
        PinnedFile file = pieces.getFirst().file();
        scanner.addDeletedPositions(task.job(), rewritten(), file, context, removed);
        return new DeleteFileWriter(task, sink, context, store).write(file, removed);
      }
      try (BatchStream kept = scan(pieces, numbers.first(), removed)) {
        return replace(urls, kept);
      }
    }
  }

  private StageSummary replace(List<String> urls, BatchStream rows) {
    return new TableFiles(task, sink, context, store).replace(urls, rows);
  }

  private static BitSet positions(BatchStream removals, SnapshotEntry.Numbers file) {
    BitSet positions = new BitSet((int) file.count());
    for (Batch batch; (batch = removals.next()) != null; ) {
      long[] numbers = ((LongColumn) batch.columns()[batch.columns().length - 1]).values();
      for (int row = 0; row < batch.rows(); row++) {
        if (numbers[row] >= file.first() && numbers[row] < file.end()) {
          positions.set((int) (numbers[row] - file.first()));
        }
      }
    }
    return positions;
  }

  private TableSchema rewritten() {
    RowEdit edit = requireNonNull(requireNonNull(sink.layout().files()).table().edit());
    return requireNonNull(edit.rewritten());
  }

  private BatchStream scan(List<FilePiece> pieces, long first, BitSet removed) {
    TableSchema schema = rewritten();
    Ids ids = new Ids(0);
    List<Symbol> columns =
        schema.columns().stream().map(column -> ids.symbol(column.name(), column.type())).toList();
    List<Symbol> outputs = columns.subList(0, columns.size() - 1);
    var scan = new Node.Scan(ids.fresh(), RowEdit.ROWS, columns, List.of(), outputs);
    var kept = new Kept(List.of(columns.getLast()), first, removed);
    return LongTextSplitter.over(
        outputs,
        scanner.open(task.job(), scan, List.of(kept), schema, pieces, context),
        TaskScratch.of(context).batchRows());
  }

  private record Kept(List<Symbol> columns, long first, BitSet removed) implements Sieve {
    @Override
    public int select(Batch batch, int[] rows) {
      long[] numbers = ((LongColumn) batch.columns()[0]).values();
      int count = 0;
      for (int row = 0; row < batch.rows(); row++) {
        rows[count] = row;
        count += removed.get((int) (numbers[row] - first)) ? 0 : 1;
      }
      return count;
    }
  }
}
