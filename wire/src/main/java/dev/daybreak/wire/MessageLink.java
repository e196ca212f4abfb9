package dev.daybreak.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Link} on an authenticated channel. It pings when idle, and closes after silence. */
final class MessageLink<I, O> extends ByteToMessageDecoder implements Link<O> {
  private static final int PING_SECONDS = 2;

  /** Of the other end's pings. They are counted, so that a stall of this end is no silence. */
  private static final int SILENT_PINGS = 6;

  private static final int PIECE_BYTES = 64 << 10;
  private static final long ARRIVING_EVERY_NANOS = 500_000_000;
  private static final long MAX_UNSENT_BYTES = 2L * Frames.MAX_MESSAGE_BYTES;

  private final Channel channel;
  private final Class<I> incoming;
  private final Listener<I, O> listener;
  private final Traffic traffic;
  private final Queue<Supplier<ByteBuf>> outbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushIsDue = new AtomicBoolean();
  private volatile @Nullable String peer;

  /** They wait here, since the channel would take a copy of each, shared or not. */
  private final Queue<ByteBuf> unsent = new ArrayDeque<>();

  private long unsentBytes;
  private int missedPings;
  private long toldArrivingNanos = System.nanoTime();

  private MessageLink(
      Channel channel, Class<I> incoming, Listener<I, O> listener, Traffic traffic) {
    this.traffic = traffic;
    this.channel = channel;
    this.incoming = incoming;
    this.listener = listener;
  }

  /** Each end's first frame is its name, and the link opens when the other's has come. */
  static <I, O> void attach(
      Channel channel, String name, Class<I> incoming, Listener<I, O> listener, Traffic traffic) {
    MessageLink<I, O> link = new MessageLink<>(channel, incoming, listener, traffic);
    channel.pipeline().addLast(new IdleStateHandler(PING_SECONDS, PING_SECONDS, 0), link);
    var _ = channel.writeAndFlush(Frames.encode(channel.alloc(), name), channel.voidPromise());
  }

  @Override
  public String peer() {
    return Objects.requireNonNull(peer);
  }

  @Override
  public void send(O message) {
    enqueue(() -> encode(message));
  }

  @Override
  public void sendShared(Shared<? extends O> message) {
    enqueue(() -> message.frame(channel.alloc()));
  }

  private void enqueue(Supplier<ByteBuf> frame) {
    if (channel.isOpen()) {
      outbox.add(frame);
      flushSoon();
    }
  }

  private void flushSoon() {
    if (flushIsDue.compareAndSet(false, true)) {
      try {
        channel.eventLoop().execute(this::flush);
      } catch (RejectedExecutionException closing) {
        outbox.clear();
      }
    }
  }

  @Override
  public void close() {
    var _ = channel.close();
  }

  /** Writes as much of what has been queued as the channel takes. */
  private void flush() {
    flushIsDue.set(false);
    try {
      for (Supplier<ByteBuf> next; channel.isOpen() && (next = outbox.poll()) != null; ) {
        ByteBuf frame = next.get();
        unsent.add(frame);
        unsentBytes += frame.readableBytes();
      }
      while (channel.isWritable() && unsent.peek() instanceof ByteBuf frame) {
        ByteBuf piece =
            frame.readableBytes() > PIECE_BYTES
                ? frame.readRetainedSlice(PIECE_BYTES)
                : unsent.remove();
        unsentBytes -= piece.readableBytes();
        traffic.sent.add(piece.readableBytes());
        var _ = channel.write(piece, channel.voidPromise());
      }
      channel.flush();
      if (channel.isOpen() && unsentBytes > MAX_UNSENT_BYTES) {
        throw new IOException("the other end has stopped reading");
      }
    } catch (IOException | RuntimeException | Error e) {
      // The link must not go on without that message.
      Transport.closeAfter(channel, e);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && !unsent.isEmpty()) {
      flushSoon();
    }
  }

  private ByteBuf encode(O message) {
    try {
      return Frames.encode(channel.alloc(), message);
    } catch (RuntimeException | OutOfMemoryError e) {
      if (listener.substitute(message, e).orElse(null) instanceof Object instead) {
        return Frames.encode(channel.alloc(), instead);
      }
      throw e;
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    // Invariant: nothing is delivered after a message that failed, or there would be a gap.
    boolean intact = false;
    missedPings = 0;
    int start = in.readerIndex();
    try {
      if (peer == null) {
        peer = Frames.decode(in, String.class);
        if (peer != null) {
          listener.opened(this);
        }
      }
      for (I message;
          peer != null && channel.isOpen() && (message = Frames.decode(in, incoming)) != null; ) {
        listener.received(this, message);
      }
      if (peer != null
          && in.isReadable()
          && System.nanoTime() - toldArrivingNanos >= ARRIVING_EVERY_NANOS) {
        toldArrivingNanos = System.nanoTime();
        listener.arriving(this);
      }
      traffic.received.add(in.readerIndex() - start);
      intact = true;
    } finally {
      if (!intact) {
        in.skipBytes(in.readableBytes());
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.WRITER_IDLE) {
        enqueue(() -> Frames.ping(channel.alloc()));
      } else if (++missedPings >= SILENT_PINGS) {
        close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    unsent.forEach(ByteBuf::release);
    unsent.clear();
    super.channelInactive(context);
    if (peer != null) {
      listener.closed(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Transport.closeAfter(channel, cause);
  }

  @Override
  public String toString() {
    return "link to " + channel.remoteAddress();
  }
}
