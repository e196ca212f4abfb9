package dev.daybreak.worker.transfer;

import static dev.daybreak.worker.Orders.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which connection a call takes, seen by a peer that answers only when it is told to. */
@Timeout(60)
class PassingTest {
  private final BlockingQueue<Channel> asked = new LinkedBlockingQueue<>();
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final FileStore store;
  private final Transport server;
  private final PeerClient client;
  private final Peer peer;

  PassingTest(@TempDir Path dir) {
    NodeCredentials credentials = NodeCredentials.generate();
    store = new FileStore(dir, "cluster", 0);
    server = new Transport(credentials, "server", 1);
    Peer self = new Peer("client", "127.0.0.1", 0);
    client = new PeerClient(self, credentials, store, new Broadcasts(), 8, events::add);
    InetSocketAddress address =
        server.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            channel -> channel.pipeline().addLast(new Silent()));
    peer = new Peer("server", address.getHostString(), address.getPort());
  }

  @AfterEach
  void close() {
    client.close();
    server.close();
    store.close();
  }

  @Test
  void anUrgentCallIsAnsweredWhileLessUrgentOnesAreNot() throws Exception {
    Channel ordinary = fetch(1, 200);
    Channel urgent = fetch(2, -50);
    Channel moreUrgent = list(3, -55);
    assertThat(List.of(ordinary, urgent, moreUrgent)).doesNotHaveDuplicates();
    answer(moreUrgent);
    assertThat(events.take()).isEqualTo(new Event.Listed(3, List.of()));
  }

  @Test
  void noConnectionIsOpenedUnlessThereIsSomethingToPass() throws Exception {
    Channel first = list(1, 200);
    answer(first);
    events.take();
    assertThat(List.of(list(2, -55), fetch(3, -55), fetch(4, -50), fetch(5, 200), fetch(6, 100)))
        .containsOnly(first);
  }

  @Test
  void aShortReplyIsNotWorthPassing() throws Exception {
    assertThat(list(1, 200)).isEqualTo(fetch(2, -50));
  }

  @Test
  void aPeerHasAtMostFourAndLosingItFailsTheCallsOnAll() throws Exception {
    List<Channel> used = new ArrayList<>();
    for (int file = 0; file < 6; file++) {
      used.add(fetch(file, -file));
    }
    assertThat(used.stream().distinct()).hasSize(4);
    client.disconnect(peer.name());
    for (int file = 0; file < 6; file++) {
      assertThat(events.take()).isEqualTo(new Event.FetchFailed(file));
    }
  }

  private Channel fetch(long file, int priority) throws InterruptedException {
    List<Range> runs = List.of(new Range(0, 1));
    client.fetch(
        new Command.Fetch(
            file, peer, PRODUCER, 0, 1, runs, Command.Purpose.TASK, priority, 1 << 20));
    return asked.take();
  }

  private Channel list(long request, int priority) throws InterruptedException {
    client.list(new Command.ListRuns(request, peer, PRODUCER, priority));
    return asked.take();
  }

  private static void answer(Channel channel) {
    var _ =
        channel.writeAndFlush(
            PeerFrames.write(channel.alloc().ioBuffer(), new Reply.Runs(List.of())));
  }

  private final class Silent extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
      while (PeerFrames.read(in, Request.class) != null) {
        asked.add(context.channel());
      }
    }
  }
}
