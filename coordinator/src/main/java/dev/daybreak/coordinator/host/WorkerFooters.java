package dev.daybreak.coordinator.host;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.table.FooterFetcher;
import dev.daybreak.wire.Link;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Has the linked workers, in turn, fetch footers for this coordinator.
 *
 * <p>Invariant: the answers on their way have a bound in bytes that does not grow with the pool. A
 * busy worker may take a second to answer, so small footers are asked of many at once. A worker
 * that owes a few is asked for no more, so one that is paused holds pins up only once.
 */
public final class WorkerFooters implements FooterFetcher {
  static final int MOST_OF_WORKER = 4;
  static final int MOST_AWAITED_BYTES = 128 << 20;

  /**
   * Two of the longest footers that are fetched fit, so an answer that is cut short is half full.
   */
  static final int LEAST_GRANT_BYTES = 128 << 10;

  private static final int MOST_GRANT_BYTES = 1 << 20;

  private static final long LEAST_PATIENCE_NANOS = 1_000_000_000;
  private static final long MOST_PATIENCE_NANOS = 5_000_000_000L;
  private static final int TIMES_THE_USUAL_WAIT = 3;
  private static final int ANSWERS_IN_MEAN = 8;

  private record Request(
      Link<ToWorker> link,
      long sentNanos,
      int grantBytes,
      CompletableFuture<List<byte[]>> answer) {}

  /** The links that could take a request, the next first. */
  private final SequencedSet<Link<ToWorker>> free = new LinkedHashSet<>();

  private final Map<Long, Request> owed = new HashMap<>();
  private long lastRequest;
  private long usualWaitNanos;

  /** The largest answer of late. */
  private long answerBytes;

  synchronized void opened(Link<ToWorker> link) {
    free.add(link);
  }

  synchronized void closed(Link<ToWorker> link) {
    free.remove(link);
    owed.values().stream()
        .filter(each -> each.link.equals(link))
        .forEach(each -> end(each, List.of()));
    owed.values().removeIf(each -> each.link.equals(link));
  }

  synchronized void received(ToLeader.FootersRead answer) {
    if (owed.remove(answer.request()) instanceof Request request) {
      long waited = Math.min(MOST_PATIENCE_NANOS, System.nanoTime() - request.sentNanos);
      usualWaitNanos += (waited - usualWaitNanos) / ANSWERS_IN_MEAN;
      long bytes = answer.tails().stream().mapToLong(tail -> tail.length).sum();
      answerBytes = Math.max(bytes, answerBytes - answerBytes / ANSWERS_IN_MEAN);
      free.add(request.link);
      end(request, answer.tails());
    }
  }

  /** Not on the network's thread, nor under this lock. */
  private static void end(Request request, List<byte[]> tails) {
    Thread.startVirtualThread(() -> request.answer.complete(tails));
  }

  @Override
  public synchronized Optional<CompletableFuture<List<byte[]>>> tryFetch(List<PinnedFile> files) {
    long now = System.nanoTime();
    int grant = Math.clamp(2 * answerBytes, LEAST_GRANT_BYTES, MOST_GRANT_BYTES);
    if (free.isEmpty() || awaitedBytes(now) + grant > MOST_AWAITED_BYTES) {
      return Optional.empty();
    }
    var request = new Request(free.removeFirst(), now, grant, new CompletableFuture<>());
    owed.put(++lastRequest, request);
    if (owed.values().stream().filter(each -> each.link.equals(request.link)).count()
        < MOST_OF_WORKER) {
      free.add(request.link);
    }
    request.link.send(new ToWorker.ReadFooters(lastRequest, files, grant));
    return Optional.of(request.answer);
  }

  @Override
  public synchronized Duration patience() {
    return Duration.ofNanos(
        Math.clamp(
            TIMES_THE_USUAL_WAIT * usualWaitNanos, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS));
  }

  private long awaitedBytes(long now) {
    return owed.values().stream()
        .filter(each -> now - each.sentNanos < MOST_PATIENCE_NANOS)
        .mapToLong(Request::grantBytes)
        .sum();
  }
}
