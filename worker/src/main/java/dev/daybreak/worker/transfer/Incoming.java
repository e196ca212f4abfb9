package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.IncomingFile;
import dev.daybreak.worker.store.StoredFile;
import dev.daybreak.worker.store.StoredFile.Placed;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one reply as they arrive. Each is verified here, while it is in the cache, so a bad
 * one is known to be the sender's, and a later failure to be this worker's.
 */
final class Incoming {
  private record Run(Range range, RunIndex index) {}

  private final long file;
  private final byte[] label;
  private final IncomingFile target;
  private final List<Run> runs = new ArrayList<>();
  private final Map<Range, Placed> placed = new HashMap<>();
  private final Set<Range> corrupt = new LinkedHashSet<>();
  private final CRC32C crc = new CRC32C();
  private final long size;
  private long bytesLeft;
  private int run;
  private int block;
  private int blockBytesSeen;
  private @Nullable IOException failure;

  Incoming(FileStore store, long file, Reply.Blocks header) {
    this.file = file;
    label = header.label();
    for (Reply.Indexed indexed : header.runs()) {
      RunIndex index = RunIndex.decode(ByteBuffer.wrap(indexed.index()));
      runs.add(new Run(indexed.range(), index));
      placed.put(indexed.range(), new Placed(index, bytesLeft));
      bytesLeft += index.bytes();
    }
    size = bytesLeft;
    target = label.length > 0 ? store.newCopy(file) : store.newFetch(file, bytesLeft);
  }

  long bytesLeft() {
    return bytesLeft;
  }

  /** Takes the next bytes, no more than are left. After a disk failure it only skips them. */
  void accept(ByteBuffer bytes) {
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

  /** Whether all of these runs came, and passed their checksums. */
  boolean hasAll(List<Range> wanted) {
    return corrupt.isEmpty() && placed.keySet().containsAll(wanted);
  }

  /** Stores what came, and says how it went. */
  Event keep(List<Range> wanted) {
    try {
      if (failure != null) {
        throw failure;
      }
      List<Range> missing = wanted.stream().filter(range -> !placed.containsKey(range)).toList();
      placed.keySet().removeAll(corrupt);
      StoredFile stored =
          label.length > 0 && corrupt.isEmpty()
              ? target.keepAsRun(runs.getFirst().range, runs.getFirst().index, label)
              : target.keep(placed);
      return new Event.Fetched(file, size, stored.diskBytes(), missing, List.copyOf(corrupt));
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
      Run current = runs.get(run);
      if (block == current.index.blocks()) {
        run++;
        block = 0;
        continue;
      }
      int length = current.index.length(block);
      int count = Math.min(length - blockBytesSeen, end - bytes.position());
      crc.update(bytes.limit(bytes.position() + count));
      blockBytesSeen += count;
      if (blockBytesSeen == length) {
        if ((int) crc.getValue() != current.index.checksum(block)) {
          corrupt.add(current.range);
        }
        crc.reset();
        blockBytesSeen = 0;
        block++;
      }
    }
  }
}
