package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.wire.Frames;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers one peer's requests. It has at most one piece of one reply in flight, so a peer that
 * stops reading ties up one buffer and one file.
 */
public final class PeerServer extends ByteToMessageDecoder {
  // Longer than a client keeps an idle connection, so that no request meets a closing one.
  private static final int IDLE_SECONDS = 900;
  private static final int MOST_QUEUED_REQUESTS = 256;
  private static final int PIECES_PER_TURN = 16;
  private static final byte[] NO_LABEL = {};

  private final Channel channel;
  private final Host host;
  private final FileStore store;
  private final Broadcasts broadcasts;
  private final boolean zeroCopy;
  private final Deque<Request> requests = new ArrayDeque<>();
  private @Nullable Outgoing outgoing;
  private boolean writing;

  private PeerServer(
      Channel channel, Host host, FileStore store, Broadcasts broadcasts, boolean zeroCopy) {
    this.channel = channel;
    this.host = host;
    this.store = store;
    this.broadcasts = broadcasts;
    this.zeroCopy = zeroCopy;
  }

  /** Starts to serve an authenticated channel. */
  public static void attach(
      Channel channel, Host host, FileStore store, Broadcasts broadcasts, boolean zeroCopy) {
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_SECONDS),
            new PeerServer(channel, host, store, broadcasts, zeroCopy));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    for (Request request; (request = Frames.decode(in, Request.class)) != null; ) {
      requests.add(request);
    }
    if (!writing) {
      write();
    }
  }

  private void write() {
    writing = true;
    try {
      for (int pieces = 0; pieces < PIECES_PER_TURN && channel.isActive(); pieces++) {
        channel.config().setAutoRead(requests.size() < MOST_QUEUED_REQUESTS);
        ChannelFuture written = writeNextPiece();
        if (written == null) {
          writing = false;
          return;
        }
        if (!written.isSuccess()) {
          var _ = written.addListener(_ -> resumeAfter(written));
          return;
        }
      }
      if (channel.isActive()) {
        channel.eventLoop().execute(this::write);
      }
    } catch (RuntimeException e) {
      Transport.closeAfter(channel, e);
    }
  }

  private void resumeAfter(ChannelFuture written) {
    if (written.isSuccess()) {
      write();
    } else {
      Transport.closeAfter(channel, written.cause());
    }
  }

  private @Nullable ChannelFuture writeNextPiece() {
    if (outgoing == null || outgoing.bytesLeft() == 0) {
      endReply();
      Request request = requests.poll();
      if (request == null) {
        return null;
      }
      ByteBuf header = Frames.encode(channel.alloc(), answer(request));
      if (outgoing == null || outgoing.bytesLeft() == 0) {
        return channel.writeAndFlush(header);
      }
      var _ = channel.write(header);
    }
    return channel.writeAndFlush(outgoing.next(channel.alloc()));
  }

  private Reply answer(Request request) {
    return switch (request) {
      case Request.ListRuns(StageId stage) -> new Reply.Runs(host.heldRuns(stage));
      case Request.Buckets buckets -> select(buckets).header(NO_LABEL);
      case Request.Broadcast broadcast -> {
        Outgoing blocks = select(broadcast.buckets());
        Peer parent =
            blocks.bytesLeft() < Broadcasts.SMALL_BYTES ? null : broadcasts.parentOf(broadcast);
        if (parent == null) {
          yield blocks.header(NO_LABEL);
        }
        endReply();
        yield new Reply.AskPeer(parent);
      }
      case Request.Relayed(Request.Buckets buckets) -> relay(buckets);
      case Request.Copy(RunId run) -> copy(run);
    };
  }

  private Outgoing select(Request.Buckets wanted) {
    Outgoing blocks = newOutgoing();
    for (Range range : wanted.ranges()) {
      host.fileOf(new RunId(wanted.stage(), range))
          .ifPresent(file -> blocks.add(file, range, wanted.fromBucket(), wanted.toBucket()));
    }
    return blocks;
  }

  private Reply relay(Request.Buckets wanted) {
    Outgoing blocks = newOutgoing();
    if (broadcasts.fetchOf(wanted) instanceof Broadcasts.Fetch(long file, boolean ended)) {
      if (!ended) {
        return new Reply.NotYet();
      }
      for (Range range : wanted.ranges()) {
        blocks.add(file, range, wanted.fromBucket(), wanted.toBucket());
      }
    }
    return blocks.header(NO_LABEL);
  }

  private Reply copy(RunId run) {
    Outgoing blocks = newOutgoing();
    long file = host.fileOf(run).orElse(-1);
    blocks.add(file, run.range(), 0, Integer.MAX_VALUE);
    try {
      return blocks.header(blocks.label(file));
    } catch (CorruptRunException e) {
      host.post(new Event.FileLost(file));
      return newOutgoing().header(NO_LABEL);
    }
  }

  private Outgoing newOutgoing() {
    endReply();
    outgoing = new Outgoing(store, zeroCopy, file -> host.post(new Event.FileLost(file)));
    return outgoing;
  }

  private void endReply() {
    if (outgoing != null) {
      outgoing.close();
      outgoing = null;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    endReply();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      var _ = channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Transport.closeAfter(channel, cause);
  }
}
