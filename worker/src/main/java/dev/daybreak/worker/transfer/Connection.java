package dev.daybreak.worker.transfer;

import dev.daybreak.plan.JobException;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Priorities;
import dev.daybreak.wire.Frames;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.store.FileStore;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls to one peer, pipelined on one channel. Used only on the client's thread. */
final class Connection extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int MOST_READ_BYTES = 256 << 10;

  final Peer peer;

  /** Timer ticks since a byte came. Unlike a clock, they stand still while this process does. */
  int quietTicks;

  private final Transport transport;
  private final FileStore store;
  private final IntSupplier graceMillis;
  private final Consumer<Connection> whenIdleOrClosed;
  private final Deque<Call> unsent = new ArrayDeque<>();
  private final Deque<Call> sent = new ArrayDeque<>();
  private @Nullable Channel channel;
  private @Nullable Incoming incoming;
  private boolean trusted;
  private boolean closed;

  Connection(
      Peer peer,
      Transport transport,
      FileStore store,
      IntSupplier graceMillis,
      Consumer<Connection> whenIdleOrClosed) {
    this.graceMillis = graceMillis;
    this.peer = peer;
    this.transport = transport;
    this.store = store;
    this.whenIdleOrClosed = whenIdleOrClosed;
  }

  void add(Call call) {
    unsent.add(call);
  }

  boolean isIdle() {
    return unsent.isEmpty() && sent.isEmpty();
  }

  /** Whether the call would wait here for one that it should pass. */
  boolean holdsUp(Call call) {
    return Priorities.isUrgent(call.priority())
        && Stream.concat(sent.stream(), unsent.stream())
            .anyMatch(earlier -> Priorities.displaces(call.priority(), earlier.priority()));
  }

  boolean isTrusted() {
    return trusted;
  }

  boolean isClosed() {
    return closed;
  }

  /** Sends the calls that were added, connecting first if need be. */
  void send() {
    if (sent.isEmpty() && (trusted || channel == null)) {
      quietTicks = 0;
    }
    if (channel == null) {
      connect();
    } else if (trusted) {
      for (Call call; (call = unsent.poll()) != null; ) {
        sent.add(call);
        var _ =
            channel.write(Frames.encode(channel.alloc(), call.request()), channel.voidPromise());
      }
      channel.flush();
    }
  }

  /** Fails every call. */
  void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (channel != null) {
      var _ = channel.close();
    }
    if (incoming != null) {
      incoming.discard();
    }
    whenIdleOrClosed.accept(this);
    sent.forEach(call -> call.onFailure().run());
    unsent.forEach(call -> call.onFailure().run());
  }

  private void connect() {
    try {
      channel =
          transport.connect(peer.host(), peer.port(), graceMillis.getAsInt(), this::nowTrusted);
      var _ = channel.closeFuture().addListener(_ -> transport.executor().execute(this::close));
    } catch (JobException refused) {
      LOG.warn(refused.getMessage());
      transport.executor().execute(this::close);
    }
  }

  private void nowTrusted(Channel connected) {
    connected
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(1 << 10, 16 << 10, MOST_READ_BYTES));
    connected.pipeline().addLast(this);
    trusted = true;
    send();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    quietTicks = 0;
    while (!closed && readSome(in)) {
      if (isIdle()) {
        whenIdleOrClosed.accept(this);
      }
    }
    if (closed) {
      in.skipBytes(in.readableBytes());
    }
  }

  /** Returns true if a call has ended. One whose handler throws is still in line, and fails. */
  private boolean readSome(ByteBuf in) {
    if (incoming == null) {
      Reply reply = Frames.decode(in, Reply.class);
      if (reply == null) {
        return false;
      }
      if (!(reply instanceof Reply.Blocks header)) {
        sent.element().onReply().accept(reply);
        sent.remove();
        return true;
      }
      incoming = new Incoming(store, sent.element().file(), header);
    }
    Incoming blocks = incoming;
    blocks.accept(in.readSlice((int) Math.min(in.readableBytes(), blocks.bytesLeft())).nioBuffer());
    if (blocks.bytesLeft() > 0) {
      return false;
    }
    incoming = null;
    sent.element().onBlocks().accept(blocks);
    sent.remove();
    return true;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Transport.closeAfter(context.channel(), cause);
    close();
  }
}
