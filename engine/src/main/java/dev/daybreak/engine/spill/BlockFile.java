package dev.daybreak.engine.spill;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Use;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of blocks, each in a bucket. The file is unlinked as soon as it is open, so a
 * crash leaves nothing behind and a wiped folder loses nothing. Where each block lies and its
 * checksum stay in memory, so a damaged or shortened file is an error, never fewer rows.
 */
public final class BlockFile implements BlockSink, Closeable {
  private static final int WRITE_BUFFER_BYTES = 1 << 16;

  /** Whoever needs a page of the JVM's code waits for the disk to take these first. */
  private static final int MOST_UNWRITTEN_BYTES = 8 << 20;

  private record Extent(long offset, int length, int checksum) {}

  private final TaskContext task;
  private final List<List<Extent>> extents = new ArrayList<>();
  private final long[] rows;
  private @Nullable FileChannel channel;
  private long size;
  private int longestBlock;
  private long takenBytes;
  private long unwrittenBytes;

  public BlockFile(TaskContext task, int buckets) {
    this.task = task;
    this.rows = new long[buckets];
    for (int bucket = 0; bucket < buckets; bucket++) {
      extents.add(new ArrayList<>());
    }
  }

  long rows(int bucket) {
    return rows[bucket];
  }

  long bytes() {
    return size;
  }

  int longestBlock() {
    return longestBlock;
  }

  @Override
  public void append(int bucket, int count, byte[] bytes, int offset, int length) {
    try {
      FileChannel file = channel();
      task.spillSpace().take(length);
      takenBytes += length;
      // The JDK keeps a native buffer as large as the largest write, so writes are kept small.
      for (int done = 0; done < length; ) {
        int piece = Math.min(WRITE_BUFFER_BYTES, length - done);
        done += file.write(ByteBuffer.wrap(bytes, offset + done, piece), size + done);
      }
      unwrittenBytes += length;
      if (unwrittenBytes >= MOST_UNWRITTEN_BYTES && task.spillSpace().overflowsPageCache()) {
        file.force(false);
        unwrittenBytes = 0;
      }
    } catch (IOException e) {
      throw fault("write", e);
    }
    extents.get(bucket).add(new Extent(size, length, checksum(bytes, offset, length)));
    rows[bucket] += count;
    size += length;
    longestBlock = Math.max(longestBlock, length);
    task.addSpilledBytes(length);
    Billing.charge(Use.diskWrite(length));
  }

  /** A bucket's blocks. Any number of sources may be open at once. */
  public BlockSource read(int bucket) {
    return new BlockSource() {
      private final Reservation memory = task.newReservation();
      private byte[] buffer = {};
      private int next;

      @Override
      public @Nullable ByteBuffer next() {
        if (next == extents.get(bucket).size()) {
          return null;
        }
        Extent extent = extents.get(bucket).get(next++);
        if (buffer.length < extent.length() + Bytes.COPY_SLACK) {
          int length = Math.addExact(extent.length(), extent.length() / 8 + Bytes.COPY_SLACK);
          close();
          // Callers allow for blocks of the usual size.
          memory.resize(length > 2 * LongTextSplitter.MAX_BATCH_BYTES ? length : 0);
          buffer = Heap.newBytes(length);
        }
        readInto(buffer, extent);
        return ByteBuffer.wrap(buffer, 0, extent.length());
      }

      @Override
      public void close() {
        buffer = new byte[0];
        memory.close();
      }
    };
  }

  @Override
  public void close() {
    task.forget(this);
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw fault("close", e);
    } finally {
      task.spillSpace().giveBack(takenBytes);
      takenBytes = 0;
    }
  }

  /** The open file, made on first use. */
  FileChannel channel() throws IOException {
    if (channel == null) {
      Files.createDirectories(task.spillFolder());
      channel =
          FileChannel.open(
              task.spillFolder().resolve("spill-" + UUID.randomUUID()),
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      task.closeAtEnd(this);
    }
    return channel;
  }

  private void readInto(byte[] buffer, Extent extent) {
    Billing.charge(Use.diskRead(extent.length()));
    try {
      for (int done = 0; done < extent.length(); ) {
        int piece = Math.min(WRITE_BUFFER_BYTES, extent.length() - done);
        int read = channel().read(ByteBuffer.wrap(buffer, done, piece), extent.offset() + done);
        if (read < 0) {
          throw new EOFException("it is shorter than what was written");
        }
        done += read;
      }
      if (checksum(buffer, 0, extent.length()) != extent.checksum()) {
        throw new IOException("a block does not match its checksum");
      }
    } catch (IOException e) {
      throw fault("read", e);
    }
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  private RuntimeException fault(String verb, IOException cause) {
    if (cause instanceof ClosedByInterruptException) {
      return new CancellationException("The task was interrupted");
    }
    boolean full = task.spillFolder().toFile().getUsableSpace() < 16 * WRITE_BUFFER_BYTES;
    return new JobException(
        full && Files.isDirectory(task.spillFolder()) ? ErrorCode.DISK_FULL : ErrorCode.DISK_FAILED,
        "Cannot %s a spill file in %s: %s. Check that disk and its free space."
            .formatted(verb, task.spillFolder(), cause.getMessage()),
        cause);
  }
}
