package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.StreamSequence;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.spill.HashSpill;
import org.jspecify.annotations.Nullable;

/**
 * Gives each group once. When memory is refused, the groups so far go to disk as states, cut by
 * hash, and the table starts afresh. Each partition is then aggregated alone, in the same way.
 */
final class FinalAggregation implements BatchStream {
  /** Spilling fewer groups and bytes than these frees too little, and might never end. */
  private static final int MIN_SPILLED_GROUPS = Batch.MAX_ROWS;

  private static final long MIN_SPILLED_BYTES = 4 << 20;

  private final AggregateShape shape;
  private final BatchStream input;
  private final TaskContext task;
  private final int depth;
  private final Reservation memory;
  private GroupTable table;
  private @Nullable HashSpill spill;
  private @Nullable BatchStream partitions;
  private boolean consumed;

  FinalAggregation(AggregateShape shape, BatchStream input, TaskContext task, int depth) {
    this.shape = shape;
    this.input = input;
    this.task = task;
    this.depth = depth;
    this.memory = task.newReservation();
    this.table = new GroupTable(shape);
  }

  @Override
  public @Nullable Batch next() {
    task.checkCancelled();
    if (!consumed) {
      consume();
    }
    Batch batch = partitions == null ? table.nextOutput() : partitions.next();
    if (batch == null) {
      dropTable();
    }
    return batch;
  }

  private void consume() {
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      table.add(batch);
      if (!memory.tryResize(table.peakBytesOfNextBatch())) {
        if (table.size() > MIN_SPILLED_GROUPS
            || (table.size() > 1 && table.retainedBytes() > MIN_SPILLED_BYTES)) {
          spillTable();
        } else {
          memory.resize(table.retainedBytes());
        }
      }
    }
    input.close();
    consumed = true;
    if (spill != null) {
      HashSpill spilled = spillTable();
      spilled.finish();
      AggregateShape merging = shape.ofSpilledRows();
      partitions =
          new StreamSequence(
              HashSpill.PARTITIONS,
              partition -> new FinalAggregation(merging, spilled.read(partition), task, depth + 1),
              spilled::close);
    } else if (shape.keyTypes.isEmpty()) {
      table.addOnlyGroup();
    }
    memory.resize(table.retainedBytes());
  }

  private HashSpill spillTable() {
    if (spill == null) {
      spill = new HashSpill(task, shape.spilledTypes(), shape.ofSpilledRows().keyPositions, depth);
    }
    memory.resize(Math.min(memory.bytes(), table.retainedBytes()));
    for (Batch states = table.nextStates(); states != null; states = table.nextStates()) {
      spill.write(states);
    }
    dropTable();
    return spill;
  }

  private void dropTable() {
    if (table.size() > 0) {
      table = new GroupTable(shape);
    }
    memory.close();
  }

  @Override
  public void close() {
    if (!consumed) {
      consumed = true;
      input.close();
    }
    if (partitions != null) {
      partitions.close();
    }
    if (spill != null) {
      spill.close();
    }
    dropTable();
  }
}
