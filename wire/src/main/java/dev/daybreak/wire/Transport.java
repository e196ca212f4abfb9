package dev.daybreak.wire;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Network threads and the connections on them. Both ends of every connection prove that they hold
 * the cluster's credentials, and use mutual TLS if those have a certificate.
 */
public final class Transport implements AutoCloseable {
  /** Nodes of different versions refuse each other. */
  public static final int PROTOCOL_VERSION = Handshake.VERSION;

  /** All that a node's answers depend on: that version, and its JDK's time zone rules. */
  public static final int ENGINE = Handshake.engineOf(Handshake.ZONE_RULES);

  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
  private static final int CONNECT_LIMIT_MILLIS = 3000;
  private static final int FIRST_RETRY_MILLIS = 50;
  private static final int LAST_RETRY_MILLIS = 800;
  private static final int CLOSE_LIMIT_MILLIS = 10_000;
  private static final int BACKLOG = 4096;
  // The codec recurses through a plan. Untouched stack costs nothing.
  private static final long STACK_BYTES = 16 << 20;

  private final NodeCredentials credentials;
  private final String name;
  private final int zoneRules;
  private final EventLoopGroup threads;
  private final Traffic traffic = new Traffic();
  private final ExecutorService connectors = Executors.newVirtualThreadPerTaskExecutor();
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;

  /** Starts the threads. The name is what the other ends of its links see. */
  public Transport(NodeCredentials credentials, String name, int threadCount) {
    this(credentials, name, threadCount, Handshake.ZONE_RULES);
  }

  /** For questions that involve no rows, which a node with other zone rules may answer too. */
  public static Transport forQuestions(NodeCredentials credentials, String name) {
    return new Transport(credentials, name, 1, Handshake.ANY_ZONE_RULES);
  }

  Transport(NodeCredentials credentials, String name, int threadCount, int zoneRules) {
    this.zoneRules = zoneRules;
    this.credentials = credentials;
    this.name = name;
    TlsFiles tls = credentials.tls();
    serverTls = tls == null ? null : tlsContext(tls, true);
    clientTls = tls == null ? null : tlsContext(tls, false);
    threads =
        new MultiThreadIoEventLoopGroup(threadCount, threadsNamed(name), NioIoHandler.newFactory());
  }

  /** Accepts links until this transport closes, and returns the address that it listens on. */
  public <I, O> InetSocketAddress serve(
      InetSocketAddress bind, Class<I> incoming, Link.Listener<I, O> listener) {
    return listen(bind, channel -> MessageLink.attach(channel, name, incoming, listener, traffic));
  }

  /** Keeps a link to the address, and opens another whenever it closes. */
  public <I, O> void keepConnected(
      InetSocketAddress address, Class<I> incoming, Link.Listener<I, O> listener) {
    keepConnected(name, address, incoming, listener);
  }

  /** The same under another name, for many nodes that share one transport. */
  public <I, O> void keepConnected(
      String as, InetSocketAddress address, Class<I> incoming, Link.Listener<I, O> listener) {
    credentials.requireTlsOffLoopback(address);
    reconnect(address, channel -> MessageLink.attach(channel, as, incoming, listener, traffic), 0);
  }

  /** Hands over each accepted channel, on its own thread, once the other end is trusted. */
  public InetSocketAddress listen(InetSocketAddress bind, Consumer<Channel> whenTrusted) {
    credentials.requireTlsOffLoopback(bind);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(initializer(true, whenTrusted))
            .bind(bind)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      // The port may be free, or the address up, at the next try.
      throw new JobException(
          ErrorCode.NODE_FAILED,
          "Cannot listen on %s:%d (%s). Choose another address or port."
              .formatted(bind.getHostString(), bind.getPort(), bound.cause()),
          bound.cause());
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  /**
   * Starts to connect, and hands over the channel, on its own thread, once the other end is
   * trusted. It throws {@link JobException} if it cannot begin. Any later failure closes the
   * channel.
   */
  public Channel connect(String host, int port, Consumer<Channel> whenTrusted) {
    return connect(host, port, 0, whenTrusted);
  }

  /** The same, with this much more time for the other end to accept. */
  public Channel connect(String host, int port, int graceMillis, Consumer<Channel> whenTrusted) {
    InetSocketAddress address = new InetSocketAddress(host, port);
    credentials.requireTlsOffLoopback(address);
    Channel channel = openSocket();
    ChannelFactory<Channel> opened = () -> channel;
    return new Bootstrap()
        .group(threads)
        .channelFactory(opened)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_LIMIT_MILLIS + graceMillis)
        .handler(initializer(false, whenTrusted))
        .connect(address)
        .channel();
  }

  // Where a bootstrap cannot open one, it gives a stand-in that never closes.
  private static Channel openSocket() {
    try {
      return new NioSocketChannel();
    } catch (ChannelException e) {
      throw new JobException(ErrorCode.NODE_FAILED, "Cannot open a socket: " + e.getCause(), e);
    }
  }

  /**
   * Runs the action once each thread has written what was sent before this call, as far as its
   * sockets take it, and has then read from them.
   */
  public void afterPoll(Runnable action) {
    var waiting = new AtomicInteger(1);
    Runnable done =
        () -> {
          if (waiting.decrementAndGet() == 0) {
            action.run();
          }
        };
    for (EventExecutor thread : threads) {
      waiting.incrementAndGet();
      // A thread reads its sockets before it next looks at its timers.
      thread.execute(
          () -> {
            var _ = thread.schedule(done, 1, TimeUnit.MILLISECONDS);
          });
    }
    done.run();
  }

  public Traffic traffic() {
    return traffic;
  }

  /** The network threads, for timers and work that never blocks. */
  public ScheduledExecutorService executor() {
    return threads;
  }

  /** Closes a channel that has failed, and logs why unless the connection merely broke. */
  public static void closeAfter(Channel channel, Throwable cause) {
    if (cause instanceof SslClosedEngineException
        || (cause instanceof IOException && !(cause instanceof SSLException))) {
      LOG.debug("Lost the connection with {}: {}", channel.remoteAddress(), cause.toString());
    } else if (cause.getCause() instanceof SSLHandshakeException refusal) {
      LOG.warn(
          "No TLS with {}: {}. Give both nodes the same credentials folder.",
          channel.remoteAddress(),
          refusal.getMessage());
    } else if (cause instanceof DecoderException
        && (cause.getCause() == null || cause.getCause() instanceof SSLException)) {
      LOG.warn("Refused {}: {}", channel.remoteAddress(), cause.getMessage());
    } else {
      LOG.warn("Closed the connection with {}", channel.remoteAddress(), cause);
    }
    var _ = channel.close();
  }

  @Override
  public void close() {
    connectors.close();
    // Netty needs a new thread to say that it is done.
    threads.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(CLOSE_LIMIT_MILLIS);
  }

  private void reconnect(InetSocketAddress address, Consumer<Channel> whenTrusted, int failures) {
    int[] failuresInARow = {failures + 1};
    Runnable later =
        () -> {
          int limit = Math.min(LAST_RETRY_MILLIS, FIRST_RETRY_MILLIS * (failuresInARow[0] + 1));
          // The spread keeps a whole pool from returning at one instant.
          int delay = ThreadLocalRandom.current().nextInt(limit / 2, limit);
          Runnable again = () -> reconnect(address, whenTrusted, failuresInARow[0] % 1_000_000);
          if (!connectors.isShutdown()) {
            // Looking the name up may block, which a network thread must not.
            var _ = threads.schedule(() -> connectors.execute(again), delay, TimeUnit.MILLISECONDS);
          }
        };
    try {
      Consumer<Channel> trusted = whenTrusted.andThen(_ -> failuresInARow[0] = 0);
      var _ =
          connect(address.getHostString(), address.getPort(), trusted)
              .closeFuture()
              .addListener(_ -> later.run());
    } catch (RuntimeException e) {
      LOG.warn("Cannot connect to {}: {}", address, e.getMessage());
      later.run();
    }
  }

  private ChannelInitializer<Channel> initializer(boolean server, Consumer<Channel> whenTrusted) {
    SslContext tls = server ? serverTls : clientTls;
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          SslHandler encryption = tls.newHandler(channel.alloc());
          encryption.setHandshakeTimeoutMillis(0); // The handshake below has a limit for both.
          // A read nearly always ends inside a record. By default the buffer would keep 16 reads.
          encryption.setDiscardAfterReads(1);
          channel.pipeline().addLast(encryption);
        }
        channel.pipeline().addLast(new Handshake(credentials, zoneRules, server, whenTrusted));
      }
    };
  }

  private static DefaultThreadFactory threadsNamed(String name) {
    return new DefaultThreadFactory(name, true) {
      @Override
      protected Thread newThread(Runnable task, String threadName) {
        return new FastThreadLocalThread(null, task, threadName, STACK_BYTES);
      }
    };
  }

  private static SslContext tlsContext(TlsFiles files, boolean server) {
    try {
      X509Certificate certificate = files.readCertificate();
      PrivateKey key = files.readKey();
      // The authority signed one certificate, so a host name would tell nothing more, and workers
      // can be added without new credentials.
      SslContextBuilder builder =
          server
              ? SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE)
              : SslContextBuilder.forClient()
                  .keyManager(key, certificate)
                  .endpointIdentificationAlgorithm(null);
      // BoringSSL is much cheaper than the JDK's TLS, but not every machine can load it.
      return builder
          .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
          .protocols("TLSv1.3")
          .trustManager(files.authority().toFile())
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use the certificates: %s. Copy the cluster's credentials folder again."
              .formatted(e.getMessage()),
          e);
    }
  }
}
