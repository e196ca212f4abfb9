package dev.daybreak.task;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.exchange.StateMerger;
import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.memory.TaskScratch;
import dev.daybreak.plan.stage.Program;
import java.util.function.IntFunction;

/** Combines some runs of a stage that {@linkplain Program#folds folds}, a bucket at a time. */
public final class Folding {
  private Folding() {}

  /** The output stands for all the blocks that {@code blocksOf} gave for each bucket. */
  public static void run(
      Program program,
      int fromBucket,
      int toBucket,
      IntFunction<BlockSource> blocksOf,
      BlockSink output,
      TaskContext context) {
    ScratchNeed need = ScratchNeed.of(program.root());
    TaskScratch.of(context).prepare(need.perRow(), need.fixed());
    var merger = new StateMerger(program.root());
    for (int next = fromBucket; next < toBucket; next++) {
      int bucket = next;
      BlockSink inBucket =
          (_, rows, bytes, offset, length) -> output.append(bucket, rows, bytes, offset, length);
      Effort.in(context, () -> merger.rewrite(blocksOf.apply(bucket), inBucket, context));
    }
  }
}
