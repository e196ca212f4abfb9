package dev.daybreak.worker;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.task.Inputs;
import dev.daybreak.worker.control.Command.Work;

/** What slots do with a task. Tests of the worker put arithmetic here in place of SQL. */
interface Computation {
  /** Runs on the slot's thread, and reads only blocks that are on this worker. */
  StageSummary run(Work work, TaskContext context, Inputs inputs, BlockSink output);

  /** The task is queued. This must not block. */
  void prefetch(Work work);

  /** The job has ended, and none of its tasks is running. */
  void release(String job);
}
