package dev.daybreak.worker.store;

import dev.daybreak.protocol.ToLeader;
import java.util.Optional;

/**
 * Counts bytes to and from peers as they pass, so that a long reply shows its speed. Thread-safe.
 */
public final class PeerTraffic {
  private long takenNanos = System.nanoTime();
  private long sentBytes;
  private long receivedBytes;
  private long diskBytes;
  private long diskNanos;
  private int diskReads;
  private long diskCountedNanos;

  public synchronized void sent(long bytes) {
    sentBytes += bytes;
  }

  public synchronized void received(long bytes) {
    receivedBytes += bytes;
  }

  public synchronized void diskReadBegan() {
    countDiskTime();
    diskReads++;
  }

  public synchronized void diskReadEnded(long bytes) {
    countDiskTime();
    diskReads--;
    diskBytes += bytes;
  }

  private void countDiskTime() {
    long now = System.nanoTime();
    diskNanos += diskReads > 0 ? now - diskCountedNanos : 0;
    diskCountedNanos = now;
  }

  /** What has passed since the last call, if anything. */
  public synchronized Optional<ToLeader.Transferred> take() {
    countDiskTime();
    var passed =
        new ToLeader.Transferred(
            (diskCountedNanos - takenNanos) / 1000,
            sentBytes,
            receivedBytes,
            diskBytes,
            diskNanos / 1000);
    boolean any = sentBytes + receivedBytes + diskNanos > 0;
    takenNanos = diskCountedNanos;
    sentBytes = 0;
    receivedBytes = 0;
    diskBytes = 0;
    diskNanos = 0;
    return any ? Optional.of(passed) : Optional.empty();
  }
}
