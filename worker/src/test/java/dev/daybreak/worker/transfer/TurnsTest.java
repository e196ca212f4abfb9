package dev.daybreak.worker.transfer;

import static dev.daybreak.worker.Orders.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TurnsTest implements Host {
  @Test
  void everyPeerServesTheFirstTaskBeforeAnyServesTheSecond(@TempDir Path dir) throws Exception {
    assertThat(messagesFor(dir, Connection.TURN_BYTES, "a1", "b1", "c1", "a2", "b2", "c2"))
        .isEqualTo(6);
  }

  @Test
  void shortCallsOfSeveralTasksShareAMessage(@TempDir Path dir) throws Exception {
    assertThat(messagesFor(dir, 1000, "a1", "a2", "b1", "b2", "c1", "c2")).isEqualTo(3);
  }

  private long messagesFor(Path dir, long bytesPerCall, String... order) throws Exception {
    NodeCredentials credentials = NodeCredentials.generate();
    BlockingQueue<String> answered = new LinkedBlockingQueue<>();
    try (FileStore store = new FileStore(dir, "cluster", 0);
        DiskWork disk = new DiskWork("disk", 1);
        Transport server = new Transport(credentials, "server", 1);
        Transport client = new Transport(credentials, "client", 1)) {
      InetSocketAddress address =
          server.listen(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              PeerServer.acceptor(this, store, new Broadcasts(), disk));
      Connections oneAtATime = new Connections(client, store, disk, 1, 8);
      client
          .executor()
          .execute(
              () -> {
                for (int task = 1; task <= 2; task++) {
                  for (String name : List.of("a", "b", "c")) {
                    String call = name + task;
                    oneAtATime.call(
                        new Peer(name, address.getHostString(), address.getPort()),
                        new Call(
                            new Request.ListRuns(PRODUCER),
                            -1,
                            0,
                            bytesPerCall,
                            _ -> answered.add(call),
                            Incoming::discard,
                            () -> answered.add("failed")));
                  }
                }
              });
      for (String expected : order) {
        assertThat(answered.take()).isEqualTo(expected);
      }
      return store.ledger().take().getFirst().use().peerRequests();
    }
  }

  @Override
  public List<Range> heldRuns(StageId stage) {
    return List.of();
  }

  @Override
  public List<Range> soleRuns(StageId stage, Range splits) {
    return List.of();
  }

  @Override
  public OptionalLong fileOf(RunId run) {
    return OptionalLong.empty();
  }

  @Override
  public void post(Event event) {}
}
