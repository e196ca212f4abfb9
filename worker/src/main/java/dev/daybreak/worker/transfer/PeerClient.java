package dev.daybreak.worker.transfer;

import static java.util.Objects.requireNonNull;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Carries out the commands that ask peers for something. Any thread may call it; none waits. */
public final class PeerClient implements AutoCloseable {
  private static final int MOST_BUSY_IN_BACKGROUND = 4;
  private static final int MOST_SUMMARIZED_PEERS = 32;
  private static final int FIRST_RELAY_WAIT_MILLIS = 5;
  private static final int LAST_RELAY_WAIT_MILLIS = 200;
  private static final int MOST_RELAY_TRIES = 50;

  /** What the calling thread has for the client's, while it is {@link #together}. */
  private static final ScopedValue<List<Runnable>> HELD = ScopedValue.newInstance();

  private final Peer self;
  private final Consumer<Event> events;
  private final Broadcasts broadcasts;
  private final Transport transport;
  private final DiskWork disk = new DiskWork("store", 2);
  // Replies come in order, so what no task waits for has connections of its own.
  private final TaskConnections forTasks;
  private final Connections background;
  private final Connections forSummaries;
  private final Connections forProbes;

  /**
   * Keeps up to {@code mostOpen} connections for tasks, as many for passing, and half as many for
   * the background.
   */
  public PeerClient(
      Peer self,
      NodeCredentials credentials,
      FileStore store,
      Broadcasts broadcasts,
      int mostOpen,
      Consumer<Event> events) {
    this.self = self;
    this.events = events;
    this.broadcasts = broadcasts;
    transport = new Transport(credentials, "fetch", 1);
    forTasks = new TaskConnections(transport, store, disk, mostOpen);
    background = new Connections(transport, store, disk, MOST_BUSY_IN_BACKGROUND, mostOpen / 2);
    forSummaries =
        new Connections(transport, store, disk, MOST_SUMMARIZED_PEERS, MOST_SUMMARIZED_PEERS);
    forProbes =
        new Connections(transport, store, disk, MOST_BUSY_IN_BACKGROUND, MOST_BUSY_IN_BACKGROUND);
  }

  /** Runs commands, whose calls to one peer then share a message. */
  public void together(Runnable commands) {
    List<Runnable> held = new ArrayList<>();
    ScopedValue.where(HELD, held).run(commands);
    if (!held.isEmpty()) {
      transport.executor().execute(() -> held.forEach(Runnable::run));
    }
  }

  private void onClientsThread(Runnable work) {
    if (HELD.isBound()) {
      HELD.get().add(work);
    } else {
      transport.executor().execute(work);
    }
  }

  public void list(Command.ListRuns order) {
    Event failed = new Event.ListFailed(order.request());
    Consumer<Reply> onReply =
        reply ->
            events.accept(
                reply instanceof Reply.Runs(List<Range> ranges)
                    ? new Event.Listed(order.request(), ranges)
                    : failed);
    Runnable fail = () -> events.accept(failed);
    callForTask(
        order.peer(),
        order.along() instanceof Command.Along along
            ? new Call(
                new Request.ListWithBlocks(
                    order.stage(),
                    along.fromBucket(),
                    along.toBucket(),
                    along.splits(),
                    along.mostBytes(),
                    along.had()),
                along.file(),
                order.priority(),
                along.expectedBytes(),
                onReply,
                blocks -> keepAlong(order, along, blocks),
                fail)
            : new Call(
                new Request.ListRuns(order.stage()),
                -1,
                order.priority(),
                0,
                onReply,
                Incoming::discard,
                fail));
  }

  private void keepAlong(Command.ListRuns order, Command.Along along, Incoming blocks) {
    Reply.Listing listing = requireNonNull(blocks.listing());
    events.accept(
        blocks.keep(
            new Request.Buckets(
                order.stage(), along.fromBucket(), along.toBucket(), listing.chosen())));
    events.accept(
        new Event.Listed(
            order.request(),
            blocks.lessFailed(listing.held()),
            blocks.lessFailed(listing.chosen())));
  }

  public void fetch(Command.Fetch order) {
    var buckets =
        new Request.Buckets(order.stage(), order.fromBucket(), order.toBucket(), order.ranges());
    Call plain =
        forBlocks(buckets, order.file(), order.priority(), order.expectedBytes(), buckets, events);
    switch (order.purpose()) {
      case TASK -> callForTask(order.peer(), plain);
      case BROADCAST -> fetchBroadcast(order, buckets);
    }
  }

  public void copy(Command.Copy order) {
    Request.Buckets all = Request.Buckets.allOf(order.run());
    callInBackground(
        order.peer(),
        forBlocks(
            new Request.Copy(order.run()), order.file(), 0, Connection.TURN_BYTES, all, events));
  }

  public void summarize(Command.AskSummary order) {
    Call call = PeerSummaries.call(order, events);
    onClientsThread(() -> forSummaries.call(order.share().holder(), call));
  }

  public void probe(ToWorker.Probe order) {
    onClientsThread(() -> PeerProbes.ask(order, forProbes, events));
  }

  /** Whether replies are waiting for this worker's own disk, so that no peer is to blame. */
  public boolean waitsForOwnDisk() {
    return !disk.longestCall().isZero();
  }

  public void disconnect(String peer) {
    onClientsThread(
        () -> {
          forTasks.disconnect(peer);
          background.disconnect(peer);
          forSummaries.disconnect(peer);
        });
  }

  @Override
  public void close() {
    disk.close();
    transport.close();
  }

  private void fetchBroadcast(Command.Fetch order, Request.Buckets buckets) {
    broadcasts.began(buckets, order.file());
    Consumer<Event> whenEnded =
        outcome -> {
          broadcasts.ended(buckets, order.file());
          events.accept(outcome);
        };
    Call direct =
        forBlocks(
            buckets, order.file(), order.priority(), order.expectedBytes(), buckets, whenEnded);
    Runnable askHolder = () -> callForTask(order.peer(), direct);
    Consumer<Incoming> onRelayed =
        blocks -> {
          // Whatever goes wrong on the way round is not the holder's fault.
          if (blocks.hasAll()) {
            direct.onBlocks().accept(blocks);
          } else {
            blocks.discard();
            askHolder.run();
          }
        };
    Call relayed =
        new Call(
            new Request.Relayed(buckets),
            order.file(),
            order.priority(),
            order.expectedBytes(),
            _ -> {},
            onRelayed,
            askHolder);
    Consumer<Reply> onReply =
        reply -> {
          if (reply instanceof Reply.AskPeer(Peer parent)) {
            askRelay(parent, relayed, 1);
          } else {
            askHolder.run();
          }
        };
    Request request = new Request.Broadcast(buckets, self);
    callForTask(
        order.peer(),
        new Call(
            request,
            order.file(),
            order.priority(),
            order.expectedBytes(),
            onReply,
            direct.onBlocks(),
            direct.onFailure()));
  }

  /** Polls, because a reply that waited for the relay's own fetch would hold up those behind it. */
  private void askRelay(Peer relay, Call relayed, int tries) {
    Consumer<Reply> onNotYet =
        _ -> {
          int wait = Math.min(LAST_RELAY_WAIT_MILLIS, FIRST_RELAY_WAIT_MILLIS * tries);
          Runnable next =
              tries < MOST_RELAY_TRIES
                  ? () -> askRelay(relay, relayed, tries + 1)
                  : relayed.onFailure();
          var _ = transport.executor().schedule(next, wait, TimeUnit.MILLISECONDS);
        };
    callForTask(
        relay,
        new Call(
            relayed.request(),
            relayed.file(),
            relayed.priority(),
            relayed.expectedBytes(),
            onNotYet,
            relayed.onBlocks(),
            relayed.onFailure()));
  }

  private static Call forBlocks(
      Request request,
      long file,
      int priority,
      long expectedBytes,
      Request.Buckets asked,
      Consumer<Event> outcome) {
    Runnable fail = () -> outcome.accept(new Event.FetchFailed(file));
    return new Call(
        request,
        file,
        priority,
        expectedBytes,
        _ -> fail.run(),
        blocks -> outcome.accept(blocks.keep(asked)),
        fail);
  }

  private void callForTask(Peer peer, Call call) {
    onClientsThread(() -> forTasks.call(peer, call));
  }

  private void callInBackground(Peer peer, Call call) {
    onClientsThread(() -> background.call(peer, call));
  }
}
