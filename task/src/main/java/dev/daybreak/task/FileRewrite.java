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
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.scan.Scanner;
import dev.daybreak.storage.store.ObjectStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * A split that takes rows out of a table. It has one piece of a file, and reads the numbers of the
 * rows to remove. It copies the others in their order, so the table stays sorted and bucketed as it
 * was. If it has empty pieces instead, it only marks their files' rows in delete files. With no
 * numbers to read, its files go whole.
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
    List<PinnedFile> files = pieces.stream().map(FilePiece::file).toList();
    try (Reservation memory = context.newReservation()) {
      memory.resize(files.stream().mapToLong(FileRewrite::rowsOf).sum() / Byte.SIZE);
      SequencedMap<PinnedFile, BitSet> removed = positions(removals, files);
      if (removed.isEmpty()) {
        return new TableFiles(task, sink, context, store).write(removals);
      }
      if (pieces.getFirst().length() == 0) {
        scanner.addDeletedPositions(task.job(), rewritten(), removed, context);
        return new DeleteFileWriter(task, sink, context, store).write(removed);
      }
      try (BatchStream kept =
          scan(pieces, files.getFirst().numbers().first(), removed.sequencedValues().getFirst())) {
        return replace(urls, kept);
      }
    }
  }

  private static int rowsOf(PinnedFile file) {
    if (file.numbers().count() > Integer.MAX_VALUE) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "Cannot change %s: it has over %,d rows. Compact its table into smaller files."
              .formatted(file.url(), Integer.MAX_VALUE));
    }
    return (int) file.numbers().count();
  }

  private StageSummary replace(List<String> urls, BatchStream rows) {
    return new TableFiles(task, sink, context, store).replace(urls, rows);
  }

  /** Of those files that lose any row. They come in the order of their numbers. */
  private static SequencedMap<PinnedFile, BitSet> positions(
      BatchStream removals, List<PinnedFile> files) {
    List<PinnedFile> filled = files.stream().filter(file -> rowsOf(file) > 0).toList();
    long[] firsts = filled.stream().mapToLong(file -> file.numbers().first()).toArray();
    long[] ends = filled.stream().mapToLong(file -> file.numbers().end()).toArray();
    BitSet[] positions =
        filled.stream().map(file -> new BitSet(rowsOf(file))).toArray(BitSet[]::new);
    for (Batch batch; (batch = removals.next()) != null; ) {
      long[] numbers = ((LongColumn) batch.columns()[batch.columns().length - 1]).values();
      for (int row = 0; row < batch.rows(); row++) {
        int found = Arrays.binarySearch(firsts, numbers[row]);
        int file = found < 0 ? -found - 2 : found;
        if (file >= 0 && numbers[row] < ends[file]) {
          positions[file].set((int) (numbers[row] - firsts[file]));
        }
      }
    }
    SequencedMap<PinnedFile, BitSet> touched = new LinkedHashMap<>();
    for (int file = 0; file < positions.length; file++) {
      if (!positions[file].isEmpty()) {
        touched.put(filled.get(file), positions[file]);
      }
    }
    return touched;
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
