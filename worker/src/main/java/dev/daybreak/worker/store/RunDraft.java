package dev.daybreak.worker.store;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.ReadWindows;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.task.run.RunWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The run that a task is writing. Blocks collect in memory. If they outgrow it they go to disk in
 * segments, each sorted by bucket, so that a consumer's part of a large run is a few long reads.
 */
public final class RunDraft implements BlockSink, AutoCloseable {
  private final FileStore store;
  private final BlockMemory memory;
  private final long file;
  private final Path path;
  private final Pages pages;
  private RunIndex.Builder segment = new RunIndex.Builder();
  private @Nullable RunWriter writer;
  private boolean sealed;

  RunDraft(FileStore store, long file, Path path, BlockMemory memory) {
    this.store = store;
    this.memory = memory;
    this.file = file;
    this.path = path;
    pages = memory.newPages();
  }

  @Override
  public void append(int bucket, int rows, byte[] bytes, int offset, int length) {
    if (sealed) {
      throw new IllegalStateException("A block came after the end of the run " + path);
    }
    if (memory.growDraft(pages, length)) {
      segment.add(bucket, rows, bytes, offset, length);
      pages.append(ByteBuffer.wrap(bytes, offset, length));
    } else {
      writeSegment().append(bucket, rows, bytes, offset, length);
    }
  }

  Backing seal(RunLabel label) {
    Range run = label.run().range();
    byte[] encoded = label.encode();
    Backing backing;
    if (writer == null && memory.growDraft(pages, encoded.length)) {
      pages.append(ByteBuffer.wrap(encoded));
      backing = new MemoryBacking(pages, segment.build().ofRun(run.start()));
    } else {
      RunIndex index = writeSegment().seal(encoded).index().ofRun(run.start());
      backing = store.written(path, FileContents.ofRun(index, file, run, encoded));
    }
    sealed = true;
    return backing;
  }

  /** Ends it as fetched blocks, all of which count as the run that starts at this split. */
  Backing sealAsFetched(int run) {
    Backing backing;
    if (writer == null) {
      backing = new MemoryBacking(pages, segment.build().ofRun(run));
    } else {
      RunIndex index =
          writeSegment()
              .seal(built -> FileContents.ofFetch(built.ofRun(run)).labelFor(path))
              .index();
      backing = store.written(path, FileContents.ofFetch(index.ofRun(run)));
    }
    sealed = true;
    return backing;
  }

  @Override
  public void close() {
    if (!sealed) {
      pages.free();
    }
    if (writer != null) {
      try {
        writer.close();
      } finally {
        if (!sealed) {
          store.deleteNow(path);
        }
      }
    }
  }

  private RunWriter writeSegment() {
    RunWriter open =
        writer != null
            ? writer
            : store.newWriter(file, path, pages.size(), store.pageCache().bypass());
    writer = open;
    open.appendSorted(
        List.of(RunBlocks.Part.whole(path, segment.build(), pages)), new ReadWindows(0));
    segment = new RunIndex.Builder();
    pages.free();
    return open;
  }
}
