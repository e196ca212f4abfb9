package dev.daybreak.worker.transfer;

import dev.daybreak.plan.Use;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.IncomingFile;
import dev.daybreak.worker.store.Kind;
import dev.daybreak.worker.store.Ledger;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one reply as they arrive. Each is verified here, while it is in the cache, so a bad
 * one is known to be the sender's, and a later failure to be this worker's.
 *
 * <p>One thread uses it at a time, which must be one that may wait while it {@link #mayBlock}.
 */
final class Incoming {
  private final Ledger ledger;
  private final long file;
  private final Reply.Blocks header;
  private final RunIndex index;
  private final IncomingFile target;
  private final Set<Integer> corruptRuns = new HashSet<>();
  private final CRC32C crc = new CRC32C();
  private long bytesLeft;
  private int pieceBytesLeft;
  private int block;
  private int blockBytesSeen;
  private @Nullable IOException failure;

  Incoming(FileStore store, long file, Reply.Blocks header) {
    ledger = store.ledger();
    this.file = file;
    this.header = header;
    index = RunIndex.decode(header.index(), header.runs());
    bytesLeft = index.bytes();
    target =
        header.label().length > 0
            ? store.newCopy(file, bytesLeft)
            : store.newFetch(file, bytesLeft);
  }

  boolean mayBlock() {
    return target.mayBlock();
  }

  /** Takes what belongs to this reply, and returns whether all has come. */
  boolean readFrom(ByteBuf in) {
    while (bytesLeft > 0 && in.readableBytes() >= (pieceBytesLeft > 0 ? 1 : Integer.BYTES)) {
      if (pieceBytesLeft > 0) {
        int count = Math.min(pieceBytesLeft, in.readableBytes());
        accept(in.nioBuffer(in.readerIndex(), count));
        in.skipBytes(count);
        pieceBytesLeft -= count;
      } else if ((pieceBytesLeft = in.readInt()) < 0 || pieceBytesLeft > bytesLeft) {
        throw new CorruptedFrameException("A piece is longer than the rest of its reply");
      }
    }
    return bytesLeft == 0;
  }

  /** After a disk failure it only skips the bytes. */
  private void accept(ByteBuffer bytes) {
    bytesLeft -= bytes.remaining();
    verify(bytes.duplicate());
    if (failure == null) {
      try {
        target.append(bytes);
      } catch (IOException e) {
        failure = e;
      }
    }
  }

  /** Whether all of the runs came, and passed their checksums. */
  boolean hasAll() {
    return corruptRuns.isEmpty() && header.absent().isEmpty();
  }

  Reply.@Nullable Listing listing() {
    return header.listing();
  }

  /** The runs, less those that the holder lacked after all, or that failed a checksum. */
  List<Range> lessFailed(List<Range> runs) {
    if (hasAll()) {
      return runs;
    }
    Set<Range> absent = Set.copyOf(header.absent());
    return runs.stream()
        .filter(run -> !absent.contains(run) && !corruptRuns.contains(run.start()))
        .toList();
  }

  /** Stores what came, and says how it went. */
  Event keep(Request.Buckets asked) {
    try {
      if (failure != null) {
        throw failure;
      }
      List<Range> corrupt =
          hasAll()
              ? List.of()
              : asked.ranges().stream().filter(run -> corruptRuns.contains(run.start())).toList();
      List<Range> intact = new ArrayList<>(lessFailed(asked.ranges()));
      Collections.sort(intact);
      long diskBytes =
          header.label().length > 0 && hasAll()
              ? target.keepAsRun(new RunId(asked.stage(), intact.getFirst()), index, header.label())
              : target.keep(
                  Kind.fetched(asked.stage(), asked.fromBucket(), asked.toBucket()), intact, index);
      // A copy protects the stage that made it.
      (header.label().length > 0 ? ledger.stage(asked.stage()) : ledger.readerOf(asked.stage()))
          .accept(Use.fetch(index.bytes(), index.blocks()).plus(Use.diskWrite(diskBytes)));
      return new Event.Fetched(file, index.bytes(), diskBytes, header.absent(), corrupt);
    } catch (IOException e) {
      discard();
      return new Event.StoreFailed(
          file, FileStore.diskFault(e), "Cannot store fetched blocks: " + e);
    }
  }

  void discard() {
    target.discard();
  }

  private void verify(ByteBuffer bytes) {
    int end = bytes.limit();
    while (bytes.position() < end) {
      int length = index.length(block);
      int count = Math.min(length - blockBytesSeen, end - bytes.position());
      crc.update(bytes.limit(bytes.position() + count));
      blockBytesSeen += count;
      if (blockBytesSeen == length) {
        if ((int) crc.getValue() != index.checksum(block)) {
          corruptRuns.add(index.run(block));
        }
        crc.reset();
        blockBytesSeen = 0;
        block++;
      }
    }
  }
}
