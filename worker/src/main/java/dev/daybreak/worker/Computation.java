package dev.daybreak.worker;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.task.Inputs;
import dev.daybreak.task.TaskSlots;
import dev.daybreak.worker.control.Command.Work;
import java.util.List;
import java.util.function.Consumer;

/** What slots do with a task. Tests of the worker put arithmetic here in place of SQL. */
interface Computation {
  /**
   * Runs on the first slot's thread, and reads only blocks that are on this worker.
   *
   * @param keys is given the keys of a probe's rows
   */
  StageSummary run(
      Work work,
      TaskContext context,
      Inputs inputs,
      BlockSink output,
      TaskSlots slots,
      Consumer<KeySketch> keys);

  /** The task is queued. This must not block. */
  void prefetch(Work work);

  /** Fetches the footers of Parquet files for the leader, which reads any that this leaves out. */
  default List<byte[]> footers(List<PinnedFile> files) {
    return List.of();
  }

  /** Whether a busy store has turned a call away since this was last asked. */
  default boolean takeThrottled() {
    return false;
  }

  /** The job has ended, and none of its tasks is running. */
  void release(String job);
}
