package dev.daybreak.engine.join;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.spill.SpillFile;
import dev.daybreak.plan.Node;
import org.jspecify.annotations.Nullable;

/**
 * Joins a right side that neither fits in memory nor can be cut by key, because it has one key or
 * none. It takes as many right rows as fit, reads all left rows against them, and repeats.
 */
final class ChunkedJoin implements BatchStream {
  private final Node.Join join;
  private final BatchStream right;
  private final RowBuffer chunk;
  private final Reservation chunkMemory;
  private final TaskContext task;
  private final SpillFile leftRows;
  private final Reservation historyMemory;
  private final LeftMatches history;
  private @Nullable Probe pass;
  private boolean rightEnded;

  /** Reads all of {@code left}. {@code chunk} has the first right rows; the caller closes both. */
  ChunkedJoin(
      Node.Join join,
      BatchStream left,
      BatchStream right,
      RowBuffer chunk,
      Reservation chunkMemory,
      TaskContext task) {
    this.join = join;
    this.right = right;
    this.chunk = chunk;
    this.chunkMemory = chunkMemory;
    this.task = task;
    this.leftRows = new SpillFile(task, Columns.types(join.left().outputs()));
    for (Batch batch = left.next(); batch != null; batch = left.next()) {
      leftRows.write(batch);
    }
    long tracked = Probe.givesLeftAlone(join.kind()) ? leftRows.rowCount() : 0;
    this.historyMemory = task.newReservation();
    historyMemory.resize(LeftMatches.bytesFor(tracked));
    this.history = new LeftMatches(tracked);
    startPass();
  }

  @Override
  public @Nullable Batch next() {
    while (pass != null) {
      Batch batch = pass.next();
      if (batch != null) {
        return batch;
      }
      pass.close();
      pass = null;
      chunk.release();
      chunkMemory.close();
      if (!rightEnded) {
        rightEnded = JoinTable.fill(chunk, right, chunkMemory);
        startPass();
      }
    }
    return null;
  }

  private void startPass() {
    history.startPass(rightEnded);
    pass = new Probe(join, leftRows.read(), JoinTable.of(join, chunk, chunkMemory), task, history);
  }

  @Override
  public void close() {
    if (pass != null) {
      pass.close();
    }
    leftRows.close();
    historyMemory.close();
  }
}
