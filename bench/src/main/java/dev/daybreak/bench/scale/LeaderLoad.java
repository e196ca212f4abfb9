package dev.daybreak.bench.scale;

import static dev.daybreak.bench.scale.Waiting.await;
import static dev.daybreak.bench.scale.Waiting.awaitSuccess;
import static dev.daybreak.bench.scale.Waiting.secondsSince;

import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures how fast real coordinators hand out empty work, and what that costs them. */
@Command(
    name = "leader",
    showDefaultValues = true,
    description = "Load three real coordinators with light workers and jobs of empty splits.")
public final class LeaderLoad implements Callable<Integer> {
  private static final int HEAP_SAMPLE_MILLIS = 100;

  @Parameters(paramLabel = "FOLDER", description = "A new folder for the coordinators' state.")
  Path folder = Path.of("");

  @Option(names = "--workers")
  int workers = 1000;

  @Option(names = "--slots")
  int slots = 8;

  @Option(names = "--jobs")
  int jobs = 80;

  @Option(names = "--splits", description = "In each job's scan.")
  int splits = 50_000;

  @Option(names = "--largest", description = "The splits in the first job's scan, if it has more.")
  int largest;

  @Option(names = "--redistributions", description = "Stages after the scan.")
  int redistributions;

  @Option(names = "--reducers", description = "The splits of each of those, a power of two.")
  int reducers = 1024;

  @Option(names = "--buckets", description = "That those read, a power of two.")
  int buckets = 16_384;

  @Option(names = "--range", description = "The most splits in one task, a power of two.")
  int range = 8;

  @Option(names = "--split-ms", description = "How long a split takes; 0 for no time at all.")
  int splitMillis;

  @Option(names = "--kill-leader", description = "Kill the leader half-way through.")
  boolean killLeader;

  @Option(names = "--lose", description = "The workers that fall silent for good half-way through.")
  int lose;

  @Option(names = "--sizes", description = "Also measure the live heap, which slows it.")
  boolean sizes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, Object> report = new LinkedHashMap<>();
    try (LightPool pool = new LightPool(folder)) {
      Client client = pool.client();
      client.pool();
      long began = System.nanoTime();
      pool.addWorkers(workers, slots, splitMillis > 0);
      await(() -> client.pool().workers() == workers);
      report.put("register_s", secondsSince(began));
      run(pool, report);
      await(pool::isEmpty);
    }
    Terminal.printJson(report);
    return 0;
  }

  private void run(LightPool pool, Map<String, Object> report)
      throws IOException, InterruptedException {
    ShapeCoordinator leader = pool.leader();
    ShapeCoordinator.Usage before = leader.usage(sizes);
    long total = (jobs - 1L) * splits + splitsOf(0);
    long planned = total + jobs * (redistributions * (long) reducers + 1);
    long began = System.nanoTime();
    List<Map<String, Long>> busy = new ArrayList<>();
    var threads = new BusyThreads(leader);
    List<String> ids = IntStream.range(0, jobs).parallel().mapToObj(i -> submit(pool, i)).toList();

    Progress early = progressAt(pool, leader, total / 10);
    Progress middle = progressAt(pool, leader, total / 2);
    pool.loseWorkers(lose);
    if (killLeader) {
      busy.add(threads.stop());
      long term = pool.totals.termOfLastOrder;
      long killed = System.nanoTime();
      leader.close();
      // It is watched from when it answers, while work may flow again sooner.
      var next = CompletableFuture.supplyAsync(() -> new BusyThreads(pool.leader()));
      await(() -> pool.totals.termOfLastOrder > term);
      report.put("work_flows_again_s", secondsSince(killed));
      threads = next.join();
      middle.putRatesSince(early, report);
    } else if (sizes) {
      long mostBytes = 0;
      while (pool.totals.splits.sum() < planned) {
        mostBytes = Math.max(mostBytes, leader.usage(true).heapBytes());
        Thread.sleep(HEAP_SAMPLE_MILLIS);
      }
      report.put("live_heap_growth_mb", (mostBytes - before.heapBytes()) >> 20);
    } else {
      progressAt(pool, leader, total * 9 / 10).putRatesSince(early, report);
    }
    awaitSuccess(pool.client(), ids);
    report.put("whole_run_s", secondsSince(began));
    report.put("whole_run_splits_per_s", Math.round(planned / secondsSince(began)));
    report.put("splits_run_twice", pool.totals.splits.sum() - planned);
    report.put("sessions", pool.totals.sessions.sum());
    report.put("messages", pool.totals.messages.sum());
    report.put("summaries", pool.totals.summaries.sum());
    report.put("false_silences", pool.totals.falseSilences.sum());
    report.put("to_leader_mb", pool.traffic().sentBytes() / 1e6);
    report.put("from_leader_mb", pool.traffic().receivedBytes() / 1e6);
    busy.add(threads.stop());
    report.put("busy_percent_by_leader", busy);
  }

  private int splitsOf(int job) {
    return job == 0 ? Math.max(splits, largest) : splits;
  }

  private record Progress(long nanos, long splits, long tasks, ShapeCoordinator.Usage usage) {
    void putRatesSince(Progress start, Map<String, Object> report) {
      double seconds = (nanos - start.nanos) / 1e9;
      long loopNanos = usage.loopCpuNanos() - start.usage.loopCpuNanos();
      report.put("splits_per_s", Math.round((splits - start.splits) / seconds));
      report.put("tasks_per_s", Math.round((tasks - start.tasks) / seconds));
      report.put("loop_busy_percent", Math.round(loopNanos / 1e7 / seconds));
      report.put("loop_micros_per_task", loopNanos / 1000 / Math.max(1, tasks - start.tasks));
      report.put("heap_in_use_mb", usage.heapBytes() >> 20);
    }
  }

  private static Progress progressAt(LightPool pool, ShapeCoordinator leader, long splits)
      throws IOException, InterruptedException {
    await(() -> pool.totals.splits.sum() >= splits);
    ShapeCoordinator.Usage usage = leader.usage(false);
    return new Progress(
        System.nanoTime(), pool.totals.splits.sum(), pool.totals.tasks.sum(), usage);
  }

  private String submit(LightPool pool, int job) {
    int splitMicros = Math.max(1, splitMillis) * 1000;
    String shape =
        new JobShape(
                splitsOf(job),
                redistributions,
                reducers,
                Math.max(buckets, reducers),
                range,
                splitMicros)
            .text();
    String output = pool.outputs().resolve(job + ".csv").toString();
    return pool.client()
        .submit(
            new Submission(
                shape,
                Map.of(),
                Map.of(),
                output,
                false,
                "team" + job % 30,
                null,
                null,
                null,
                List.of()))
        .id();
  }
}
