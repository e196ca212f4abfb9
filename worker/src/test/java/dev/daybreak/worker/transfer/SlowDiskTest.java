package dev.daybreak.worker.transfer;

import static dev.daybreak.worker.Orders.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.Orders;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.RunDraft;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A holder whose disk does nothing for longer than a consumer waits for a silent peer. */
@Timeout(60)
class SlowDiskTest implements Host {
  private static final RunId RUN = Orders.run(0, 1);
  private static final int BYTES = 3 << 20;

  @Test
  void itAnswersWhatNeedsNoDiskAndItsConsumerWaitsForTheRest(@TempDir Path dir) throws Exception {
    NodeCredentials credentials = NodeCredentials.generate();
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    Broadcasts broadcasts = new Broadcasts();
    Peer self = new Peer("client", "127.0.0.1", 0);
    CompletableFuture<Boolean> diskMoves = new CompletableFuture<>();
    try (FileStore held = new FileStore(dir.resolve("holder"), "cluster", 0);
        FileStore fetched = new FileStore(dir.resolve("consumer"), "cluster", 0);
        RunDraft draft = held.newRun(1);
        DiskWork disk = new DiskWork("read", 1);
        Transport server = new Transport(credentials, "server", 1);
        ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        PeerClient client =
            new PeerClient(self, credentials, fetched, broadcasts, 8, events::add)) {
      draft.append(0, 1, new byte[BYTES], 0, BYTES);
      held.seal(1, draft, RUN, StageSummary.of(new long[1], new long[1]));
      disk.run(new EmbeddedChannel(), diskMoves::join, (_, _) -> {});
      InetSocketAddress address =
          server.listen(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              PeerServer.acceptor(this, held, broadcasts, disk));
      Peer holder = new Peer("holder", address.getHostString(), address.getPort());

      try {
        client.fetch(fetch(2, holder));
        client.list(new Command.ListRuns(3, holder, PRODUCER, -1));
        assertThat(events.take()).isEqualTo(new Event.Listed(3, List.of(RUN.range())));
        // This call is later, and is given longer, so its failure shows that the limit has passed.
        client.fetch(fetch(4, new Peer("silent", holder.host(), silent.getLocalPort())));
        assertThat(events.take()).isEqualTo(new Event.FetchFailed(4));
        assertThat(disk.longestCall()).isPositive();
      } finally {
        diskMoves.complete(true);
      }
      assertThat(events.take()).isEqualTo(new Event.Fetched(2, BYTES, BYTES, List.of(), List.of()));
    }
  }

  private static Command.Fetch fetch(long file, Peer peer) {
    return new Command.Fetch(
        file, peer, PRODUCER, 0, 1, List.of(RUN.range()), Command.Purpose.TASK, 200, BYTES);
  }

  @Override
  public void post(Event event) {
    throw new AssertionError(event);
  }

  @Override
  public List<Range> heldRuns(StageId stage) {
    return List.of(RUN.range());
  }

  @Override
  public List<Range> soleRuns(StageId stage, Range splits) {
    return List.of();
  }

  @Override
  public OptionalLong fileOf(RunId run) {
    return OptionalLong.of(1);
  }
}
