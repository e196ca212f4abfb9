package dev.daybreak.worker.store;

import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.RunFile;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.task.run.RunReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The blocks of one or more runs, end to end: a whole run, or what one fetch brought. */
public final class StoredFile {
  /** One run's blocks, whose offsets count from {@code start}. */
  public record Placed(RunIndex index, long start) {}

  private final Path path;
  private final @Nullable Pages pages;
  private final Map<Range, Placed> runs;
  private final long diskBytes;

  StoredFile(Path path, @Nullable Pages pages, Map<Range, Placed> runs, long diskBytes) {
    this.path = path;
    this.pages = pages;
    this.runs = runs;
    this.diskBytes = diskBytes;
  }

  static StoredFile of(Range range, RunFile run) {
    Map<Range, Placed> runs = Map.of(range, new Placed(run.index(), 0));
    return new StoredFile(run.path(), null, runs, run.index().bytes());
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

  /** A whole run's label, read from disk. */
  public ByteBuffer label() {
    return RunFile.load(path).label();
  }

  public Reader reader() {
    return new Reader();
  }

  @Nullable Pages pages() {
    return pages;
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
