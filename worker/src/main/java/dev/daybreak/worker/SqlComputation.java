package dev.daybreak.worker;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.protocol.StageId;
import dev.daybreak.storage.parquet.Footers;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.task.Inputs;
import dev.daybreak.task.Task;
import dev.daybreak.task.TaskRunner;
import dev.daybreak.task.TaskSlots;
import dev.daybreak.task.python.Interpreters;
import dev.daybreak.worker.control.Command.Work;
import java.util.List;
import java.util.function.Consumer;

/** Runs tasks on the engine. */
final class SqlComputation implements Computation {
  /**
   * A system property that stops jobs from sharing reads. It gains only a figure to compare with,
   * and is off because the night on one machine took 1.12 times as long with it, and 309 s of CPU
   * for 265. Turn it on to measure what sharing gains on your jobs. See journal/comparison.md.
   */
  private static final String SEPARATE_SCANS = "daybreak.separateScans";

  private final TaskRunner runner;
  private final ObjectStore store;

  SqlComputation(MemoryPool memory, ObjectStore store) {
    this(memory, store, Interpreters.NONE);
  }

  SqlComputation(MemoryPool memory, ObjectStore store, Interpreters interpreters) {
    this.store = store;
    runner = new TaskRunner(memory, store, !Boolean.getBoolean(SEPARATE_SCANS), interpreters);
  }

  @Override
  public StageSummary run(
      Work work,
      TaskContext context,
      Inputs inputs,
      BlockSink output,
      TaskSlots slots,
      Consumer<KeySketch> keys) {
    return switch (work.kind()) {
      case ORDINARY, STAND_IN -> runner.run(task(work), context, inputs, output);
      case WIDE -> runner.runWide(task(work), context, slots, output);
      case PROBE -> {
        var sketch = new KeySketch.Builder();
        StageSummary summary = runner.runProbe(task(work), context, inputs, output, sketch);
        keys.accept(sketch.build());
        yield summary;
      }
    };
  }

  @Override
  public void prefetch(Work work) {
    runner.prefetch(task(work));
  }

  @Override
  public List<byte[]> footers(List<PinnedFile> files) {
    return Footers.fetch(store, files);
  }

  @Override
  public boolean takeThrottled() {
    return store instanceof ObjectStores real && real.outage().takeThrottled();
  }

  @Override
  public void release(String job) {
    runner.release(job);
  }

  private static Task task(Work work) {
    StageId stage = work.run().stage();
    return new Task(
        stage.job(),
        stage.stage(),
        stage.digest(),
        work.program(),
        work.run().range().start(),
        work.splits());
  }
}
