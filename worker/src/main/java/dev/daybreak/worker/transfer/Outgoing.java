package dev.daybreak.worker.transfer;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.HeldRuns;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The blocks of one reply, handed to the socket a piece at a time. One thread uses it at a time,
 * which must be one that may wait if it {@link #readsDisk}.
 */
final class Outgoing {
  private static final byte[] NO_LABEL = {};

  /** Reading past this many unwanted bytes costs a disk less than another read does. */
  private static final int MOST_GAP_BYTES = 64 << 10;

  private static final int MOST_READ_BYTES = 512 << 10;

  private static final Comparator<Block> BY_BUCKET = (a, b) -> Integer.compare(a.bucket, b.bucket);

  private record Block(HeldRuns.Group group, RunIndex index, int number, int bucket) {}

  /** Neighbouring blocks. */
  private static final class Extent {
    final HeldRuns.Group group;
    final int run;
    long offset;
    long length;

    Extent(HeldRuns.Group group, int run, long offset) {
      this.group = group;
      this.run = run;
      this.offset = offset;
    }
  }

  private final FileStore store;
  private final HeldRuns runs;
  private final Request.Buckets wanted;
  private final LongConsumer unreadable;
  private final List<Range> absent = new ArrayList<>();
  private final Deque<Extent> extents = new ArrayDeque<>();
  private final boolean readsDisk;
  private long bytesLeft;

  /** Calls {@code unreadable} with each file that fails. */
  Outgoing(
      FileStore store,
      Request.Buckets wanted,
      Function<Range, OptionalLong> fileOf,
      LongConsumer unreadable) {
    this.store = store;
    runs = new HeldRuns(store);
    this.wanted = wanted;
    this.unreadable = unreadable;
    for (Range run : wanted.ranges()) {
      OptionalLong file = fileOf.apply(run);
      if (file.isEmpty() || !runs.add(file.getAsLong(), run)) {
        absent.add(run);
      }
    }
    readsDisk = runs.groups().stream().anyMatch(HeldRuns.Group::isOnDisk);
  }

  boolean readsDisk() {
    return readsDisk;
  }

  /** Finds the blocks. Call it once, before {@link #next}. */
  Reply.Blocks header(boolean withLabel) {
    RunIndex.Builder selected = new RunIndex.Builder();
    List<Block> inMemory = new ArrayList<>();
    byte[] label = NO_LABEL;
    for (HeldRuns.Group group : runs.groups()) {
      try {
        label = withLabel ? group.label(wanted.ranges().getFirst()) : NO_LABEL;
        select(group, selected, inMemory);
      } catch (CorruptRunException e) {
        group.files().forEach(unreadable);
        wanted.ranges().stream().filter(run -> group.has(run.start())).forEach(absent::add);
      }
    }
    // By bucket, as a merged file is. Should the reply be spilled, its task reads it straight
    // through.
    inMemory.sort(BY_BUCKET);
    for (Block block : inMemory) {
      add(block.group, block.index, block.number, selected);
    }
    RunIndex index = selected.build();
    bytesLeft = index.bytes();
    return new Reply.Blocks(absent, index.encode(), index.encodeRuns(), label, null);
  }

  private void select(HeldRuns.Group group, RunIndex.Builder selected, List<Block> inMemory) {
    RunIndex index = group.index();
    int[] blocks = index.select(wanted.fromBucket(), wanted.toBucket(), group::has);
    if (group.isOnDisk()) {
      Arrays.sort(blocks);
    }
    for (int block : blocks) {
      if (group.isOnDisk()) {
        add(group, index, block, selected);
      } else {
        inMemory.add(new Block(group, index, block, index.bucket(block)));
      }
    }
  }

  private void add(HeldRuns.Group group, RunIndex index, int block, RunIndex.Builder selected) {
    selected.add(index, block);
    Extent last = extents.peekLast();
    if (last == null
        || !last.group.equals(group)
        || last.offset + last.length != index.offset(block)) {
      last = new Extent(group, index.run(block), index.offset(block));
      extents.add(last);
    }
    last.length += index.length(block);
  }

  long bytesLeft() {
    return bytesLeft;
  }

  /** The next piece, of at most this size. */
  ByteBuf next(ByteBufAllocator allocator, int mostBytes) {
    return readsDisk
        ? Billing.to(store.ledger().readerOf(wanted.stage()), () -> fill(allocator, mostBytes))
        : fill(allocator, mostBytes);
  }

  private ByteBuf fill(ByteBufAllocator allocator, int mostBytes) {
    int capacity = (int) Math.min(mostBytes, Integer.BYTES + bytesLeft);
    ByteBuf piece = allocator.ioBuffer(capacity, capacity).writeInt(0);
    do {
      copyNext(piece);
    } while (bytesLeft > 0 && piece.isWritable() && !wouldCut(extents.getFirst(), piece));
    return piece.setInt(0, piece.readableBytes() - Integer.BYTES);
  }

  /** Lets its files go, and sends no more. */
  void close() {
    bytesLeft = 0;
    runs.close();
  }

  private static boolean wouldCut(Extent read, ByteBuf piece) {
    return read.group.isOnDisk() && read.length > piece.writableBytes();
  }

  /** Copies the next extent, and with it those that lie close behind it on the disk. */
  private void copyNext(ByteBuf piece) {
    Extent first = extents.getFirst();
    List<Extent> near = first.group.isOnDisk() ? nearAndFitting(piece) : List.of();
    if (near.size() < 2) {
      copy(first, piece);
      return;
    }
    int span = (int) (near.getLast().offset + near.getLast().length - first.offset);
    ByteBuf withGaps = piece.alloc().ioBuffer(span, span);
    try {
      read(first, withGaps.nioBuffer(0, span));
      for (Extent extent : near) {
        piece.writeBytes(withGaps, (int) (extent.offset - first.offset), (int) extent.length);
        bytesLeft -= extents.removeFirst().length;
      }
    } catch (IOException _) {
      // Read one by one, only the runs that cannot be read are lost.
      near.forEach(extent -> copy(extent, piece));
    } finally {
      withGaps.release();
    }
  }

  private List<Extent> nearAndFitting(ByteBuf piece) {
    Extent first = extents.getFirst();
    List<Extent> near = new ArrayList<>();
    long end = first.offset;
    long room = piece.writableBytes();
    for (Extent extent : extents) {
      if (!extent.group.equals(first.group)
          || extent.length > room
          || extent.offset - end > MOST_GAP_BYTES
          || extent.offset + extent.length - first.offset > MOST_READ_BYTES) {
        break;
      }
      near.add(extent);
      end = extent.offset + extent.length;
      room -= extent.length;
    }
    return near;
  }

  private void read(Extent extent, ByteBuffer into) throws IOException {
    if (!extent.group.isOnDisk()) {
      extent.group.read(extent.offset, into);
      return;
    }
    int length = into.remaining();
    long startNanos = System.nanoTime();
    if (extent.group.isCached()) {
      extent.group.read(extent.offset, into);
    } else {
      store.ledger().peers.diskReadBegan();
      try {
        extent.group.read(extent.offset, into);
      } finally {
        store.ledger().peers.diskReadEnded(length);
      }
    }
    store.noteRead(wanted.stage(), length, System.nanoTime() - startNanos);
  }

  private void copy(Extent extent, ByteBuf piece) {
    int length = (int) Math.min(extent.length, piece.writableBytes());
    try {
      read(extent, piece.nioBuffer(piece.writerIndex(), length));
      piece.writerIndex(piece.writerIndex() + length);
    } catch (IOException e) {
      // The header has promised these bytes. Zeros fail their runs' checksums and no other's.
      piece.writeZero(length);
      unreadable.accept(extent.group.fileOf(extent.run));
    }
    bytesLeft -= length;
    extent.offset += length;
    extent.length -= length;
    if (extent.length == 0) {
      extents.removeFirst();
    }
  }
}
