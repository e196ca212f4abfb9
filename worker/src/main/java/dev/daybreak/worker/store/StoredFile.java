package dev.daybreak.worker.store;

import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.RunFile;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.task.run.RunReader;
import dev.daybreak.task.run.RunWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one or more runs, end to end: a whole run, or what one fetch brought. Its bytes
 * stay until the store and everyone who has acquired it have released it.
 */
public final class StoredFile {
  /** One run's blocks, whose offsets count from {@code start}. */
  public record Placed(RunIndex index, long start) {}

  private final FileStore store;
  private final Path path;
  private final @Nullable Pages pages;
  private final Map<Range, Placed> runs;
  private final long diskBytes;
  private final @Nullable RunLabel unwrittenLabel;
  private final AtomicInteger references = new AtomicInteger(1);

  StoredFile(
      FileStore store,
      Path path,
      @Nullable Pages pages,
      Map<Range, Placed> runs,
      long diskBytes,
      @Nullable RunLabel unwrittenLabel) {
    this.store = store;
    this.path = path;
    this.pages = pages;
    this.runs = runs;
    this.diskBytes = diskBytes;
    this.unwrittenLabel = unwrittenLabel;
  }

  static StoredFile of(FileStore store, Range range, RunFile run) {
    Map<Range, Placed> runs = Map.of(range, new Placed(run.index(), 0));
    return new StoredFile(store, run.path(), null, runs, run.index().bytes(), null);
  }

  /** Returns false if its last user has already released it. */
  boolean retain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (references.decrementAndGet() == 0) {
      store.free(path, pages);
    }
  }

  public @Nullable Placed run(Range range) {
    return runs.get(range);
  }

  /** Null if it is in memory. */
  public @Nullable Path path() {
    return pages == null ? path : null;
  }

  public long diskBytes() {
    return diskBytes;
  }

  /** A whole run's label, encoded, or throws {@link CorruptRunException}. */
  public ByteBuffer encodedLabel() {
    return unwrittenLabel == null
        ? RunFile.load(path).label()
        : ByteBuffer.wrap(unwrittenLabel.encode());
  }

  RunLabel label() {
    return unwrittenLabel == null ? RunLabel.decode(encodedLabel()) : unwrittenLabel;
  }

  /** Writes a run that is in memory to its file, and returns that. Returns any other as it is. */
  StoredFile writtenOut() {
    if (unwrittenLabel == null || pages == null) {
      return this;
    }
    Range range = unwrittenLabel.run().range();
    RunIndex index = Objects.requireNonNull(runs.get(range)).index;
    return of(store, range, RunWriter.write(path, index, pages.views(), unwrittenLabel.encode()));
  }

  public Reader reader() {
    return new Reader();
  }

  /** Reads unverified bytes on one thread. It opens the file when first needed, and after close. */
  public final class Reader implements Closeable {
    private @Nullable FileChannel channel;

    private Reader() {}

    /** Fills the rest of the buffer. */
    public void read(long offset, ByteBuffer into) throws IOException {
      if (pages != null) {
        pages.read(offset, into);
        return;
      }
      if (channel == null) {
        channel = FileChannel.open(path);
      }
      RunReader.readFully(channel, offset, into);
    }

    public boolean holdsDescriptor() {
      return channel != null;
    }

    @Override
    public void close() {
      try (FileChannel _ = channel) {
        channel = null;
      } catch (IOException _) {
        // Nothing was written, so nothing is lost.
      }
    }
  }
}
