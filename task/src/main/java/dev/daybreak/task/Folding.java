package dev.daybreak.task;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.exchange.StateMerger;
import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.memory.TaskScratch;
import dev.daybreak.plan.stage.Program;

/** Combines some runs of a stage that {@linkplain Program#folds folds}, a bucket at a time. */
public final class Folding {
  private final StateMerger merger;
  private final BlockSink output;
  private final TaskContext context;
  private long writtenBytes;

  public Folding(Program program, BlockSink output, TaskContext context) {
    this.output = output;
    this.context = context;
    merger = new StateMerger(program.root());
    ScratchNeed need = ScratchNeed.of(program.root());
    TaskScratch.of(context).prepare(need.perRow(), need.fixed());
  }

  /** Writes what stands for all these blocks of one bucket. */
  public void fold(int bucket, BlockSource blocks) {
    BlockSink inBucket =
        (_, rows, bytes, offset, length) -> {
          writtenBytes += length;
          output.append(bucket, rows, bytes, offset, length);
        };
    Effort.in(context, () -> merger.rewrite(blocks, inBucket, context));
  }

  public long writtenBytes() {
    return writtenBytes;
  }
}
