package dev.daybreak.task.run;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.memory.Heap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies the blocks of several files: by bucket, then run, then writing. So a file that
 * was written in that order is read from front to back.
 */
public final class RunBlocks implements BlockSource {
  private static final int BUFFER_BYTES = 64 << 10;
  // A source is opened for each bucket, and clearing a new array would cost more than reading it.
  private static final BlockingQueue<byte[]> SPARE_BUFFERS = new ArrayBlockingQueue<>(32);
  private static final byte[] NO_BUFFER = new byte[0];

  /**
   * What a reader wants of one file, in this lane or a later one.
   *
   * @param name what errors call the file
   */
  public record Part(
      Object name,
      RunIndex index,
      RunBytes bytes,
      IntPredicate runs,
      int fromBucket,
      int toBucket) {
    public static Part whole(Object name, RunIndex index, RunBytes bytes) {
      return new Part(name, index, bytes, _ -> true, 0, Integer.MAX_VALUE);
    }
  }

  /** A place among one part's blocks. */
  private static final class Cursor {
    final Part part;
    final int order;
    final int endRank;
    int rank;
    int block;
    long place;

    Cursor(Part part, int order, int fromBucket, int toBucket) {
      this.part = part;
      this.order = order;
      rank = part.index.firstRank(Math.max(fromBucket, part.fromBucket));
      endRank = part.index.firstRank(Math.min(toBucket, part.toBucket));
    }

    boolean advance() {
      while (rank < endRank) {
        block = part.index.blockAt(rank++);
        if (part.runs.test(part.index.run(block))) {
          place = part.index.place(block);
          return true;
        }
      }
      return false;
    }

    static int compare(Cursor a, Cursor b) {
      return a.place != b.place ? Long.compare(a.place, b.place) : a.order - b.order;
    }
  }

  private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(Cursor::compare);
  private final ReadWindows ahead;
  private final CRC32C crc = new CRC32C();
  private byte[] buffer = NO_BUFFER;
  private @Nullable Cursor current;
  private ReadWindows.@Nullable Window window;

  /** Some buckets of the parts. Where runs have the same name, the earlier part's comes first. */
  public RunBlocks(List<Part> parts, int fromBucket, int toBucket, ReadWindows ahead) {
    this.ahead = ahead;
    for (int order = 0; order < parts.size(); order++) {
      Cursor cursor = new Cursor(parts.get(order), order, fromBucket, toBucket);
      if (cursor.advance()) {
        cursors.add(cursor);
      }
    }
  }

  /** The same, a block at a time. */
  public RunBlocks(List<Part> parts, int fromBucket, int toBucket) {
    this(parts, fromBucket, toBucket, new ReadWindows(0));
  }

  /** The part that the last call of {@link #next} read, or failed to read. */
  public Part part() {
    return requireNonNull(current).part;
  }

  /** That block's number in its part. */
  public int block() {
    return requireNonNull(current).block;
  }

  @Override
  public @Nullable ByteBuffer next() {
    skip();
    if (current == null) {
      return null;
    }
    RunIndex index = part().index;
    int length = index.length(block());
    try {
      window = ahead.acquire(part(), block());
    } catch (IOException e) {
      throw unreadable(e);
    }
    if (window != null) {
      int start = (int) (index.offset(block()) - window.start);
      return verified(ByteBuffer.wrap(window.bytes).slice(start, length));
    }
    if (length > buffer.length) {
      close();
      byte[] spare = length <= BUFFER_BYTES ? SPARE_BUFFERS.poll() : null;
      buffer = spare != null ? spare : Heap.newBytes(Math.max(length, BUFFER_BYTES));
    }
    return readAlone(buffer);
  }

  @Override
  public void skip() {
    releaseWindow();
    if (current == null || !current.advance()) {
      current = cursors.poll();
    } else if (cursors.peek() instanceof Cursor other && Cursor.compare(other, current) < 0) {
      cursors.add(current);
      current = cursors.remove();
    }
  }

  @Override
  public void nextInto(byte[] array) {
    skip();
    readAlone(array);
  }

  private ByteBuffer readAlone(byte[] array) {
    ByteBuffer bytes = ByteBuffer.wrap(array).slice(0, part().index.length(block()));
    try {
      part().bytes.read(part().index.offset(block()), bytes);
    } catch (IOException e) {
      throw unreadable(e);
    }
    return verified(bytes.rewind());
  }

  private ByteBuffer verified(ByteBuffer bytes) {
    RunIndex index = part().index;
    crc.reset();
    crc.update(bytes);
    if ((int) crc.getValue() != index.checksum(block())) {
      throw new CorruptRunException(
          part().name, "a block of bucket " + index.bucket(block()) + " fails its checksum", null);
    }
    return bytes.rewind();
  }

  private CorruptRunException unreadable(IOException cause) {
    return new CorruptRunException(part().name, cause.toString(), cause);
  }

  @Override
  public void close() {
    releaseWindow();
    if (buffer.length == BUFFER_BYTES) {
      var _ = SPARE_BUFFERS.offer(buffer);
    }
    buffer = NO_BUFFER;
  }

  private void releaseWindow() {
    if (window != null) {
      ahead.release(window);
      window = null;
    }
  }
}
