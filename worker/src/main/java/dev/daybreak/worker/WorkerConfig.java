package dev.daybreak.worker;

import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.NodeCredentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one worker is set up.
 *
 * @param name unique in the cluster, and kept across restarts
 * @param dir holds its runs and spill files, in folders of its own making
 * @param bind where it serves runs to other workers. Port 0 picks a free one
 * @param advertisedHost the name by which other workers reach it
 * @param rack its rack or zone, if it has been told
 * @param spot whether its machine may be taken back at any time
 * @param coordinators where all the coordinators accept workers
 * @param memoryBytes all that its process may take
 * @param poolBytes the heap that operators may use
 * @param blockBytes the direct memory that holds young runs and fetched blocks. More goes to disk
 * @param cacheBytes how much of the kernel's page cache its runs may take. More goes past it
 * @param diskBytes the most that its files may take, if the disk has that much beyond a reserve
 */
public record WorkerConfig(
    String name,
    Path dir,
    InetSocketAddress bind,
    String advertisedHost,
    @Nullable String rack,
    boolean spot,
    List<InetSocketAddress> coordinators,
    NodeCredentials credentials,
    int slots,
    long memoryBytes,
    long poolBytes,
    long blockBytes,
    long cacheBytes,
    long diskBytes) {
  private static final int MAX_SLOTS = 1024;

  /** Such a thread gets a tenth of what another does, while both want one core. */
  private static final int SLOT_NICE = 10;

  public WorkerConfig {
    if (slots < 1 || slots > MAX_SLOTS) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "A worker cannot have %d slots. Choose from 1 to %d.".formatted(slots, MAX_SLOTS));
    }
    if (coordinators.isEmpty()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "A worker needs the address of every coordinator.");
    }
    coordinators = List.copyOf(coordinators);
  }

  /** On loopback, a byte is moved sooner than it is compressed. */
  double sentByteNanos() {
    return hasDistantPeers() ? MemoryPool.NETWORK_BYTE_NANOS : 0;
  }

  /**
   * How far tasks stand behind the threads that serve and fetch, for which the whole pool may be
   * waiting. A worker on loopback shares its machine, and would also stand behind all else there.
   * The property {@code daybreak.slotNice} sets it. See journal/slow-machines.md.
   */
  int slotNice() {
    return Integer.getInteger("daybreak.slotNice", isOnLoopback() ? 0 : SLOT_NICE);
  }

  /**
   * The property {@code daybreak.distantPeers} has blocks written as for other machines even on
   * loopback. It is off because shorter blocks cost CPU there and save no link. Turn it on to train
   * or profile that code. See journal/dense-blocks.md.
   */
  private boolean hasDistantPeers() {
    return !isOnLoopback() || Boolean.getBoolean("daybreak.distantPeers");
  }

  private boolean isOnLoopback() {
    return bind.getAddress() instanceof InetAddress address && address.isLoopbackAddress();
  }
}
