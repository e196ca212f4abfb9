package dev.daybreak.bench.faults;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.UnreachableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs and records nights. It reaches the cluster only through its API and its store. */
final class Nights {
  /** How long jobs have to end once only the lasting faults are left. */
  private static final Duration TO_FINISH = Duration.ofMinutes(3);

  /** How long nodes then have to rejoin and to clean up. */
  private static final Duration TO_SETTLE = Duration.ofMinutes(1);

  /** A table's folder is swept for 15 minutes, for the files of workers that were late. */
  private static final Duration TO_SWEEP = Duration.ofMinutes(16);

  private static final Duration SETTLE_POLL = Duration.ofMillis(500);

  /** What one client does again and again, each time under a new key. */
  interface Routine {
    void runOne(String key) throws IOException, InterruptedException;
  }

  private final Client client;
  private final Bucket bucket;
  private final TableReader tables;
  private final Queries queries;
  private final History history;
  private final Weather weather;
  private final Supplier<List<Path>> workerFiles;
  private final Recorder recorder;
  private final Random seeds;
  private final Random tableSeeds;
  private final List<Routine> others = new ArrayList<>();
  private int night;

  /** {@code workerFiles} gives the files on workers' disks, if they can be seen from here. */
  Nights(
      Client client,
      Bucket bucket,
      TableReader tables,
      Queries queries,
      History history,
      Weather weather,
      Supplier<List<Path>> workerFiles,
      long seed) {
    this.client = client;
    this.bucket = bucket;
    this.tables = tables;
    this.queries = queries;
    this.history = history;
    this.weather = weather;
    this.workerFiles = workerFiles;
    this.recorder = new Recorder(client, bucket, history);
    this.seeds = new Random(seed);
    this.tableSeeds = new Random(~seed);
  }

  /** Adds a client to every night. */
  void include(Routine routine) {
    others.add(routine);
  }

  /** Keeps clients busy under faults for about this long, and then looks at what is left. */
  void runOne(int clients, int tableClients, Duration length)
      throws IOException, InterruptedException, ExecutionException {
    night++;
    int brokenBefore = Promises.brokenBy(history.events()).size();
    history.add(new Fact.Note("night " + night));
    List<Customer> customers =
        IntStream.range(0, clients)
            .mapToObj(_ -> new Customer(queries, recorder, bucket, history, seeds.nextLong()))
            .toList();
    var tableJobs = new TableJobs(queries, recorder, tables, history, prefix(night));
    List<Routine> routines = new ArrayList<>();
    customers.forEach(customer -> routines.add(customer::runOne));
    for (int i = 0; i < tableClients; i++) {
      var random = new Random(tableSeeds.nextLong());
      routines.add(key -> tableJobs.runOne(key, random));
    }
    routines.addAll(others);
    work(routines, length);
    weather.heal();
    List<String> outputs = customers.stream().flatMap(one -> one.outputs().stream()).toList();
    settle(outputs);
    outputs.forEach(recorder::read);
    // The files of a lost table are never swept, and waiting for that would hold back the verdict.
    if (Promises.brokenBy(history.events()).size() == brokenBefore) {
      awaitSweeps(tableJobs);
    }
    tableJobs
        .strays()
        .forEach(file -> history.add(new Fact.LeftBehind("the table's file " + file)));
    tableJobs.readAgain();
    // This night's faults must not have cost the last night's jobs either.
    recorder.audit(prefix(night - 1));
    recorder.audit(prefix(night));
    for (String object : bucket.list(bucket.url("out/"))) {
      if (!outputs.contains(object)) {
        history.add(new Fact.LeftBehind("the object " + object));
      }
      bucket.delete(object);
    }
    bucket.list(TableReader.warehouseIn(bucket) + "/").forEach(bucket::delete);
  }

  private String prefix(int number) {
    return "%s-n%d-".formatted(bucket.url("").replaceAll("s3:|/", ""), number);
  }

  private void work(List<Routine> routines, Duration length)
      throws IOException, InterruptedException, ExecutionException {
    AtomicBoolean open = new AtomicBoolean(true);
    recorder.giveUpAt(Instant.MAX);
    List<Future<?>> working = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Routine routine : routines) {
        String prefix = prefix(night) + "c" + working.size() + "-";
        working.add(
            threads.submit(
                () -> {
                  for (int job = 0; open.get(); job++) {
                    routine.runOne(prefix + job);
                  }
                  return routine;
                }));
      }
      try {
        for (Instant end = history.now().plus(length); history.now().isBefore(end); ) {
          weather.round();
        }
        weather.linger();
      } finally {
        open.set(false);
        recorder.giveUpAt(history.now().plus(TO_FINISH));
      }
    }
    for (Future<?> customer : working) {
      customer.get();
    }
  }

  private void settle(List<String> outputs) throws InterruptedException {
    Instant end = history.now().plus(TO_SETTLE);
    List<String> uploading = new ArrayList<>(outputs);
    while (true) {
      uploading.removeIf(output -> !bucket.hasOpenUpload(output));
      List<Fact> amiss = new ArrayList<>(amissOnNodes());
      uploading.forEach(output -> amiss.add(new Fact.LeftBehind("an upload to " + output)));
      workerFiles.get().forEach(file -> amiss.add(new Fact.LeftBehind(file.toString())));
      if (amiss.isEmpty() || history.now().isAfter(end)) {
        amiss.forEach(history::add);
        return;
      }
      Thread.sleep(SETTLE_POLL);
    }
  }

  private void awaitSweeps(TableJobs jobs) throws InterruptedException {
    Instant end = history.now().plus(TO_SWEEP);
    while (!jobs.strays().isEmpty() && history.now().isBefore(end)) {
      Thread.sleep(SETTLE_POLL);
    }
  }

  private List<Fact> amissOnNodes() {
    List<Fact> amiss = new ArrayList<>();
    try {
      for (NodeStatus node : client.nodes()) {
        if (node.state() != NodeStatus.State.UP) {
          amiss.add(new Fact.NodeFailed(node.name(), "it was still " + node.state()));
        } else if (node.storedBytes() > 0 || node.tasksRunning() > 0) {
          amiss.add(new Fact.LeftBehind(node.toString()));
        }
      }
    } catch (UnreachableException e) {
      amiss.add(new Fact.NodeFailed("the leader", String.valueOf(e.getMessage())));
    }
    return amiss;
  }
}
