package dev.daybreak.worker.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.testkit.KnownIssue;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PieceSizesTest {
  @Test
  void diskReadsStayLongWhileTheUsualNumberOfPeersWaitForTheNetwork() {
    assertThat(pieceAfter(24, new PieceSizes(500 << 20))).isGreaterThan(256 << 10);
  }

  @Test
  void aSmallWorkerGivesManySlowPeersShortPieces() {
    assertThat(pieceAfter(24, new PieceSizes(20 << 20))).isEqualTo(64 << 10);
  }

  @Test
  void aLargePoolsSlowPeersPinNoMoreThanTheirPartOfTheMemory() {
    long memoryBytes = 800 << 20;
    PieceSizes sizes = new PieceSizes(memoryBytes);
    EmbeddedChannel channel = new EmbeddedChannel();
    AtomicLong pinnedBytes = new AtomicLong();
    for (int peer = 0; peer < 599; peer++) {
      int bytes = sizes.next(true);
      sizes.sending(bytes, channel.newPromise());
      pinnedBytes.addAndGet(bytes);
    }

    KnownIssue.shows(
        "many-readers-exhaust-buffers",
        "pinned",
        () -> assertThat(pinnedBytes.get()).as("pinned").isLessThanOrEqualTo(memoryBytes / 32));
  }

  private static int pieceAfter(int slowPeers, PieceSizes sizes) {
    EmbeddedChannel channel = new EmbeddedChannel();
    for (int peer = 0; peer < slowPeers; peer++) {
      sizes.sending(sizes.next(true), channel.newPromise());
    }
    return sizes.next(true);
  }
}
