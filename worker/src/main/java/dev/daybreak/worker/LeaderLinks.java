package dev.daybreak.worker;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.PeerLists;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Numbers a worker's links to the coordinators, and turns what they hear into events. */
public final class LeaderLinks implements Link.Listener<ToWorker, ToLeader> {
  /** Only the link's own thread uses its peers. */
  private record Opened(long number, Map<Integer, Peer> peers) {}

  private final Consumer<Event> events;
  private final Function<List<PinnedFile>, List<byte[]>> footers;
  private final Supplier<String> stalls;
  private final AtomicLong lastTerm = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong lastNumber = new AtomicLong();
  private final Map<Link<ToLeader>, Opened> opened = new ConcurrentHashMap<>();
  private final Map<Long, Link<ToLeader>> links = new ConcurrentHashMap<>();

  /** For a worker that has no store. */
  public LeaderLinks(Consumer<Event> events) {
    this(events, _ -> List.of(), () -> "It keeps no record of stalls");
  }

  /** Takes how to fetch footers, which blocks, and what to tell a leader that had given it up. */
  LeaderLinks(
      Consumer<Event> events,
      Function<List<PinnedFile>, List<byte[]>> footers,
      Supplier<String> stalls) {
    this.stalls = stalls;
    this.footers = footers;
    this.events = events;
  }

  public void send(Command.Send send) {
    if (links.get(send.link()) instanceof Link<ToLeader> link) {
      link.send(send.message());
    }
  }

  @Override
  public void opened(Link<ToLeader> link) {
    long number = lastNumber.incrementAndGet();
    opened.put(link, new Opened(number, new HashMap<>()));
    links.put(number, link);
  }

  @Override
  public void received(Link<ToLeader> link, ToWorker message) {
    if (!(opened.get(link) instanceof Opened known)) {
      return;
    }
    switch (message) {
      case ToWorker.ReadFooters(long request, List<PinnedFile> files) ->
          Thread.startVirtualThread(
              () -> link.send(new ToLeader.FootersRead(request, footers.apply(files))));
      case ToWorker.KnownPeers(int[] numbers, List<Peer> peers) ->
          IntStream.range(0, numbers.length)
              .forEach(i -> known.peers.put(numbers[i], peers.get(i)));
      case ToWorker.Numbered numbered ->
          events.accept(
              new Event.Received(
                  known.number,
                  PeerLists.named(numbered, peer -> requireNonNull(known.peers.get(peer)))));
      case ToWorker.Lead(long term) -> {
        events.accept(new Event.Received(known.number, message));
        if (lastTerm.getAndAccumulate(term, Math::max) == term) {
          link.send(new ToLeader.Returned(stalls.get()));
        }
      }
      default -> events.accept(new Event.Received(known.number, message));
    }
  }

  @Override
  public void arriving(Link<ToLeader> link) {
    link.send(new ToLeader.Crossing());
  }

  /** The leader would take a closed link for the worker's fault, and ask again for ever. */
  @Override
  public Optional<ToLeader> substitute(ToLeader message, Throwable failure) {
    return message instanceof ToLeader.Summarized answer
        ? Optional.of(
            new ToLeader.SummaryUnsent(answer.request(), String.valueOf(failure.getMessage())))
        : Optional.empty();
  }

  @Override
  public void closed(Link<ToLeader> link) {
    if (opened.remove(link) instanceof Opened(long number, _)) {
      links.remove(number);
      events.accept(new Event.LinkClosed(number));
    }
  }
}
