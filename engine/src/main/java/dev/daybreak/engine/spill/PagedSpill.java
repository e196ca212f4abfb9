package dev.daybreak.engine.spill;

import dev.daybreak.engine.block.BlockReader;
import dev.daybreak.engine.block.BlockWriter;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import java.util.List;

/** Rows on disk, in order, in pages of equally many that can be read in any order. */
public final class PagedSpill implements AutoCloseable {
  private static final int[] ONLY_BUCKET = new int[Batch.MAX_ROWS];

  private final TaskContext task;
  private final List<Type> types;
  private final BlockFile file;
  private int pagesWritten;

  /** Writes a stream that has {@code rowCount} rows. */
  public PagedSpill(
      TaskContext task, List<Type> types, BatchStream rows, long rowCount, int pageRows) {
    this.task = task;
    this.types = types;
    this.file = new BlockFile(task, Math.toIntExact(Math.ceilDiv(rowCount, pageRows)));
    BatchGatherer slicer = new BatchGatherer(types.size());
    try (BlockWriter writer =
        new BlockWriter(
            types,
            1,
            (_, count, bytes, offset, length) ->
                file.append(pagesWritten, count, bytes, offset, length),
            task)) {
      int room = pageRows;
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int from = 0; from < batch.rows(); ) {
          int count = Math.min(room, batch.rows() - from);
          writer.write(slicer.slice(batch.columns(), from, count), ONLY_BUCKET);
          from += count;
          room -= count;
          if (room == 0) {
            writer.flush();
            pagesWritten++;
            room = pageRows;
          }
        }
      }
      writer.flush();
    }
  }

  public BatchStream read(int page) {
    return new BlockReader(types, file.read(page), task);
  }

  /** Deletes the rows. */
  @Override
  public void close() {
    file.close();
  }
}
