package dev.daybreak.worker.store;

import dev.daybreak.plan.JobException;
import dev.daybreak.task.run.Caching;
import dev.daybreak.task.run.FileInput;
import dev.daybreak.task.run.FileOutput;
import dev.daybreak.task.run.RunWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the disk on a file of its own, since the page cache would serve any run's. */
public final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final long NO_FILE = -1;

  private DiskProbe() {}

  /**
   * Writes the bytes, and returns how many a second are read back: none if the disk fails, and the
   * most if it has no room to show that it is slow.
   */
  public static long readSpeed(FileStore store, byte[] bytes) {
    if (!store.hasRoomFor(bytes.length)) {
      return Long.MAX_VALUE;
    }
    Path path = store.newPath(FileContents.FETCHED);
    Caching caching = store.pageCache().bypass();
    try (var output =
        new FileOutput(path, caching, RunWriter.PIECE_BYTES, store.claim(NO_FILE, path)::take)) {
      output.append(ByteBuffer.wrap(bytes));
      output.finish();
      try (var input = new FileInput(path, caching)) {
        long beganNanos = System.nanoTime();
        input.read(0, ByteBuffer.wrap(bytes));
        return perSecond(bytes.length, System.nanoTime() - beganNanos);
      }
    } catch (IOException | JobException e) {
      LOG.warn("The disk failed a probe: {}", e.toString());
      return 0;
    } finally {
      store.deleteNow(path);
    }
  }

  public static long perSecond(long bytes, long nanos) {
    return bytes * TimeUnit.SECONDS.toNanos(1) / Math.max(1, nanos);
  }
}
