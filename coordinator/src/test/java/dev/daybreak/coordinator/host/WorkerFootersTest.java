package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerFootersTest {
  private static final class Worker implements Link<ToWorker> {
    final List<Long> asked = new ArrayList<>();

    @Override
    public void send(ToWorker message) {
      asked.add(((ToWorker.ReadFooters) message).request());
    }

    @Override
    public void sendShared(Shared<? extends ToWorker> message) {
      throw new AssertionError();
    }

    @Override
    public String peer() {
      return "worker";
    }

    @Override
    public void close() {}
  }

  private final WorkerFooters footers = new WorkerFooters();

  private List<Worker> link(int count) {
    List<Worker> workers = Stream.generate(Worker::new).limit(count).toList();
    workers.forEach(footers::opened);
    return workers;
  }

  private List<CompletableFuture<List<byte[]>>> askUntilRefused() {
    return Stream.generate(() -> footers.tryFetch(List.of()))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }

  @Test
  void aLargePoolIsAskedForNoMoreAtOnce() {
    List<Worker> workers = link(2000);

    assertThat(askUntilRefused())
        .hasSize(WorkerFooters.MOST_AWAITED_BYTES / WorkerFooters.LEAST_GRANT_BYTES);
    assertThat(workers).allMatch(worker -> worker.asked.size() <= 1);
  }

  @Test
  void longFootersAreAskedOfFewerWorkersAtOnce() {
    List<Worker> workers = link(2000);
    assertThat(footers.tryFetch(List.of())).isPresent();
    footers.received(
        new ToLeader.FootersRead(
            workers.getFirst().asked.getFirst(),
            List.of(new byte[WorkerFooters.LEAST_GRANT_BYTES])));

    assertThat(askUntilRefused())
        .hasSize(WorkerFooters.MOST_AWAITED_BYTES / WorkerFooters.LEAST_GRANT_BYTES / 2);
  }

  @Test
  void aWorkerIsAskedAgainOnlyAsItAnswersAndOneThatLeavesAnswersNothing() {
    List<Worker> workers = link(2);
    var answers = askUntilRefused();
    assertThat(answers).hasSize(2 * WorkerFooters.MOST_OF_WORKER);

    var tails = List.of(new byte[1]);
    footers.received(new ToLeader.FootersRead(workers.getFirst().asked.getFirst(), tails));
    footers.closed(workers.getLast());

    assertThat(answers.get(0).join()).isEqualTo(tails);
    assertThat(answers.get(1).join()).isEmpty();
    assertThat(answers.get(2)).as("one that may yet be answered").isNotDone();
    assertThat(askUntilRefused()).hasSize(1);
    assertThat(workers.getLast().asked).hasSize(WorkerFooters.MOST_OF_WORKER);
  }
}
