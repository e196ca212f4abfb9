package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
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
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers one peer's requests. Short replies leave together, and otherwise one piece is in flight.
 * So a peer that stops reading ties up about one piece, and one reply's files.
 *
 * <p>Invariant: slow is not dead. The network's thread never waits for the disk, and a peer that
 * waits for it is told so every second.
 */
public final class PeerServer extends ByteToMessageDecoder {
  // Longer than a client keeps an idle connection, so that no request meets a closing one.
  private static final int IDLE_SECONDS = 900;
  private static final int MOST_QUEUED_REQUESTS = 256;
  private static final int PIECES_PER_TURN = 16;

  /** A disk that takes longer for one piece has hung, and the peer should look elsewhere. */
  private static final int MOST_PINGS = 120;

  private final Channel channel;
  private final Host host;
  private final FileStore store;
  private final Broadcasts broadcasts;
  private final DiskWork disk;
  private final PieceSizes sizes;
  private final Deque<Request> requests = new ArrayDeque<>();
  private @Nullable Request answering;
  private @Nullable Outgoing outgoing;
  private int unflushedBytes;
  private @Nullable ChannelFuture lastWrite;
  private boolean writing;
  private boolean atDisk;

  private PeerServer(
      Channel channel,
      Host host,
      FileStore store,
      Broadcasts broadcasts,
      DiskWork disk,
      PieceSizes sizes) {
    this.channel = channel;
    this.host = host;
    this.store = store;
    this.broadcasts = broadcasts;
    this.disk = disk;
    this.sizes = sizes;
  }

  /** What starts to serve each authenticated channel of one worker. */
  public static Consumer<Channel> acceptor(
      Host host, FileStore store, Broadcasts broadcasts, DiskWork disk) {
    PieceSizes sizes = new PieceSizes(store.memoryBytes());
    return channel ->
        channel
            .pipeline()
            .addLast(
                new IdleStateHandler(0, 0, IDLE_SECONDS),
                new PeerServer(channel, host, store, broadcasts, disk, sizes));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    for (Request request; (request = PeerFrames.read(in, Request.class)) != null; ) {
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
        while (unflushedBytes < PieceSizes.SHORT_BYTES
            && nextStep() instanceof Supplier<List<ByteBuf>> step) {
          if (answering instanceof Request.Summarize
              || answering instanceof Request.Probe
              || (outgoing != null && outgoing.readsDisk())) {
            var _ = flush();
            sendFromDisk(step);
            return;
          }
          queue(step.get());
        }
        if (unflushedBytes == 0) {
          writing = false;
          return;
        }
        ChannelFuture written = flush();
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

  /** What gives the next buffers to send, or null if there are none. */
  private @Nullable Supplier<List<ByteBuf>> nextStep() {
    if (outgoing instanceof Outgoing blocks && blocks.bytesLeft() > 0) {
      return () -> List.of(piece(blocks));
    }
    endReply();
    answering = requests.poll();
    return switch (answering) {
      case null -> null;
      case Request.ListRuns(StageId stage) -> () -> alone(new Reply.Runs(host.heldRuns(stage)));
      case Request.ListWithBlocks(
              StageId stage,
              int from,
              int to,
              Range splits,
              int mostBytes,
              List<Range> had) -> {
        List<Range> chosen = new ArrayList<>(host.soleRuns(stage, splits));
        chosen.removeAll(Set.copyOf(had));
        var listing = new Reply.Listing(host.heldRuns(stage), chosen);
        Outgoing blocks = ownRuns(new Request.Buckets(stage, from, to, listing.chosen()));
        yield () -> beginOrOnlyList(blocks, listing, mostBytes);
      }
      case Request.Summarize wanted -> () -> alone(PeerSummaries.reply(wanted, host, store));
      case Request.Probe _ -> {
        long askedNanos = System.nanoTime();
        yield () -> alone(PeerProbes.reply(store, askedNanos));
      }
      case Request.Buckets buckets -> {
        Outgoing blocks = ownRuns(buckets);
        yield () -> begin(blocks, blocks.header(false));
      }
      case Request.Broadcast broadcast -> {
        Outgoing blocks = ownRuns(broadcast.buckets());
        yield () -> beginOrPassOn(blocks, broadcast);
      }
      case Request.Relayed(Request.Buckets buckets) -> {
        Broadcasts.Fetch own = broadcasts.fetchOf(buckets);
        if (own != null && !own.ended()) {
          yield () -> alone(new Reply.NotYet());
        }
        OptionalLong file = own == null ? OptionalLong.empty() : OptionalLong.of(own.file());
        Outgoing blocks = hold(buckets, _ -> file);
        yield () -> begin(blocks, blocks.header(false));
      }
      case Request.Copy(RunId run) -> {
        host.post(new Event.CopyAsked(run));
        Outgoing blocks = ownRuns(Request.Buckets.allOf(run));
        yield () -> begin(blocks, blocks.header(true));
      }
    };
  }

  private List<ByteBuf> beginOrPassOn(Outgoing blocks, Request.Broadcast broadcast) {
    Reply.Blocks header = blocks.header(false);
    if (blocks.bytesLeft() >= Broadcasts.SMALL_BYTES
        && broadcasts.parentOf(broadcast) instanceof Peer parent) {
      blocks.close();
      return alone(new Reply.AskPeer(parent));
    }
    return begin(blocks, header);
  }

  private List<ByteBuf> beginOrOnlyList(Outgoing blocks, Reply.Listing listing, int mostBytes) {
    Reply.Blocks header = blocks.header(false);
    if (listing.chosen().isEmpty() || blocks.bytesLeft() > mostBytes) {
      blocks.close();
      return alone(new Reply.Runs(listing.held()));
    }
    return begin(blocks, header.with(listing));
  }

  private List<ByteBuf> begin(Outgoing blocks, Reply.Blocks header) {
    return blocks.bytesLeft() == 0
        ? alone(header)
        : List.of(PeerFrames.write(channel.alloc().ioBuffer(), header), piece(blocks));
  }

  private List<ByteBuf> alone(Reply reply) {
    return List.of(PeerFrames.write(channel.alloc().ioBuffer(), reply));
  }

  private ByteBuf piece(Outgoing blocks) {
    return blocks.next(channel.alloc(), sizes.next(blocks.readsDisk()));
  }

  private void queue(List<ByteBuf> buffers) {
    for (ByteBuf buffer : buffers) {
      unflushedBytes += buffer.readableBytes();
      lastWrite = channel.write(buffer);
    }
  }

  private ChannelFuture flush() {
    ChannelFuture written = lastWrite == null ? channel.newSucceededFuture() : lastWrite;
    channel.flush();
    sizes.sending(unflushedBytes, written);
    store.ledger().peers.sent(unflushedBytes);
    unflushedBytes = 0;
    lastWrite = null;
    return written;
  }

  private void sendFromDisk(Supplier<List<ByteBuf>> step) {
    atDisk = true;
    int[] pings = {0};
    Runnable ping =
        () -> {
          if (pings[0]++ < MOST_PINGS) {
            var _ = channel.writeAndFlush(Frames.ping(channel.alloc()));
          }
        };
    var pinging = channel.eventLoop().scheduleWithFixedDelay(ping, 1, 1, TimeUnit.SECONDS);
    disk.run(
        channel,
        step,
        (buffers, failure) -> {
          atDisk = false;
          pinging.cancel(false);
          if (failure != null) {
            Transport.closeAfter(channel, failure);
          } else {
            queue(buffers);
            ChannelFuture written = flush();
            var _ = written.addListener(_ -> resumeAfter(written));
          }
          if (!channel.isActive()) {
            endReply();
          }
        });
  }

  private void resumeAfter(ChannelFuture written) {
    if (written.isSuccess()) {
      write();
    } else {
      Transport.closeAfter(channel, written.cause());
    }
  }

  private Outgoing ownRuns(Request.Buckets wanted) {
    return hold(wanted, range -> host.fileOf(new RunId(wanted.stage(), range)));
  }

  private Outgoing hold(Request.Buckets wanted, Function<Range, OptionalLong> fileOf) {
    outgoing = new Outgoing(store, wanted, fileOf, file -> host.post(new Event.FileLost(file)));
    return outgoing;
  }

  private void endReply() {
    if (outgoing != null && !atDisk) {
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
