package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.HeldFiles;
import dev.daybreak.worker.store.StoredFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultFileRegion;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The blocks of one reply, handed to the socket a piece at a time. */
final class Outgoing {
  private static final int BUFFER_BYTES = 256 << 10;
  // Each slow peer pins a piece and its ciphertext, and TLS cuts them into records of 16 KiB
  // anyway.
  private static final int ENCRYPTED_BUFFER_BYTES = 64 << 10;
  // Below this, one write of many copied extents beats a system call for each.
  private static final int LEAST_REGION_BYTES = 48 << 10;
  private static final int MOST_REGION_BYTES = 4 << 20;

  private record Extent(long file, StoredFile stored, long offset, long length) {}

  private final HeldFiles files;
  private final boolean zeroCopy;
  private final LongConsumer unreadable;
  private final List<Reply.Indexed> runs = new ArrayList<>();
  private final Deque<Extent> extents = new ArrayDeque<>();
  private long bytesLeft;

  /** Calls {@code unreadable} with each file that fails. */
  Outgoing(FileStore store, boolean zeroCopy, LongConsumer unreadable) {
    files = new HeldFiles(store);
    this.zeroCopy = zeroCopy;
    this.unreadable = unreadable;
  }

  /** Adds some buckets of a run, if the file has that run. */
  void add(long file, Range range, int fromBucket, int toBucket) {
    StoredFile stored = files.get(file);
    if (stored != null && stored.run(range) instanceof StoredFile.Placed placed) {
      RunIndex.Selection selection = placed.index().select(fromBucket, toBucket);
      runs.add(new Reply.Indexed(range, selection.index().encode()));
      for (RunIndex.Extent extent : selection.extents()) {
        extents.add(new Extent(file, stored, placed.start() + extent.offset(), extent.length()));
      }
      bytesLeft += selection.index().bytes();
    }
  }

  /** A run's label, or nothing if its file has been deleted. */
  byte[] label(long file) {
    StoredFile stored = files.get(file);
    return stored == null
        ? new byte[0]
        : ByteBufUtil.getBytes(Unpooled.wrappedBuffer(stored.encodedLabel()));
  }

  /** Lets its files go. */
  void close() {
    files.close();
  }

  Reply.Blocks header(byte[] label) {
    return new Reply.Blocks(runs, label);
  }

  long bytesLeft() {
    return bytesLeft;
  }

  /** The next buffer or file region to write. */
  Object next(ByteBufAllocator allocator) {
    if (isForRegion(extents.getFirst()) && region(extents.getFirst()) instanceof Object region) {
      return region;
    }
    int capacity = (int) Math.min(zeroCopy ? BUFFER_BYTES : ENCRYPTED_BUFFER_BYTES, bytesLeft);
    ByteBuf buffer = allocator.ioBuffer(capacity, capacity);
    do {
      copyFromFirstFile(buffer);
    } while (buffer.isWritable() && !isForRegion(extents.getFirst()));
    return buffer;
  }

  private boolean isForRegion(Extent extent) {
    return zeroCopy && extent.length >= LEAST_REGION_BYTES && extent.stored.path() != null;
  }

  private @Nullable Object region(Extent extent) {
    try {
      if (extent.stored.path() instanceof Path path) {
        FileChannel channel = FileChannel.open(path);
        if (channel.size() >= extent.offset + extent.length) {
          return new DefaultFileRegion(channel, extent.offset, take(MOST_REGION_BYTES));
        }
        channel.close();
      }
    } catch (IOException _) {
      // Copying the extent meets the same failure, and reports it.
    }
    return null;
  }

  private void copyFromFirstFile(ByteBuf buffer) {
    long file = extents.getFirst().file;
    try (StoredFile.Reader reader = extents.getFirst().stored.reader()) {
      do {
        long offset = extents.getFirst().offset;
        int length = take(buffer.writableBytes());
        try {
          reader.read(offset, buffer.nioBuffer(buffer.writerIndex(), length));
          buffer.writerIndex(buffer.writerIndex() + length);
        } catch (IOException e) {
          // The header has promised these bytes. Zeros fail this run's checksums and no other's.
          buffer.writeZero(length);
          unreadable.accept(file);
        }
      } while (buffer.isWritable()
          && extents.getFirst().file == file
          && !isForRegion(extents.getFirst()));
    }
  }

  /** Takes bytes off the first extent, and returns how many. */
  private int take(int most) {
    Extent first = extents.removeFirst();
    int length = (int) Math.min(most, first.length);
    if (length < first.length) {
      extents.addFirst(
          new Extent(first.file, first.stored, first.offset + length, first.length - length));
    }
    bytesLeft -= length;
    return length;
  }
}
