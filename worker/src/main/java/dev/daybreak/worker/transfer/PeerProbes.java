package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.DiskProbe;
import dev.daybreak.worker.store.FileStore;
import java.util.function.Consumer;

/** Both ends of a {@link ToWorker.Probe}, which times a peer's disk and the link from it apart. */
final class PeerProbes {
  private static final StageId NO_STAGE = new StageId("", 0, "");

  private PeerProbes() {}

  /** It waits for the disk. */
  static Reply reply(FileStore store, long askedNanos) {
    byte[] bytes = new byte[ToWorker.Probe.BYTES];
    long diskSpeed = DiskProbe.readSpeed(store, bytes);
    return new Reply.Probe(bytes, diskSpeed, System.nanoTime() - askedNanos);
  }

  /** A listing goes first, so that the handshake is not timed. */
  static void ask(ToWorker.Probe order, Connections connections, Consumer<Event> events) {
    Runnable fail =
        () -> events.accept(new Event.Probed(new ToLeader.Probed(order.request(), 0, 0)));
    Consumer<Reply> onListed =
        _ -> {
          long beganNanos = System.nanoTime();
          Consumer<Reply> onReply =
              reply -> events.accept(answer(order, (Reply.Probe) reply, beganNanos));
          connections.call(order.from(), call(new Request.Probe(NO_STAGE), onReply, fail));
        };
    connections.call(order.from(), call(new Request.ListRuns(NO_STAGE), onListed, fail));
  }

  private static Event answer(ToWorker.Probe order, Reply.Probe reply, long beganNanos) {
    long linkNanos = System.nanoTime() - beganNanos - reply.busyNanos();
    long linkSpeed = DiskProbe.perSecond(reply.bytes().length, linkNanos);
    return new Event.Probed(new ToLeader.Probed(order.request(), reply.diskSpeed(), linkSpeed));
  }

  private static Call call(Request request, Consumer<Reply> onReply, Runnable onFailure) {
    return new Call(request, -1, 0, 0, onReply, Incoming::discard, onFailure);
  }
}
