package dev.daybreak.bench.faults;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.PoolStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.ClusterFile.Node;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** Injects one fault at a time into a busy pool, and prints what each cost. */
final class Stopwatch implements Weather {
  private enum Trial {
    NOTHING,
    LEADER_KILLED,
    WORKER_PAUSED
  }

  /** Before each fault, so that the last one's restart is over. */
  private static final Duration CALM = Duration.ofSeconds(10);

  private static final Duration GIVE_UP = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Map<String, String> RUNNING = Map.of("state", "running");

  private final Machines machines;
  private final Client client;
  private final History history;
  private int round;

  Stopwatch(Machines machines, Client client, History history) {
    this.machines = machines;
    this.client = client;
    this.history = history;
  }

  @Override
  public void round() throws IOException, InterruptedException {
    Trial trial = Trial.values()[round++ % Trial.values().length];
    Instant calmFrom = history.now();
    Thread.sleep(CALM);
    PoolStatus before = client.pool();
    long alarms = before.events().stream().filter(event -> event.at().isAfter(calmFrom)).count();
    List<JobStatus> running = client.jobs(RUNNING).jobs();
    List<Node> workers = machines.all(Role.WORKER);
    Node worker = workers.get(round % workers.size());
    Node leader = machines.leader().orElseThrow();

    Instant fault = history.now();
    switch (trial) {
      case NOTHING -> {}
      case LEADER_KILLED -> machines.kill(List.of(leader));
      case WORKER_PAUSED -> machines.pause(worker);
    }
    double resumedS =
        secondsUntil(
            fault,
            nodes ->
                trial == Trial.WORKER_PAUSED
                    ? nodes.stream().anyMatch(n -> n.name().equals(worker.name()) && !isUp(n))
                    : nodes.stream().anyMatch(n -> n.tasksRunning() > 0));
    long splitsLost = running.stream().mapToLong(this::splitsLost).sum();
    double firstEndedS = secondsUntil(fault, _ -> anySucceededSince(fault, resumedS));
    double allEndedS = secondsUntil(fault, _ -> running.stream().allMatch(this::hasEnded));
    double recomputedS = client.pool().slotS().recomputed() - before.slotS().recomputed();
    machines.heal();

    String figures =
        String.format(
            Locale.ROOT,
            "resumed %.2f s, next success %.2f s, the %d running jobs ended %.2f s, splits lost %d,"
                + " recomputed %.2f slot-s, alarms in the calm before %d",
            resumedS,
            firstEndedS,
            running.size(),
            allEndedS,
            splitsLost,
            recomputedS,
            alarms);
    System.out.println(trial + ": " + figures);
    if (trial != Trial.NOTHING) {
      history.add(fault, new Fact.Injected(trial.name(), figures));
    }
  }

  private boolean anySucceededSince(Instant fault, double seconds) {
    Instant since = fault.plusMillis(Math.round(seconds * 1e3));
    return client.jobs(Map.of("since", since.toString())).jobs().stream()
        .anyMatch(job -> job.state() == JobState.SUCCEEDED);
  }

  /** How many fewer splits a job that is still running has done than it had. */
  private long splitsLost(JobStatus earlier) {
    JobStatus now = client.status(earlier.id());
    return now.state() == JobState.RUNNING
        ? Math.max(0, earlier.splitsDone() - now.splitsDone())
        : 0;
  }

  private boolean hasEnded(JobStatus job) {
    return client.status(job.id()).state().ended();
  }

  private static boolean isUp(NodeStatus node) {
    return node.state() == NodeStatus.State.UP;
  }

  private double secondsUntil(Instant from, Predicate<List<NodeStatus>> reached)
      throws InterruptedException {
    while (!reached.test(client.nodes()) && history.now().isBefore(from.plus(GIVE_UP))) {
      Thread.sleep(POLL);
    }
    return Duration.between(from, history.now()).toMillis() / 1e3;
  }
}
