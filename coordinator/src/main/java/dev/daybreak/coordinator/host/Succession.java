package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Finds a follower with a worker that this coordinator lacks, for when its own are of no use.
 *
 * <p>Invariant: the lead does not go round for ever. The store may fail every worker, and each
 * change can cost other jobs their runs, so this waits twice as long after each.
 */
final class Succession {
  private static final Duration ANSWER_WITHIN = Duration.ofSeconds(5);
  private static final Duration FIRST_WAIT = Duration.ofMinutes(4);
  private static final Duration FORGOTTEN_AFTER = Duration.ofHours(2);

  private final NodeCredentials credentials;
  private final WorkerLinks own;
  private final LongSupplier nanos;
  private Duration wait = Duration.ZERO;
  private long allowedNanos;

  Succession(NodeCredentials credentials, WorkerLinks own, LongSupplier nanos) {
    this.credentials = credentials;
    this.own = own;
    this.nanos = nanos;
    allowedNanos = nanos.getAsLong();
  }

  /** It may take seconds. The caller hands over to whichever it gives. */
  synchronized Optional<String> withAnotherWorker(List<Member> followers) {
    long sinceAllowed = nanos.getAsLong() - allowedNanos;
    if (sinceAllowed < 0) {
      return Optional.empty();
    }
    List<Member> order = new ArrayList<>(followers);
    Collections.shuffle(order);
    Optional<String> found =
        order.stream()
            .filter(follower -> !Set.copyOf(own.names()).containsAll(workersOf(follower)))
            .map(Member::name)
            .findFirst();
    if (found.isPresent()) {
      boolean afresh = wait.isZero() || sinceAllowed > FORGOTTEN_AFTER.toNanos();
      wait = afresh ? FIRST_WAIT : wait.multipliedBy(2);
      allowedNanos = nanos.getAsLong() + wait.toNanos();
    }
    return found;
  }

  /** Asked at its port for workers, since their names are for nodes alone. */
  private List<String> workersOf(Member follower) {
    var answer = new CompletableFuture<List<String>>();
    try (var transport = Transport.forQuestions(credentials, WorkerLinks.ASKER)) {
      transport.keepConnected(
          new InetSocketAddress(follower.host(), follower.workerPort()),
          ToWorker.class,
          new Link.Listener<ToWorker, ToLeader>() {
            @Override
            public void opened(Link<ToLeader> link) {}

            @Override
            public void received(Link<ToLeader> link, ToWorker message) {
              if (message instanceof ToWorker.Linked(List<String> workers)) {
                answer.complete(workers);
              }
            }

            @Override
            public void closed(Link<ToLeader> link) {}
          });
      return answer
          .completeOnTimeout(List.of(), ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
  }
}
