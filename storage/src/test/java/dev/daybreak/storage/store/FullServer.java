package dev.daybreak.storage.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Billing.Haste;
import dev.daybreak.plan.Use;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Many workers' real repeats against a model of one slow server, in real time. Its costs are those
 * seen on 600 workers. The leader's rule is modelled too. {@code scripts/full-server} runs it.
 */
final class FullServer {
  private static final int PLACES = 96;
  private static final long READ_NANOS = 7_400_000;
  private static final int JOBS = 20;
  private static final int READS_OF_A_TASK = 3;
  private static final long REPORT_NANOS = 400_000_000;
  private static final long YIELD_NANOS = 1_500_000_000;
  private static final Duration LOOKS = Duration.ofMillis(50);

  /** A job's scan on one worker. */
  private static final class Stage implements Billing.Ranked {
    volatile long yieldsUntilNanos = System.nanoTime();

    @Override
    public Haste haste() {
      return yieldsUntilNanos - System.nanoTime() > 0 ? Haste.YIELDING : Haste.EAGER;
    }

    @Override
    public void accept(Use use) {}
  }

  /** A task that waits for the server. */
  private static final class Task {
    final int job;
    final Stage stage;
    final AtomicInteger unread = new AtomicInteger(READS_OF_A_TASK);
    long reportsAtNanos = System.nanoTime() + REPORT_NANOS;
    boolean isStalled;

    Task(int job, Stage stage) {
      this.job = job;
      this.stage = stage;
    }
  }

  private final long refusalNanos;
  private final Semaphore places = new Semaphore(PLACES);
  private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());
  private final AtomicInteger refusals = new AtomicInteger();
  private final AtomicInteger failures = new AtomicInteger();

  private FullServer(long refusalNanos) {
    this.refusalNanos = refusalNanos;
  }

  /**
   * Takes the workers, the tasks, how many of those may wait at once, the microseconds of a
   * refusal, and the turns.
   */
  static void main(String[] args) {
    int[] numbers = List.of(args).stream().mapToInt(Integer::parseInt).toArray();
    new FullServer(1000L * numbers[3]).run(numbers[0], numbers[1], numbers[2], numbers[4]);
  }

  private void run(int workers, int count, int atOnce, int turns) {
    List<S3Calls> clients =
        IntStream.range(0, workers)
            .mapToObj(_ -> new S3Calls(new Throttles(Duration.ofSeconds(20))))
            .toList();
    Map<Integer, Stage> stages = new HashMap<>();
    List<Task> byRank = new ArrayList<>();
    var random = new Random(1);
    double[] endedS = new double[JOBS];
    long startNanos = System.nanoTime();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int begun = 0; begun < count || !byRank.isEmpty(); ) {
        while (begun < count && byRank.size() < atOnce) {
          int job = begun++ * JOBS / count;
          int worker = random.nextInt(workers);
          var task = new Task(job, stages.computeIfAbsent(worker * JOBS + job, _ -> new Stage()));
          byRank.add(task);
          for (int i = 0; i < READS_OF_A_TASK; i++) {
            threads.execute(
                () -> new Caller(task.stage).serve(() -> read(clients.get(worker), task)));
          }
        }
        Uninterruptibles.sleepUninterruptibly(LOOKS);
        byRank.forEach(task -> endedS[task.job] = (System.nanoTime() - startNanos) / 1e9);
        byRank.removeIf(task -> task.unread.get() == 0);
        lead(byRank, turns);
      }
    }
    System.out.printf(
        "%d turns: first job %.0f s, middle %.0f s, all %.0f s, floor %.0f s; %d refusals, %d reads"
            + " given up%n",
        turns,
        endedS[0],
        endedS[JOBS / 2],
        (System.nanoTime() - startNanos) / 1e9,
        count * READS_OF_A_TASK * (double) READ_NANOS / 1e9,
        refusals.get(),
        failures.get());
  }

  /** Answers the reports of stalls that are due. */
  private static void lead(List<Task> byRank, int turns) {
    Set<Stage> waiting =
        byRank.stream()
            .filter(task -> task.isStalled)
            .map(task -> task.stage)
            .distinct()
            .skip(turns)
            .collect(Collectors.toSet());
    long now = System.nanoTime();
    for (Task task : byRank) {
      if (now - task.reportsAtNanos >= 0) {
        task.reportsAtNanos += REPORT_NANOS;
        task.isStalled = true;
        if (waiting.contains(task.stage)) {
          task.stage.yieldsUntilNanos = now + YIELD_NANOS;
        }
      }
    }
  }

  /** One that is given up is begun again, as its task would be. */
  private void read(S3Calls client, Task task) {
    while (true) {
      try {
        var _ = client.repeatable("s3://bucket/table" + task.job + "/file", this::answer);
        task.unread.decrementAndGet();
        return;
      } catch (StoreException _) {
        failures.incrementAndGet();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
      }
    }
  }

  private boolean answer() {
    if (!places.tryAcquire()) {
      refusals.incrementAndGet();
      // It is answered sooner than a read, but takes its time from them.
      var _ = spend(refusalNanos);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      throw S3Exception.builder()
          .statusCode(503)
          .awsErrorDetails(AwsErrorDetails.builder().errorCode("SlowDown").build())
          .build();
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(spend(READ_NANOS)));
    places.release();
    return true;
  }

  /** Returns how long its one core will take to get that far. */
  private long spend(long nanos) {
    long now = System.nanoTime();
    return busyUntilNanos.updateAndGet(until -> Math.max(until, now) + nanos) - now;
  }
}
