package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Combines rows before an exchange, for as long as that pays. It never spills: a table that is full
 * is passed on. When few rows find their group, it hands over to a {@link Bypass}, and tries again
 * later.
 */
final class PartialAggregation implements BatchStream {
  /** A table this small is cheap, and has seen too little to be judged. */
  private static final int TRIAL_GROUPS = 1 << 16;

  private static final int MAX_GROUPS = 1 << 20;

  /** The share of rows that find their group is measured over this many. */
  private static final int WINDOW_ROWS = 1 << 14;

  /** The share keeps rising as the table fills, so a low one is enough. */
  static final double MIN_HIT_RATE = 0.25;

  private final AggregateShape shape;
  private final BatchStream input;
  private final TaskContext task;
  private final Reservation memory;
  private GroupTable table;
  private @Nullable Bypass bypass;
  private boolean draining;
  private boolean bypassNext;
  private boolean ended;
  private int windowRows;
  private int groupsBeforeWindow;

  PartialAggregation(AggregateShape shape, BatchStream input, TaskContext task) {
    this.shape = shape;
    this.input = input;
    this.task = task;
    this.memory = task.newReservation();
    this.table = new GroupTable(shape);
  }

  @Override
  public @Nullable Batch next() {
    while (draining || !ended) {
      task.checkCancelled();
      Batch output = draining ? drain() : consume();
      if (output != null) {
        return output;
      }
    }
    return null;
  }

  private @Nullable Batch drain() {
    Batch output = table.nextOutput();
    if (output == null) {
      table = new GroupTable(shape);
      bypass = bypassNext && !ended ? new Bypass(shape, table) : null;
      memory.close();
      draining = false;
      windowRows = 0;
      groupsBeforeWindow = 0;
    }
    return output;
  }

  private @Nullable Batch consume() {
    Batch batch = input.next();
    if (batch == null) {
      ended = true;
      draining = true;
      return null;
    }
    if (bypass != null) {
      Batch passed = bypass.pass(batch);
      bypassNext = false;
      draining = bypass.shouldEnd() || !memory.tryResize(table.retainedBytes());
      return passed;
    }
    table.add(batch);
    windowRows += batch.rows();
    boolean full = table.size() >= MAX_GROUPS || !memory.tryResize(table.peakBytesOfNextBatch());
    if (full || windowRows >= WINDOW_ROWS) {
      double hitRate = 1 - (table.size() - groupsBeforeWindow) / (double) windowRows;
      bypassNext = hitRate < MIN_HIT_RATE && (full || table.size() >= TRIAL_GROUPS);
      draining = full || bypassNext;
      windowRows = 0;
      groupsBeforeWindow = table.size();
    }
    return null;
  }

  @Override
  public void close() {
    input.close();
    memory.close();
  }
}
