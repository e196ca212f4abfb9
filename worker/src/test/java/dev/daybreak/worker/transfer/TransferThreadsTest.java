package dev.daybreak.worker.transfer;

import static dev.daybreak.worker.Orders.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** TEZ-3582: an exception on a network thread fails its request, and the thread carries on. */
@Timeout(60)
class TransferThreadsTest implements Host {
  private static final List<Range> RANGES = List.of(new Range(0, 1));

  private final AtomicBoolean serverThrows = new AtomicBoolean();
  private final AtomicBoolean clientThrows = new AtomicBoolean();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRequestFailsAndTheNextIsAnswered(boolean onServer, @TempDir Path dir) throws Exception {
    AtomicBoolean trap = onServer ? serverThrows : clientThrows;
    NodeCredentials credentials = NodeCredentials.generate();
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    Consumer<Event> listener = event -> events.add(unless(clientThrows, event));
    Broadcasts broadcasts = new Broadcasts();
    Peer self = new Peer("client", "127.0.0.1", 0);
    try (FileStore store = new FileStore(dir, "cluster", 0);
        DiskWork disk = new DiskWork("read", 1);
        Transport server = new Transport(credentials, "server", 1);
        PeerClient client = new PeerClient(self, credentials, store, broadcasts, 8, listener)) {
      InetSocketAddress address =
          server.listen(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              PeerServer.acceptor(this, store, broadcasts, disk));
      Peer peer = new Peer("server", address.getHostString(), address.getPort());

      trap.set(true);
      client.list(new Command.ListRuns(1, peer, PRODUCER, 0));
      assertThat(events.take()).isEqualTo(new Event.ListFailed(1));
      trap.set(true);
      client.fetch(new Command.Fetch(2, peer, PRODUCER, 0, 1, RANGES, Command.Purpose.TASK, 0, 0));
      assertThat(events.take()).isEqualTo(new Event.FetchFailed(2));

      client.list(new Command.ListRuns(3, peer, PRODUCER, 0));
      assertThat(events.take()).isEqualTo(new Event.Listed(3, RANGES));
    }
  }

  @Override
  public void post(Event event) {
    throw new AssertionError(event);
  }

  @Override
  public List<Range> heldRuns(StageId stage) {
    return unless(serverThrows, RANGES);
  }

  @Override
  public List<Range> soleRuns(StageId stage, Range splits) {
    return List.of();
  }

  @Override
  public OptionalLong fileOf(RunId run) {
    return unless(serverThrows, OptionalLong.empty());
  }

  private static <T> T unless(AtomicBoolean trap, T value) {
    if (trap.getAndSet(false)) {
      throw new IllegalStateException("Thrown by the test");
    }
    return value;
  }
}
