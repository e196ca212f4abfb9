package dev.daybreak.task;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Writes one attempt's files of {@link StoredRows}. A task with no rows writes none. */
final class StoredRowFiles {
  /** A file is held in memory, or spilled, until it is whole. */
  private static final long FILE_BYTES = 128 << 20;

  private final Task task;
  private final StoredRows target;
  private final TaskContext context;
  private final ObjectStore store;
  private final OutputEncoder encoder;

  StoredRowFiles(Task task, StoredRows target, TaskContext context, ObjectStore store) {
    this.task = task;
    this.target = target;
    this.context = context;
    this.store = store;
    encoder = OutputEncoder.of(OutputFormat.PARQUET, target.fields());
  }

  StageSummary write(BatchStream rows) {
    List<StageSummary.Result> results = new ArrayList<>();
    long total = 0;
    for (Batch first; (first = rows.next()) != null; ) {
      StoredRows.File file = writeFile(first, rows);
      results.add(new StageSummary.Result(task.firstSplit(), file.size(), file.line()));
      total += file.rows();
    }
    return new StageSummary(
        new long[] {total}, new long[1], List.of(), List.of(), List.of(), results);
  }

  private StoredRows.File writeFile(Batch first, BatchStream rest) {
    try (PartContent content = new PartContent(context);
        Reservation buffers = context.newReservation()) {
      List<byte[]> metadata = new ArrayList<>();
      content.add(encoder.header());
      ChunkWriter writer =
          encoder.writer(
              chunk -> {
                content.add(chunk.bytes());
                metadata.add(chunk.metadata());
              });
      long rows = 0;
      for (Batch batch = first; batch != null; ) {
        writer.append(batch);
        writer.reserveIn(buffers);
        rows += batch.rows();
        batch = content.bytes() < FILE_BYTES ? rest.next() : null;
      }
      writer.finish();
      content.add(encoder.footer(metadata));
      String name = UUID.randomUUID() + ".parquet";
      String etag = context.slot().lendDuring(() -> put(name, content));
      return new StoredRows.File(name, content.bytes(), rows, etag);
    }
  }

  private String put(String name, PartContent content) {
    long startNanos = System.nanoTime();
    try {
      String etag = store.put(target.dataFolder() + "/" + name, content, Condition.ALWAYS);
      Billing.charge(
          Use.storeWrite(content.bytes()).plus(Use.storeWait(Billing.microsSince(startNanos))));
      return etag;
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }
}
