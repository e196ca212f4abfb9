package dev.daybreak.worker;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.protocol.Range;
import dev.daybreak.task.Inputs;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.task.run.RunBytes;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.HeldFiles;
import dev.daybreak.worker.store.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The gathered blocks of one running task. Used on its slot's thread only. */
final class TaskInputs implements Inputs, AutoCloseable {
  private static final int MOST_OPEN_FILES = 128;

  private record Run(Command.Source source, RunIndex index, RunBytes bytes) {}

  private record Cover(Command.Input input, List<Run> runs) {}

  private final LongConsumer unreadable;
  private final List<Cover> covers = new ArrayList<>();
  private final HeldFiles files;
  private final Map<Long, StoredFile.Reader> readers = new HashMap<>();
  private final List<StoredFile.Reader> open = new ArrayList<>();

  /** Calls {@code unreadable} with each file that fails, before the failure is thrown. */
  TaskInputs(FileStore store, List<Command.Input> inputs, LongConsumer unreadable) {
    this.unreadable = unreadable;
    files = new HeldFiles(store);
    for (Command.Input input : inputs) {
      List<Run> runs = new ArrayList<>();
      for (Command.Source source : input.sources()) {
        StoredFile file = files.get(source.file());
        StoredFile.Placed placed = file == null ? null : file.run(source.range());
        if (file == null || placed == null) {
          close();
          unreadable.accept(source.file());
          throw new CorruptRunException(source, "it is not on this worker", null);
        }
        if (placed.index().blocks() > 0) {
          StoredFile.Reader reader = readers.computeIfAbsent(source.file(), _ -> file.reader());
          RunBytes bytes =
              (offset, into, length) ->
                  read(reader, placed.start() + offset, ByteBuffer.wrap(into, 0, length));
          runs.add(new Run(source, placed.index(), bytes));
        }
      }
      covers.add(new Cover(input, runs));
    }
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
        cover.runs.forEach(
            run -> parts.add(new RunBlocks.Part(run.source, run.index, run.bytes, from, to)));
      }
    }
    // Invariant: missing never means empty.
    if (bucketsFound != slice.toBucket() - slice.fromBucket()) {
      throw new IllegalStateException("The task did not gather " + slice);
    }
    return reportingFailures(new RunBlocks(parts));
  }

  @Override
  public void close() {
    open.forEach(StoredFile.Reader::close);
    files.close();
  }

  private void read(StoredFile.Reader reader, long offset, ByteBuffer into) throws IOException {
    boolean wasOpen = reader.holdsDescriptor();
    try {
      reader.read(offset, into);
    } finally {
      if (!wasOpen && reader.holdsDescriptor()) {
        if (open.size() == MOST_OPEN_FILES) {
          open.removeLast().close();
        }
        open.add(reader);
      }
    }
  }

  private BlockSource reportingFailures(RunBlocks blocks) {
    return new BlockSource() {
      @Override
      public @Nullable ByteBuffer next() {
        try {
          return blocks.next();
        } catch (CorruptRunException e) {
          if (blocks.current() instanceof RunBlocks.Part part
              && part.name() instanceof Command.Source source) {
            unreadable.accept(source.file());
          }
          throw e;
        }
      }

      @Override
      public void close() {
        blocks.close();
      }
    };
  }
}
