package dev.daybreak.worker;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.protocol.Range;
import dev.daybreak.task.Inputs;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.ReadWindows;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.HeldRuns;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The gathered blocks of one running task. Used on its slot's thread only. */
final class TaskInputs implements Inputs, AutoCloseable {
  private record Cover(Command.Input input, List<RunBlocks.Part> parts) {}

  private final LongConsumer unreadable;
  private final List<Cover> covers = new ArrayList<>();
  private final List<HeldRuns> held = new ArrayList<>();
  private final ReadWindows ahead;

  /** Calls {@code unreadable} with each file that fails, before the failure is thrown. */
  TaskInputs(
      FileStore store, List<Command.Input> inputs, long readAheadBytes, LongConsumer unreadable) {
    this.unreadable = unreadable;
    try {
      inputs.forEach(input -> covers.add(cover(store, input)));
    } catch (CorruptRunException e) {
      held.forEach(HeldRuns::close);
      throw e;
    }
    long segments =
        covers.stream()
            .flatMap(cover -> cover.parts.stream())
            .filter(part -> part.bytes().isOnDisk())
            .mapToLong(part -> part.index().segments())
            .sum();
    ahead =
        new ReadWindows(Math.clamp(readAheadBytes / ReadWindows.WINDOW_BYTES, 4, 256), segments);
  }

  private Cover cover(FileStore store, Command.Input input) {
    HeldRuns runs = new HeldRuns(store);
    held.add(runs);
    for (Command.Source source : input.sources()) {
      if (!runs.add(source.file(), source.range())) {
        unreadable.accept(source.file());
        throw new CorruptRunException(source, "it is not on this worker", null);
      }
    }
    List<RunBlocks.Part> parts = new ArrayList<>();
    for (HeldRuns.Group group : runs.groups()) {
      try {
        parts.add(group.part(input.fromBucket(), input.toBucket()));
      } catch (CorruptRunException e) {
        group.files().forEach(unreadable);
        throw e;
      }
    }
    return new Cover(input, parts);
  }

  @Override
  public BlockSource open(Slice slice) {
    Range splits = new Range(slice.fromSplit(), slice.toSplit());
    List<RunBlocks.Part> parts = new ArrayList<>();
    int bucketsFound = 0;
    for (Cover cover : covers) {
      int from = Math.max(slice.fromBucket(), cover.input.fromBucket());
      int to = Math.min(slice.toBucket(), cover.input.toBucket());
      if (from < to
          && cover.input.stage() == slice.stage()
          && cover.input.splits().equals(splits)) {
        bucketsFound += to - from;
        parts.addAll(cover.parts);
      }
    }
    // Invariant: missing never means empty.
    if (bucketsFound != slice.toBucket() - slice.fromBucket()) {
      throw new IllegalStateException("The task did not gather " + slice);
    }
    return reportingFailures(new RunBlocks(parts, slice.fromBucket(), slice.toBucket(), ahead));
  }

  @Override
  public void close() {
    ahead.close();
    held.forEach(HeldRuns::close);
  }

  private BlockSource reportingFailures(RunBlocks blocks) {
    return new BlockSource() {
      @Override
      public @Nullable ByteBuffer next() {
        try {
          return blocks.next();
        } catch (CorruptRunException e) {
          throw reported(e);
        }
      }

      @Override
      public void skip() {
        blocks.skip();
      }

      @Override
      public void nextInto(byte[] array) {
        try {
          blocks.nextInto(array);
        } catch (CorruptRunException e) {
          throw reported(e);
        }
      }

      private CorruptRunException reported(CorruptRunException failure) {
        if (blocks.part().bytes() instanceof HeldRuns.Group group) {
          unreadable.accept(group.fileOf(blocks.part().index().run(blocks.block())));
        }
        return failure;
      }

      @Override
      public void close() {
        blocks.close();
      }
    };
  }
}
