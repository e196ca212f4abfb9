package dev.daybreak.cli.night;

import static java.util.Objects.requireNonNullElse;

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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Submits each job of a night at its time, and follows them all to their ends. */
public final class NightRun {
  private static final int SUBMITTERS = 64;
  private static final double RETRY_DELAY_S = 5;
  private static final int MAX_WATCHED = 500;
  private static final int MAX_SHOWN = 10;
  private static final Duration BETWEEN_WATCHES = Duration.ofMillis(10);

  /** Where the night reads and writes. {@code extension} gives the outputs' format. */
  public record Places(
      Path nightFile, String dataUrl, String outputUrl, String extension, boolean overwrite) {}

  private record Live(NightFile.Job job, JobStatus status, CompletableFuture<JobStatus> end) {}

  /**
   * What the jobs that come after one need to know of it.
   *
   * @param first the id of its first attempt that this run follows; empty if it never has one
   * @param succeeded the id of the attempt that has; empty once none will
   */
  private record Upstream(
      CompletableFuture<Optional<String>> first, CompletableFuture<Optional<String>> succeeded) {}

  private final Client client;
  private final Places places;
  private final NightFile night;
  private final Map<String, TableDefinition> tables;
  private final Map<String, String> sqlByFile = new HashMap<>();

  /** The names of the jobs that have no output. */
  private final Set<String> scripts = new HashSet<>();

  private final @Nullable String key;
  private final Map<String, String> parameters;
  private final Map<String, Upstream> byName = new HashMap<>();
  private final Semaphore submitters = new Semaphore(SUBMITTERS, true);
  private final Progress progress = new Progress();

  // Guarded by this. A job is in neither before an attempt, or between two.
  private final Map<String, Live> liveById = new LinkedHashMap<>();
  private final Map<String, NightReport.Job> endedByName = new HashMap<>();
  private boolean anyRefused;

  private long beganNanos;

  /**
   * Reads every file now, so that a mistake in one stops the night before it begins.
   *
   * @param key that of any earlier runs which this one resumes
   * @param parameters for every job
   */
  public NightRun(
      Client client, Places places, @Nullable String key, Map<String, String> parameters) {
    this.key = key;
    this.parameters = parameters;
    this.client = client;
    this.places = places;
    this.night = NightFile.read(places.nightFile());
    this.tables = night.tablesBelow(places.dataUrl());
    for (NightFile.Job job : night.jobs()) {
      var _ = Language.named(job.dialect());
      byName.put(job.name(), new Upstream(new CompletableFuture<>(), new CompletableFuture<>()));
      String sql =
          sqlByFile.computeIfAbsent(
              job.sql(), file -> UserFiles.readText(places.nightFile().resolveSibling(file)));
      if (ScriptTexts.isScript(sql, job.dialect(), parametersOf(job))) {
        scripts.add(job.name());
      }
      var _ = TableWrite.of(outputOf(job), overwrites(job), job.write());
    }
  }

  public NightReport run() throws InterruptedException {
    PoolStatus before = client.pool();
    double firstS = night.jobs().stream().mapToDouble(NightFile.Job::submitAtS).min().orElse(0);
    try (progress;
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      progress.event("Submitting %d jobs.".formatted(night.jobs().size()));
      beganNanos = System.nanoTime();
      Instant began = Instant.now();
      for (NightFile.Job job : night.jobs()) {
        threads.execute(() -> see(job, job.submitAtS() - firstS, began));
      }
      try {
        follow();
      } finally {
        threads.shutdownNow();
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

  private Map<String, String> parametersOf(NightFile.Job job) {
    Map<String, String> all = new LinkedHashMap<>(job.params());
    all.putAll(parameters);
    return all;
  }

  /** Sees one job through its attempts, on a thread of its own. */
  private void see(NightFile.Job job, double dueS, Instant began) {
    double submittedS = elapsedS();
    Optional<String> succeeded = Optional.empty();
    try {
      var attempts = new Attempts(client, key, job);
      if (!inTurn(attempts::findEarlier)) {
        Thread.sleep(Duration.ofNanos(nanos(Math.max(0, dueS - elapsedS()))));
      }
      // The cluster does the waiting, so a job needs only the ids of those that it comes after.
      List<String> after = idsBefore(job, Upstream::first);
      submittedS = elapsedS();
      JobStatus last = lastAttempt(job, attempts, after, began);
      succeeded = Optional.of(last.id()).filter(_ -> last.state() == JobState.SUCCEEDED);
      end(
          new NightReport.Job(
              job.name(), last.id(), last.state(), last.reason(), submittedS, elapsedS()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | RuntimeException e) {
      synchronized (this) {
        anyRefused |=
            (e instanceof RefusedException refusal && refusal.blamesRequest())
                || (e instanceof JobException own && own.code() == ErrorCode.INVALID_ARGUMENT);
        end(
            new NightReport.Job(
                job.name(), null, JobState.FAILED, e.getMessage(), submittedS, elapsedS()));
      }
    } finally {
      upstream(job.name()).first().complete(Optional.empty());
      upstream(job.name()).succeeded().complete(succeeded);
    }
  }

  private JobStatus lastAttempt(
      NightFile.Job job, Attempts attempts, List<String> firstAfter, Instant began)
      throws InterruptedException, ExecutionException {
    List<String> after = firstAfter;
    for (int retries = job.retries(); ; ) {
      String trouble;
      try {
        Submission submission = submissionOf(job, after, began);
        JobStatus ended = endOf(job, inTurn(() -> attempts.next(submission)));
        attempts.ended(ended);
        if (ErrorCode.UPSTREAM_FAILED.name().equals(ended.errorCode())) {
          // That is no failure of its own, and the jobs before it may yet succeed.
          if (!allSucceedBefore(job)) {
            return ended;
          }
          after = idsBefore(job, Upstream::succeeded);
          continue;
        }
        if (retries == 0 || ended.state() != JobState.FAILED || !Attempts.mayBeRepeated(ended)) {
          return ended;
        }
        trouble = ended.reason();
      } catch (RefusedException e) {
        if (retries == 0 || e.code().equals(ErrorCode.KEY_IN_DOUBT.name())) {
          throw e;
        }
        trouble = e.getMessage();
      }
      retries--;
      progress.event(
          "%8s  %s is tried again: %s".formatted(Words.seconds(elapsedS()), job.name(), trouble));
      Thread.sleep(Duration.ofNanos(nanos(requireNonNullElse(job.retryDelayS(), RETRY_DELAY_S))));
    }
  }

  private Submission submissionOf(NightFile.Job job, List<String> after, Instant began) {
    return new Submission(
        Objects.requireNonNull(sqlByFile.get(job.sql())),
        tables,
        parametersOf(job),
        outputOf(job),
        overwrites(job),
        job.team(),
        job.name(),
        null,
        job.deadlineS() == null ? null : began.plusNanos(nanos(job.deadlineS())),
        after,
        job.write(),
        job.dialect());
  }

  private <T> T inTurn(Supplier<T> request) throws InterruptedException {
    submitters.acquire();
    try {
      return request.get();
    } finally {
      submitters.release();
    }
  }

  private JobStatus endOf(NightFile.Job job, JobStatus attempt)
      throws InterruptedException, ExecutionException {
    var live = new Live(job, attempt, new CompletableFuture<>());
    update(live);
    upstream(job.name()).first().complete(Optional.of(attempt.id()));
    return live.end().get();
  }

  private Upstream upstream(String name) {
    return Objects.requireNonNull(byName.get(name));
  }

  private List<String> idsBefore(
      NightFile.Job job, Function<Upstream, CompletableFuture<Optional<String>>> which)
      throws InterruptedException, ExecutionException {
    List<String> ids = new ArrayList<>();
    for (String name : job.after().stream().distinct().toList()) {
      ids.add(
          which
              .apply(upstream(name))
              .get()
              .orElseThrow(
                  () ->
                      new JobException(
                          ErrorCode.UPSTREAM_FAILED,
                          "Job %s, which this one comes after, was not accepted."
                              .formatted(name))));
    }
    return ids;
  }

  /** It waits for them all, unless one fails for good. */
  private boolean allSucceedBefore(NightFile.Job job)
      throws InterruptedException, ExecutionException {
    var verdict = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] ends =
        job.after().stream()
            .map(
                name ->
                    upstream(name)
                        .succeeded()
                        .thenApply(id -> id.isPresent() || verdict.complete(false)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(ends).thenRun(() -> verdict.complete(true));
    return verdict.get();
  }

  private void follow() throws InterruptedException {
    while (!isOver()) {
      Map<String, Live> watched = oldestLive();
      if (!watched.isEmpty()) {
        try {
          for (JobStatus status : client.watch(List.copyOf(watched.keySet()), Progress.REFRESH)) {
            Live last = Objects.requireNonNull(watched.get(status.id()));
            update(new Live(last.job(), status, last.end()));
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
      live.end().complete(status);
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
