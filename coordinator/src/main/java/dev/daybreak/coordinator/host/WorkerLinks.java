package dev.daybreak.coordinator.host;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Event;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.Traffic;
import dev.daybreak.wire.Transport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every worker keeps a link to every coordinator, so that a new leader can greet them at once. */
public final class WorkerLinks implements Link.Listener<ToLeader, ToWorker> {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerLinks.class);

  /** The name under which a coordinator asks which workers are linked. No node can have it. */
  static final String ASKER = "(a coordinator)";

  private final Set<String> warned = new HashSet<>();
  private final Map<String, Link<ToWorker>> links = new ConcurrentHashMap<>();
  private final AtomicLong outrankedBy = new AtomicLong();
  private final PeerNumbers numbers = new PeerNumbers();
  private final Transport transport;
  private final WorkerFooters footers;
  private @Nullable Consumer<Event> listener;

  /** Sends the messages of one step. One that goes to many workers is encoded once. */
  final class Sender {
    private final PeerNumbers.Batch shared = numbers.batch();

    void send(String worker, List<ToWorker> messages) {
      if (links.get(worker) instanceof Link<ToWorker> link) {
        for (ToWorker message : messages) {
          switch (message) {
            case ToWorker.Ping _,
                ToWorker.DefineStage _,
                ToWorker.Holders _,
                ToWorker.TakeIn _,
                ToWorker.Peers _,
                ToWorker.PeersLost _ ->
                shared.send(link, message);
            default -> link.send(message);
          }
        }
      }
    }
  }

  public WorkerLinks(Transport transport, WorkerFooters footers) {
    this.footers = footers;
    this.transport = transport;
  }

  /** Reports every open link, and from then on all that happens, to this listener alone. */
  synchronized void listen(Consumer<Event> newListener) {
    listener = newListener;
    links.keySet().forEach(worker -> newListener.accept(new Event.WorkerConnected(worker)));
  }

  synchronized void stopListening() {
    listener = null;
  }

  /** The highest epoch for which a worker has ignored this coordinator. */
  long outrankedBy() {
    return outrankedBy.get();
  }

  int count() {
    return links.size();
  }

  List<String> names() {
    return List.copyOf(links.keySet());
  }

  Traffic traffic() {
    return transport.traffic();
  }

  Sender sender() {
    return new Sender();
  }

  /** See {@link Transport#afterPoll}. */
  void afterPoll(Runnable action) {
    transport.afterPoll(action);
  }

  @Override
  public void arriving(Link<ToWorker> link) {
    received(link, new ToLeader.Crossing());
  }

  @Override
  public synchronized void opened(Link<ToWorker> link) {
    if (link.peer().equals(ASKER)) {
      link.send(new ToWorker.Linked(names()));
      return;
    }
    footers.opened(link);
    Link<ToWorker> replaced = links.put(link.peer(), link);
    if (replaced != null) {
      if (warned.add(link.peer())) {
        LOG.warn(
            "{} connected while its last link was open. If it keeps joining, two workers have that name: rename one.",
            link.peer());
      }
      replaced.close();
      report(new Event.WorkerDisconnected(link.peer()));
    }
    report(new Event.WorkerConnected(link.peer()));
  }

  @Override
  public synchronized void received(Link<ToWorker> link, ToLeader message) {
    if (message instanceof ToLeader.Outranked(long term)) {
      outrankedBy.accumulateAndGet(term, Math::max);
    } else if (message instanceof ToLeader.FootersRead answer) {
      footers.received(answer);
    } else if (link.equals(links.get(link.peer()))) {
      report(new Event.Received(link.peer(), message));
    }
  }

  @Override
  public synchronized void closed(Link<ToWorker> link) {
    footers.closed(link);
    if (links.remove(link.peer(), link)) {
      report(new Event.WorkerDisconnected(link.peer()));
    }
  }

  private void report(Event event) {
    if (listener != null) {
      listener.accept(event);
    }
  }
}
