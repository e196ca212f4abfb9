package dev.daybreak.task.run;

import dev.daybreak.engine.block.BlockSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the blocks of bucket ranges, one part after another. */
public final class RunBlocks implements BlockSource {
  private static final int BUFFER_BYTES = 128 << 10;
  // A source is opened for each bucket, and clearing a new array would cost more than reading it.
  private static final BlockingQueue<byte[]> SPARE_BUFFERS = new ArrayBlockingQueue<>(32);
  private static final byte[] NO_BUFFER = new byte[0];

  private final Iterator<Part> parts;
  private final CRC32C crc = new CRC32C();
  private byte[] buffer = NO_BUFFER;
  private @Nullable Part part;
  private int rank;
  private int endRank;
  private long bufferStart;
  private long bufferEnd;

  /**
   * A range of buckets of one run.
   *
   * @param name what errors call the run
   */
  public record Part(Object name, RunIndex index, RunBytes bytes, int fromBucket, int toBucket) {}

  public RunBlocks(List<Part> parts) {
    this.parts = parts.iterator();
  }

  /** The part that the last call of {@link #next} read, or failed to read. */
  public @Nullable Part current() {
    return part;
  }

  @Override
  public @Nullable ByteBuffer next() {
    while (part == null || rank == endRank) {
      if (!parts.hasNext()) {
        return null;
      }
      part = parts.next();
      rank = part.index.firstRank(part.fromBucket);
      endRank = part.index.firstRank(part.toBucket);
      bufferEnd = -1;
    }
    RunIndex index = part.index;
    int block = index.blockAt(rank);
    long offset = index.offset(block);
    int length = index.length(block);
    if (offset < bufferStart || offset + length > bufferEnd) {
      fill(part, block);
    }
    int start = (int) (offset - bufferStart);
    crc.reset();
    crc.update(buffer, start, length);
    if ((int) crc.getValue() != index.checksum(block)) {
      throw new CorruptRunException(
          part.name, "a block of bucket " + index.bucket(block) + " fails its checksum", null);
    }
    rank++;
    return ByteBuffer.wrap(buffer, start, length).slice();
  }

  /** Reads a block, and with it those that are wanted next and lie just behind it. */
  private void fill(Part from, int block) {
    RunIndex index = from.index;
    bufferStart = index.offset(block);
    int blocks = 1;
    while (rank + blocks < endRank
        && index.blockAt(rank + blocks) == block + blocks
        && index.offset(block + blocks + 1) - bufferStart <= BUFFER_BYTES) {
      blocks++;
    }
    bufferEnd = index.offset(block + blocks);
    int length = (int) (bufferEnd - bufferStart);
    if (length > buffer.length) {
      close();
      byte[] spare = length <= BUFFER_BYTES ? SPARE_BUFFERS.poll() : null;
      buffer = spare != null ? spare : new byte[Math.max(length, BUFFER_BYTES)];
    }
    try {
      from.bytes.read(bufferStart, buffer, length);
    } catch (IOException e) {
      throw new CorruptRunException(from.name, e.toString(), e);
    }
  }

  @Override
  public void close() {
    if (buffer.length == BUFFER_BYTES) {
      var _ = SPARE_BUFFERS.offer(buffer);
    }
    buffer = NO_BUFFER;
  }
}
