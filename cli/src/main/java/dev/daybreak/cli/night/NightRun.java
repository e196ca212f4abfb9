package dev.daybreak.cli.night;

import dev.daybreak.api.Account;
import dev.daybreak.api.Floor;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.PoolStatus;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.cli.io.Progress;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.io.Words;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.sql.syntax.Language;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Submits each job of a night at its time, and follows them all to their ends. */
public final class NightRun {
  private static final int SUBMITTERS = 64;
  private static final int MAX_WATCHED = 500;
  private static final int MAX_SHOWN = 10;
  private static final Duration BETWEEN_WATCHES = Duration.ofMillis(10);

  /** Where the night reads and writes. {@code extension} gives the outputs' format. */
  public record Places(
      Path nightFile, String dataUrl, String outputUrl, String extension, boolean overwrite) {}

  private record Live(NightFile.Job job, double submittedS, JobStatus status) {}

  private final Client client;
  private final Places places;
  private final NightFile night;
  private final Map<String, TableDefinition> tables;
  private final Map<String, String> sqlByFile = new HashMap<>();

  /** The names of the jobs that have no output. */
  private final Set<String> scripts = new HashSet<>();

  /** By name, each job's id once it is acknowledged; empty if it never will be. */
  private final Map<String, CompletableFuture<Optional<String>>> ids = new HashMap<>();

  private final Progress progress = new Progress();

  // Guarded by this. A job is in neither until it has been acknowledged or refused.
  private final Map<String, Live> liveById = new LinkedHashMap<>();
  private final Map<String, NightReport.Job> endedByName = new HashMap<>();
  private boolean anyRefused;

  private long beganNanos;

  /** Reads every file now, so that a mistake in one stops the night before it begins. */
  public NightRun(Client client, Places places) {
    this.client = client;
    this.places = places;
    this.night = NightFile.read(places.nightFile());
    this.tables = night.tablesBelow(places.dataUrl());
    for (NightFile.Job job : night.jobs()) {
      var _ = Language.named(job.dialect());
      ids.put(job.name(), new CompletableFuture<>());
      String sql =
          sqlByFile.computeIfAbsent(
              job.sql(), file -> UserFiles.readText(places.nightFile().resolveSibling(file)));
      if (ScriptTexts.isScript(sql, job.dialect(), job.params())) {
        scripts.add(job.name());
      }
      var _ = TableWrite.of(outputOf(job), overwrites(job), job.write());
    }
  }

  public NightReport run() throws InterruptedException {
    PoolStatus before = client.pool();
    double firstS = night.jobs().stream().mapToDouble(NightFile.Job::submitAtS).min().orElse(0);
    try (progress;
        ScheduledExecutorService submitters =
            Executors.newScheduledThreadPool(SUBMITTERS, Thread.ofVirtual().factory())) {
      progress.event("Submitting %d jobs.".formatted(night.jobs().size()));
      beganNanos = System.nanoTime();
      Instant began = Instant.now();
      for (NightFile.Job job : night.jobs()) {
        Runnable schedule =
            () -> {
              long delayNanos = nanos(job.submitAtS() - firstS - elapsedS());
              var _ =
                  submitters.schedule(() -> submit(job, began), delayNanos, TimeUnit.NANOSECONDS);
            };
        // The cluster does the waiting, so a job needs only the ids of those that it comes after.
        var earlier = job.after().stream().map(this::idOf).toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(earlier).thenRun(schedule);
      }
      try {
        follow();
      } finally {
        submitters.shutdownNow();
      }
    }
    List<NightReport.Job> jobs =
        night.jobs().stream()
            .map(job -> Objects.requireNonNull(endedByName.get(job.name())))
            .toList();
    double makespanS = jobs.stream().mapToDouble(NightReport.Job::finishedS).max().orElse(0);
    try {
      PoolStatus after = client.pool();
      Account account = after.account().minus(before.account());
      return new NightReport(
          NightReport.VERSION,
          makespanS,
          jobs,
          slotTimeBetween(before.slotS(), after.slotS()),
          after.movedBytes() - before.movedBytes(),
          account,
          Floor.of(account, after.workers(), after.slots(), after.rates()),
          NightStages.of(jobs, client));
    } catch (UnreachableException _) {
      return new NightReport(
          NightReport.VERSION, makespanS, jobs, null, null, null, null, List.of());
    }
  }

  /** Whether the cluster refused any submission. */
  public synchronized boolean anyRefused() {
    return anyRefused;
  }

  private boolean writesTables() {
    return places.extension().equals("iceberg");
  }

  private boolean overwrites(NightFile.Job job) {
    return places.overwrite()
        && !scripts.contains(job.name())
        && (job.write() == null || job.write().mode() == null);
  }

  private String outputOf(NightFile.Job job) {
    if (scripts.contains(job.name())) {
      return Submission.NO_OUTPUT;
    }
    if (IcebergUrl.isInCatalog(places.outputUrl())) {
      if (job.name().contains(".")) {
        throw UserFiles.invalid(
            "The job's name %s has a dot, so it would name a table of another namespace."
                .formatted(job.name()));
      }
      return places.outputUrl() + "." + job.name();
    }
    String url = NightFile.below(places.outputUrl(), job.name());
    return writesTables() ? IcebergUrl.of(url) : url + "." + places.extension();
  }

  private void submit(NightFile.Job job, Instant began) {
    double submittedS = elapsedS();
    try {
      Submission submission =
          new Submission(
              Objects.requireNonNull(sqlByFile.get(job.sql())),
              tables,
              job.params(),
              outputOf(job),
              overwrites(job),
              job.team(),
              job.name(),
              null,
              job.deadlineS() == null ? null : began.plusNanos(nanos(job.deadlineS())),
              job.after().stream().distinct().map(this::acknowledgedId).toList(),
              job.write(),
              job.dialect());
      JobStatus status = client.submit(submission);
      update(new Live(job, submittedS, status));
      idOf(job.name()).complete(Optional.of(status.id()));
    } catch (RuntimeException e) {
      synchronized (this) {
        anyRefused |= e instanceof RefusedException refusal && refusal.blamesRequest();
        end(
            new NightReport.Job(
                job.name(), null, JobState.FAILED, e.getMessage(), submittedS, elapsedS()));
      }
      idOf(job.name()).complete(Optional.empty());
    }
  }

  private CompletableFuture<Optional<String>> idOf(String name) {
    return Objects.requireNonNull(ids.get(name));
  }

  private String acknowledgedId(String name) {
    return idOf(name)
        .join()
        .orElseThrow(
            () ->
                new JobException(
                    ErrorCode.UPSTREAM_FAILED,
                    "Job %s, which this one comes after, was not accepted.".formatted(name)));
  }

  private void follow() throws InterruptedException {
    while (!isOver()) {
      Map<String, Live> watched = oldestLive();
      if (!watched.isEmpty()) {
        try {
          for (JobStatus status : client.watch(List.copyOf(watched.keySet()), Progress.REFRESH)) {
            Live last = Objects.requireNonNull(watched.get(status.id()));
            update(new Live(last.job(), last.submittedS(), status));
          }
        } catch (UnreachableException e) {
          progress.event(e.getMessage() + "\nThe jobs are safe. Still waiting for them.");
        }
      }
      progress.show(picture());
      Thread.sleep(watched.isEmpty() ? BETWEEN_WATCHES.multipliedBy(2) : BETWEEN_WATCHES);
    }
  }

  private synchronized boolean isOver() {
    return endedByName.size() == night.jobs().size();
  }

  private synchronized Map<String, Live> oldestLive() {
    Map<String, Live> oldest = new LinkedHashMap<>();
    liveById.values().stream().limit(MAX_WATCHED).forEach(l -> oldest.put(l.status().id(), l));
    return oldest;
  }

  private synchronized void update(Live live) {
    JobStatus status = live.status();
    liveById.put(status.id(), live);
    if (status.state().ended()) {
      liveById.remove(status.id());
      String name = live.job().name();
      end(
          new NightReport.Job(
              name, status.id(), status.state(), status.reason(), live.submittedS(), elapsedS()));
    }
  }

  private synchronized void end(NightReport.Job job) {
    endedByName.put(job.name(), job);
    if (job.state() != JobState.SUCCEEDED || !progress.isLive()) {
      String reason = job.reason() == null ? "" : ": " + job.reason();
      progress.event(
          "%8s  %s %s%s"
              .formatted(Words.seconds(job.finishedS()), job.name(), job.state(), reason));
    }
  }

  private synchronized List<String> picture() {
    int total = night.jobs().size();
    double partDone = liveById.values().stream().mapToDouble(l -> l.status().progress()).sum();
    int tasks = liveById.values().stream().mapToInt(l -> l.status().tasksRunning()).sum();
    List<String> lines = new ArrayList<>();
    lines.add(
        "%8s  %s %d of %d jobs done, %d tasks running"
            .formatted(
                Words.seconds(elapsedS()),
                Progress.bar((endedByName.size() + partDone) / total),
                endedByName.size(),
                total,
                tasks));
    liveById.values().stream()
        .sorted(Comparator.comparing(live -> live.status().tasksRunning() == 0))
        .limit(MAX_SHOWN)
        .map(
            live ->
                "%8s  %s %s %s"
                    .formatted(
                        Words.percent(live.status().progress()),
                        Progress.bar(live.status().progress()),
                        live.job().name(),
                        Words.state(live.status())))
        .forEach(lines::add);
    return lines;
  }

  private static SlotSeconds slotTimeBetween(SlotSeconds before, SlotSeconds after) {
    return new SlotSeconds(
        rounded(after.useful() - before.useful()),
        rounded(after.recomputed() - before.recomputed()),
        rounded(after.discarded() - before.discarded()),
        rounded(after.waiting() - before.waiting()),
        rounded(after.idle() - before.idle()));
  }

  private double elapsedS() {
    return rounded((System.nanoTime() - beganNanos) / 1e9);
  }

  private static double rounded(double seconds) {
    return Math.round(seconds * 1e3) / 1e3;
  }

  private static long nanos(double seconds) {
    return (long) (seconds * 1e9);
  }
}
