package dev.daybreak.worker.transfer;

import io.netty.channel.ChannelFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How much of a reply is read and sent at once. Long pieces cost the disk and the CPU less. But
 * each slow peer pins one, and while many do, it is the network that they wait for. Thread-safe.
 */
final class PieceSizes {
  static final int SHORT_BYTES = 64 << 10;
  private static final int FROM_MEMORY_BYTES = 256 << 10;
  private static final int FROM_DISK_BYTES = 512 << 10;
  private static final int LEAST_UNSENT_BYTES = 4 << 20;

  /** No piece takes more of the room that is left, so pieces shrink as slow peers gather. */
  private static final int PIECES_IN_ROOM = 8;

  private final long mostUnsentBytes;
  private final AtomicLong unsentBytes = new AtomicLong();

  /** For a worker with so much memory for blocks. */
  PieceSizes(long memoryBytes) {
    mostUnsentBytes = Math.max(LEAST_UNSENT_BYTES, memoryBytes / 32);
  }

  int next(boolean fromDisk) {
    long share = (mostUnsentBytes - unsentBytes.get()) / PIECES_IN_ROOM;
    return Math.clamp(share, SHORT_BYTES, fromDisk ? FROM_DISK_BYTES : FROM_MEMORY_BYTES);
  }

  /** Counts a piece until the socket has taken it. */
  void sending(int bytes, ChannelFuture written) {
    if (!written.isDone()) {
      unsentBytes.addAndGet(bytes);
      var _ = written.addListener(_ -> unsentBytes.addAndGet(-bytes));
    }
  }
}
