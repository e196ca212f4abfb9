package dev.daybreak.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.JobException;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TransportTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path dir;
  private final List<Transport> transports = new ArrayList<>();
  private final Recorder<ToLeader, ToWorker> server = new Recorder<>();
  private final NodeCredentials ours = NodeCredentials.generate();

  private static final class Recorder<I, O> implements Link.Listener<I, O> {
    final BlockingQueue<Link<O>> opened = new LinkedBlockingQueue<>();
    final BlockingQueue<I> received = new LinkedBlockingQueue<>();
    final BlockingQueue<Link<O>> closed = new LinkedBlockingQueue<>();
    final AtomicInteger arriving = new AtomicInteger();

    @Override
    public void arriving(Link<O> link) {
      arriving.incrementAndGet();
    }

    @Override
    public void opened(Link<O> link) {
      opened.add(link);
    }

    @Override
    public void received(Link<O> link, I message) {
      received.add(message);
    }

    @Override
    public void closed(Link<O> link) {
      closed.add(link);
    }
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversInOrderAndReconnects(boolean tls) throws InterruptedException {
    NodeCredentials credentials = NodeCredentials.create(dir, tls ? List.of("a.test") : List.of());
    Recorder<ToWorker, ToLeader> client = new Recorder<>();
    transport(credentials).keepConnected(serve(credentials), ToWorker.class, client);

    for (int round = 0; round < 2; round++) {
      Link<ToWorker> link = server.opened.take();
      assertThat(link.peer()).isEqualTo("test");
      for (int i = 0; i < 2000; i++) {
        link.send(new ToWorker.Ping(i, round));
      }
      client.opened.take().send(new ToLeader.TaskStarted(round));
      for (int i = 0; i < 2000; i++) {
        assertThat(client.received.take()).isEqualTo(new ToWorker.Ping(i, round));
      }
      assertThat(server.received.take()).isEqualTo(new ToLeader.TaskStarted(round));
      link.close();
      assertThat(server.closed.take()).isSameAs(link);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongSharedMessageKeepsItsPlaceOnEachLink(boolean tls) throws InterruptedException {
    NodeCredentials credentials = NodeCredentials.create(dir, tls ? List.of("a.test") : List.of());
    InetSocketAddress address = serve(credentials);
    ToWorker message = new ToWorker.DropJob("j".repeat(3_000_000));
    var shared = new Shared<>(message);
    for (int links = 0; links < 2; links++) {
      Recorder<ToWorker, ToLeader> client = new Recorder<>();
      transport(credentials).keepConnected(address, ToWorker.class, client);
      Link<ToWorker> link = server.opened.take();
      link.sendShared(shared);
      link.send(new ToWorker.MayStop());

      assertThat(client.received.take()).isEqualTo(message);
      assertThat(client.received.take()).isEqualTo(new ToWorker.MayStop());
    }
  }

  @Test
  void tellsOfAMessageThatIsSlowToArrive() throws InterruptedException {
    var trusted = new CompletableFuture<Channel>();
    connect(ours, serve(ours), trusted::complete);
    ToLeader message = new ToLeader.Crashed("x".repeat(10_000));
    ByteBuf bytes = frame(message);
    trusted.join().writeAndFlush(frame("name")).sync();
    while (server.arriving.get() < 2) {
      trusted.join().writeAndFlush(bytes.readRetainedSlice(1)).sync();
      Thread.sleep(20);
    }
    trusted.join().writeAndFlush(bytes).sync();

    assertThat(server.received.take()).isEqualTo(message);
  }

  @Test
  void aPollEndsOnlyAfterWhatArrivedDuringAStallHasBeenRead() throws InterruptedException {
    Transport stalled = transport(ours);
    var trusted = new CompletableFuture<Channel>();
    connect(ours, stalled.serve(ANY_PORT, ToLeader.class, server), trusted::complete);
    trusted.join().writeAndFlush(frame("name")).sync();
    server.opened.take();
    var stalls = new CountDownLatch(1);
    var goesOn = new CompletableFuture<Boolean>();
    stalled
        .executor()
        .execute(
            () -> {
              stalls.countDown();
              goesOn.join();
            });
    stalls.await();
    var readByThen = new CompletableFuture<Integer>();
    stalled.afterPoll(() -> readByThen.complete(server.received.size()));
    trusted.join().writeAndFlush(frame(new ToLeader.TaskStarted(1))).sync();
    goesOn.complete(true);

    assertThat(readByThen.join()).isEqualTo(1);
  }

  /** Stands for a message whose encoding needs a class that cannot be loaded. */
  record Unwritable(int depth) {
    @Override
    public int depth() {
      throw new NoClassDefFoundError();
    }
  }

  @Test
  void closesOnAnErrorAsAMessageIsWritten() throws InterruptedException {
    Recorder<ToWorker, Object> client = new Recorder<>();
    transport(ours).keepConnected(serve(ours), ToWorker.class, client);
    Link<Object> link = client.opened.take();
    link.send(new Unwritable(0));
    link.send(new ToLeader.TaskStarted(1));
    assertThat(server.closed.take()).isSameAs(server.opened.take());
    assertThat(server.received).isEmpty();
  }

  @Test
  void neitherEndTrustsAnotherClustersSecret() {
    assertRefused(ours, NodeCredentials.generate());
  }

  @Test
  void theSecretAloneDoesNotPassTls() throws IOException {
    NodeCredentials real = NodeCredentials.create(dir.resolve("real"), List.of("a.test"));
    Path other = dir.resolve("other");
    NodeCredentials.create(other, List.of("a.test"));
    for (String file : List.of("cluster.secret", "ca.pem")) {
      Files.copy(
          dir.resolve("real").resolve(file),
          other.resolve(file),
          StandardCopyOption.REPLACE_EXISTING);
    }
    assertRefused(real, NodeCredentials.load(other));
    assertRefused(NodeCredentials.load(other), real);
    Files.delete(other.resolve("node.pem"));
    assertRefused(real, NodeCredentials.load(other));
  }

  @Test
  void refusesAnotherVersionBeforeProvingAnything() throws IOException {
    InetSocketAddress address = serve(ours);
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(Handshake.MAGIC);
      out.writeInt(Handshake.VERSION + 1);
      out.write(new byte[16]);
      assertThat(socket.getInputStream().readAllBytes()).hasSize(4 + 4 + 16);
    }
    assertThat(server.opened).isEmpty();
  }

  @Test
  void refusesOtherZoneRulesUnlessOneEndComputesNothing() {
    int older = Handshake.ZONE_RULES - (1 << Byte.SIZE);
    assertThat(goesOn(Handshake.ZONE_RULES, Handshake.ZONE_RULES)).isTrue();
    assertThat(goesOn(Handshake.ZONE_RULES, older)).isFalse();
    assertThat(goesOn(Handshake.ANY_ZONE_RULES, older)).isTrue();
    assertThat(goesOn(older, Handshake.ANY_ZONE_RULES)).isTrue();
    assertThat(Transport.ENGINE).isNotEqualTo(Handshake.engineOf(older));
  }

  private boolean goesOn(int ownRules, int theirRules) {
    var channel = new EmbeddedChannel(new Handshake(ours, ownRules, true, _ -> {}));
    channel.writeInbound(
        Unpooled.buffer()
            .writeInt(Handshake.MAGIC)
            .writeInt(Handshake.engineOf(theirRules))
            .writeZero(16));
    boolean open = channel.isOpen();
    channel.finishAndReleaseAll();
    return open;
  }

  @Test
  void anotherVersionIsToldOursEvenIfTlsStillHoldsIt() {
    var holding =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    var channel =
        new EmbeddedChannel(holding, new Handshake(ours, Handshake.ZONE_RULES, true, _ -> {}));
    channel.writeInbound(
        Unpooled.buffer().writeInt(Handshake.MAGIC).writeInt(Handshake.VERSION - 1).writeZero(99));
    assertThat(channel.isOpen()).isTrue();

    channel.pipeline().remove(holding).flush();
    assertThat(channel.outboundMessages()).hasSize(1);
    assertThat(channel.isOpen()).isFalse();
    channel.finishAndReleaseAll();
  }

  @Test
  void closesOnAMessageOverTheLimit() throws InterruptedException {
    assertClosedBy(Unpooled.buffer().writeInt(Frames.MAX_MESSAGE_BYTES + 1).writeInt(0));
  }

  /** SPARK-4105, on the wire. */
  @Test
  void deliversNothingFromAFlippedBitOnwards() throws InterruptedException {
    ByteBuf bad = frame(new ToLeader.TaskStarted(1));
    int last = bad.writerIndex() - 2;
    bad.setByte(last, bad.getByte(last) ^ 2);
    assertClosedBy(Unpooled.wrappedBuffer(bad, frame(new ToLeader.TaskStarted(2))));
  }

  @Test
  void closesOnAMessageOfAnotherType() throws InterruptedException {
    assertClosedBy(frame(new ToWorker.Lead(1)));
  }

  @Test
  void aTextThatWasCutInsideACharacterIsStillEncoded() {
    String cut = "late 🚚".substring(0, 6);
    assertThat(Codec.decode(Codec.encode(cut), String.class)).isEqualTo("late \uFFFD");
  }

  @Test
  void listensOffLoopbackOnlyWithTls() {
    assertThatThrownBy(() -> ours.requireTlsOffLoopback(new InetSocketAddress(0)))
        .isInstanceOf(JobException.class)
        .hasMessageContaining("needs TLS");
    NodeCredentials.create(dir, List.of("a.test")).requireTlsOffLoopback(new InetSocketAddress(0));
  }

  @Test
  void credentialsArePrivateAndNeverOverwrittenOrPrinted() throws IOException {
    NodeCredentials made = NodeCredentials.create(dir, List.of("a.test"));
    try (Stream<Path> files = Files.list(dir)) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
    assertThatThrownBy(() -> NodeCredentials.create(dir, List.of()))
        .hasMessageContaining("Choose a new");
    assertThat(NodeCredentials.load(dir).clusterId()).isEqualTo(made.clusterId());
    assertThat(made.toString())
        .doesNotContain(Files.readString(dir.resolve("cluster.secret")).substring(0, 8));
  }

  private void assertRefused(NodeCredentials ofServer, NodeCredentials ofClient) {
    List<Channel> trusted = new ArrayList<>();
    connect(ofClient, serve(ofServer), trusted::add).closeFuture().awaitUninterruptibly();
    assertThat(trusted).isEmpty();
    assertThat(server.opened).isEmpty();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise has no result.
  private void assertClosedBy(ByteBuf bytes) throws InterruptedException {
    connect(
        ours,
        serve(ours),
        channel ->
            channel.writeAndFlush(
                Unpooled.wrappedBuffer(frame("name"), bytes), channel.voidPromise()));
    assertThat(server.closed.take()).isSameAs(server.opened.take());
    assertThat(server.received).isEmpty();
  }

  private static ByteBuf frame(Object message) {
    return Frames.encode(Unpooled.buffer().alloc(), message);
  }

  private Channel connect(NodeCredentials as, InetSocketAddress to, Consumer<Channel> then) {
    return transport(as).connect(to.getHostString(), to.getPort(), then);
  }

  private InetSocketAddress serve(NodeCredentials credentials) {
    return transport(credentials).serve(ANY_PORT, ToLeader.class, server);
  }

  private Transport transport(NodeCredentials credentials) {
    transports.add(new Transport(credentials, "test", 1));
    return transports.getLast();
  }
}
