package dev.daybreak.coordinator.http;

import dev.daybreak.api.Api;
import dev.daybreak.api.Health;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.PoolStatus;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.host.NotLeading;
import dev.daybreak.coordinator.host.Supervisor;
import dev.daybreak.coordinator.leader.Reports;
import dev.daybreak.coordinator.log.Ending;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prometheus metrics. Every coordinator reports on itself, and the leader on the cluster. */
final class Metrics {
  private static final Duration RECENT = Duration.ofHours(1);

  private final Supervisor supervisor;
  private final Directory directory;

  private record Cluster(
      PoolStatus pool,
      List<NodeStatus> workers,
      List<JobStatus> unfinished,
      Map<String, Long> recentEnds) {}

  Metrics(Supervisor supervisor, Directory directory) {
    this.supervisor = supervisor;
    this.directory = directory;
  }

  Route route() {
    return Route.of("GET", Api.METRICS, Route.Access.TOKEN, "Gives metrics, as Prometheus text")
        .by(_ -> scrape());
  }

  private Route.Raw scrape() {
    List<MetricSnapshot> metrics = new ArrayList<>();
    Health health = directory.health();
    Runtime runtime = Runtime.getRuntime();
    metrics.add(gauge("leader", "1 if this coordinator leads.", health.leading() ? 1 : 0));
    metrics.add(gauge("has_leader", "1 if it knows a leader.", health.leader() == null ? 0 : 1));
    metrics.add(
        gauge(
            "heap_used_bytes",
            "Its heap in use.",
            (double) (runtime.totalMemory() - runtime.freeMemory())));
    try {
      Leadership leader = supervisor.leadership();
      addCluster(metrics, leader.ask(Metrics::read));
      metrics.add(
          counter(
              "leader_busy_seconds",
              "Time that the leader's loop has worked.",
              "",
              Map.of("", leader.busy().toNanos() / 1e9)));
      metrics.add(
          counter(
              "leader_link_bytes",
              "Messages between the leader and the workers.",
              "direction",
              Map.of(
                  "sent",
                  (double) leader.traffic().sentBytes(),
                  "received",
                  (double) leader.traffic().receivedBytes())));
    } catch (NotLeading e) {
      // A follower's own metrics are all that it has.
    }
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(metrics));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Route.Raw(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static Cluster read(Reports reports) {
    PoolStatus pool = reports.pool();
    Instant since = pool.now().minus(RECENT);
    Stream<JobState> ends =
        reports.log().jobs().values().stream()
            .filter(job -> job.parent() == null)
            .flatMap(job -> Stream.ofNullable(job.ending()))
            .filter(ending -> ending.at().isAfter(since))
            .map(Ending::state);
    List<JobState> states = Stream.of(JobState.values()).filter(JobState::ended).toList();
    return new Cluster(pool, reports.workers(), reports.unfinished(), count(states, ends));
  }

  private void addCluster(List<MetricSnapshot> metrics, Cluster cluster) {
    PoolStatus pool = cluster.pool();
    List<NodeStatus.State> upOrDown = List.of(NodeStatus.State.UP, NodeStatus.State.DOWN);
    List<JobState> live = Stream.of(JobState.values()).filter(state -> !state.ended()).toList();
    SlotSeconds time = pool.slotS();
    List<Instant> forecasts =
        cluster.unfinished().stream().flatMap(job -> Stream.ofNullable(job.forecast())).toList();
    Instant forecast = forecasts.stream().max(Instant::compareTo).orElse(pool.now());
    Collections.addAll(
        metrics,
        gauge(
            "coordinators",
            "Coordinators, as the leader sees them.",
            "state",
            count(upOrDown, directory.coordinators().stream().map(NodeStatus::state))),
        gauge(
            "workers",
            "Workers, with those that went in the last day.",
            "state",
            count(
                List.of(NodeStatus.State.values()),
                cluster.workers().stream().map(NodeStatus::state))),
        gauge("slots", "Slots of the workers that are up.", pool.slots()),
        gauge("tasks_running", "Tasks that hold a slot.", pool.tasksRunning()),
        gauge(
            "stored_bytes",
            "Bytes on the workers' disks.",
            (double) cluster.workers().stream().mapToLong(NodeStatus::storedBytes).sum()),
        gauge(
            "jobs",
            "Jobs that have not ended.",
            "state",
            count(live, cluster.unfinished().stream().map(JobStatus::state))),
        gauge(
            "jobs_recently_ended",
            "Jobs that ended in the last hour. It survives a change of leader.",
            "state",
            cluster.recentEnds()),
        gauge(
            "jobs_late",
            "Jobs that are past their deadline, or forecast to miss it.",
            (double) cluster.unfinished().stream().filter(JobStatus::late).count()),
        gauge(
            "workers_needed",
            "The fewest workers on which the deadlines are forecast to be met.",
            pool.needed().workers()),
        gauge(
            "jobs_beyond_help",
            "Unfinished jobs that would be late on a pool of any size.",
            pool.needed().jobsBeyondHelp()),
        gauge(
            "jobs_unforecast",
            "Unfinished jobs that have no forecast.",
            cluster.unfinished().size() - forecasts.size()),
        gauge(
            "forecast_remaining_seconds",
            "Time until the jobs that have a forecast are expected to have ended.",
            Duration.between(pool.now(), forecast).toMillis() / 1e3),
        counter(
            "slot_seconds",
            "Slot time, by what became of it.",
            "use",
            Map.of(
                "useful", time.useful(),
                "recomputed", time.recomputed(),
                "discarded", time.discarded(),
                "waiting", time.waiting(),
                "idle", time.idle())),
        counter(
            "moved_bytes",
            "Bytes of runs that have moved between workers, copies included.",
            "",
            Map.of("", (double) pool.movedBytes())),
        counter(
            "team_slot_seconds",
            "Slot time that each team has used.",
            "team",
            pool.teams().stream()
                .collect(
                    Collectors.toMap(PoolStatus.TeamShare::team, PoolStatus.TeamShare::slotS))));
  }

  private static <E extends Enum<E>> Map<String, Long> count(List<E> kinds, Stream<E> items) {
    Map<String, Long> counts = new TreeMap<>();
    kinds.forEach(kind -> counts.put(kind.name().toLowerCase(Locale.ROOT), 0L));
    items.forEach(item -> counts.merge(item.name().toLowerCase(Locale.ROOT), 1L, Long::sum));
    return counts;
  }

  private static MetricSnapshot gauge(String name, String help, double value) {
    return gauge(name, help, "", Map.of("", value));
  }

  private static MetricSnapshot gauge(
      String name, String help, String label, Map<String, ? extends Number> values) {
    var gauge = GaugeSnapshot.builder().name("daybreak_" + name).help(help);
    values.forEach(
        (kind, value) ->
            gauge.dataPoint(
                new GaugeSnapshot.GaugeDataPointSnapshot(
                    value.doubleValue(), labels(label, kind), null)));
    return gauge.build();
  }

  private static MetricSnapshot counter(
      String name, String help, String label, Map<String, Double> values) {
    var counter = CounterSnapshot.builder().name("daybreak_" + name).help(help);
    values.forEach(
        (kind, value) ->
            counter.dataPoint(
                new CounterSnapshot.CounterDataPointSnapshot(
                    Math.max(0, value), labels(label, kind), null, 0)));
    return counter.build();
  }

  private static Labels labels(String label, String value) {
    return label.isEmpty() ? Labels.EMPTY : Labels.of(label, value);
  }
}
