package dev.daybreak.sim.faults;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Restore;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.TaskKind;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.worker.control.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The four promises and the invariants behind them, checked at each event that could break one. It
 * sees what an outsider could: the store, the clients' answers, and what runs on the workers.
 */
final class Promises {
  /** With only these faults nothing that was finished is lost, so nothing may be done twice. */
  static final Set<Fault> HARMLESS =
      Set.of(Fault.LEADER_KILLED, Fault.ALL_COORDINATORS_KILLED, Fault.CLOCK_JUMP);

  private static final Set<Fault> HIDE_A_WORKER =
      EnumSet.of(
          Fault.WORKER_KILLED,
          Fault.WORKER_WIPED,
          Fault.WORKER_POWER_LOST,
          Fault.WORKER_PAUSED,
          Fault.WORKER_DRAINED,
          Fault.WORKER_ISOLATED,
          Fault.WORKER_TERMINATED,
          Fault.ONE_WAY_CUT);

  long sharedRuns;
  long wideRuns;
  long folds;

  private final World world;
  private boolean firstWorkerHidden;
  private final Map<String, Change.Submitted> offered = new HashMap<>();
  private final Map<Integer, String> acknowledged = new TreeMap<>();
  private final Map<String, JobStatus> ended = new HashMap<>();
  private final Set<String> published = new HashSet<>();
  private final Set<String> cancelled = new HashSet<>();
  private final Map<Object, BitSet> sealed = new HashMap<>();
  private final Set<List<Object>> holdersSent = new HashSet<>();
  private final Set<StageId> sharedStages = new HashSet<>();
  private final Map<List<Integer>, String> actors = new HashMap<>();

  /** The jobs that a restore has ended. Calls that they had sent may still take effect. */
  private final Set<String> givenUp = new HashSet<>();

  /** The incarnations that restores have begun, in order. */
  final List<String> incarnations = new ArrayList<>();

  private @Nullable Violation first;

  Promises(World world) {
    this.world = world;
  }

  @FormatMethod
  void require(boolean holds, String format, Object... arguments) {
    if (!holds) {
      first = first != null ? first : new Violation(format.formatted(arguments));
      throw first;
    }
  }

  /** Calls turn whatever is thrown into a result, so a violation inside one is thrown anew. */
  void rethrow() {
    if (first != null) {
      throw first;
    }
  }

  // Promises 1 and 2: one complete output, in which every record counts once.

  void published(String url, Store.@Nullable Stored old, Store.Stored object) {
    String job = requireNonNull(object.owner());
    require(Arrays.equals(object.bytes(), world.recipe(job).answer()), "%s's output is wrong", job);
    require(published.add(job), "%s was published twice", job);
    if (world.scripts instanceof SimScripts scripts) {
      scripts.tookEffect(job);
    } else {
      acted(job, 1);
    }
    require(!ended.containsKey(job), "%s was published after it had ended", job);
    require(
        old == null || old.etag().equals(requireNonNull(offered.get(job)).replaces()),
        "%s overwrote another writer's %s",
        job,
        url);
  }

  /** However many jobs a client's request has had, each of its statements acts once. */
  void acted(String job, int statement) {
    String earlier = actors.put(List.of(Recipe.numberIn(job), statement), job);
    require(
        earlier == null, "One request acted through %s, and again through %s", earlier + "", job);
  }

  void summarized(Recipe recipe, int stage, long[] rows, StageSummary summary) {
    require(
        Arrays.equals(summary.bucketRows(), rows),
        "Stage %d of job %d has a wrong summary",
        stage,
        recipe.number());
  }

  // Promise 3: an acknowledged job survives, and ends once, for a true reason.

  void offered(Change.Submitted submitted) {
    offered.put(submitted.job(), submitted);
  }

  void acknowledged(String job) {
    String earlier = acknowledged.put(Recipe.numberIn(job), job);
    require(earlier == null || earlier.equals(job), "One key made %s and %s", earlier + "", job);
  }

  void refused(Verdict.Refused refusal) {
    if (refusal.code() == ErrorCode.KEY_IN_DOUBT && world.restores != null) {
      return;
    }
    boolean explained =
        refusal.code() == ErrorCode.OUTPUT_EXISTS
            ? world.faults.contains(Fault.KEY_TAKEN)
            : refusal.code() == ErrorCode.JOB_NOT_FOUND && !world.faults.isEmpty();
    require(explained, "A submission was refused: %s", refusal);
  }

  List<String> acknowledgedJobs() {
    return List.copyOf(acknowledged.values());
  }

  /** A leader that slept through its whole term may lack jobs, but never answers a client. */
  void tookOver(Consensus.Term term, JobLog log) {
    if (log.settings().restore() instanceof Restore restore
        && !incarnations.contains(restore.incarnation())) {
      restored(restore, log);
    }
    if (!term.isLatest()) {
      return;
    }
    Optional.ofNullable(world.restores).ifPresent(Restores::settled);
    acknowledged.values().forEach(job -> require(log.find(job) != null, "%s was lost", job));
  }

  /** Only now may acknowledged jobs be missing, and unfinished ones fail for no fault. */
  private void restored(Restore restore, JobLog log) {
    require(requireNonNull(world.restores).mayBeFound(), "A restore was needless");
    incarnations.add(restore.incarnation());
    require(log.unfinished() == 0, "A job goes on after a restore");
    acknowledged.values().removeIf(job -> log.find(job) == null);
    for (LoggedJob job : log.jobs().values()) {
      if (requireNonNull(job.ending()).code() == ErrorCode.OUTCOME_UNKNOWN) {
        givenUp.add(job.id());
      }
    }
  }

  void cancelling(String job) {
    cancelled.add(job);
  }

  void reported(JobStatus status) {
    String job = status.id();
    if (!status.state().ended()) {
      return;
    }
    if (givenUp.contains(job) && isInDoubt(status)) {
      return;
    }
    JobStatus earlier = ended.putIfAbsent(job, status);
    require(
        earlier == null || earlier.state() == status.state(),
        "%s ended in two ways, the second being %s",
        job,
        status.state());
    if (world.scripts instanceof SimScripts scripts && offered.containsKey(job)) {
      scripts.reported(status);
      if (status.state() == JobState.SUCCEEDED) {
        published.add(job);
      }
    }
    require(
        published.contains(job) == (status.state() == JobState.SUCCEEDED) || isInDoubt(status),
        "%s is %s, and the store says otherwise",
        job,
        status.state());
    require(
        status.state() != JobState.CANCELLED || cancelled.contains(SimScripts.scriptOf(job)),
        "Nobody cancelled %s",
        job);
    require(
        status.state() != JobState.FAILED || deserved(status),
        "%s was blamed for: %s",
        job,
        String.valueOf(status.reason()));
  }

  private static boolean isInDoubt(@Nullable JobStatus status) {
    return status != null && ErrorCode.OUTCOME_UNKNOWN.name().equals(status.errorCode());
  }

  private boolean deserved(JobStatus failure) {
    String script = SimScripts.scriptOf(failure.id());
    if (String.valueOf(failure.reason())
        .matches("(?s).*Its (commit|change of the catalog) was given up.*")) {
      return cancelled.contains(script);
    }
    if (world.scripts != null && script.equals(failure.id()) && failedThroughAStatement(failure)) {
      return true;
    }
    if (isInDoubt(failure)
        && world.table != null
        && world.restores != null
        && world.restores.stateWentBack) {
      return true;
    }
    Recipe.Flaw flaw = world.recipe(failure.id()).flaw();
    return switch (ErrorCode.valueOf(requireNonNull(failure.errorCode()))) {
      case UNKNOWN_NAME -> world.scripts != null && world.scripts.isWrong(script);
      case BAD_DATA -> flaw == Recipe.Flaw.BAD_DATA;
      case INTERNAL_ERROR -> flaw == Recipe.Flaw.THROWS || flaw == Recipe.Flaw.KILLS_WORKER;
      case OUTPUT_EXISTS -> wasTaken(failure.output());
      // The store can tell unless the output was taken, or something else ended or blocked the
      // upload.
      case OUTCOME_UNKNOWN ->
          published.contains(failure.id())
              ? world.store.consumed.contains(failure.output())
              : world.store.abortedByOthers.contains(failure.id()) || wasTaken(failure.output());
      case ACCESS_DENIED ->
          world.denied.contains(Recipe.numberIn(failure.id()))
              || (world.faults.contains(Fault.STALE_KEYS) && goodKeysMayBeUnknown());
      case UPSTREAM_FAILED ->
          requireNonNull(offered.get(failure.id())).submission().after().stream()
              .anyMatch(
                  upstream ->
                      !published.contains(upstream)
                          || givenUp.contains(upstream)
                          || isInDoubt(ended.get(upstream)));
      default -> false;
    };
  }

  /** That statement's own failure has been judged. */
  private boolean failedThroughAStatement(JobStatus script) {
    return ended.values().stream()
        .anyMatch(
            job ->
                job.id().startsWith(script.id() + "-")
                    && Objects.equals(job.errorCode(), script.errorCode()));
  }

  private boolean wasTaken(String output) {
    return world.store.objects.containsKey(output) || world.store.consumed.contains(output);
  }

  /** Hears of each fault, and of the worker that was drawn for it. */
  void struck(Fault fault, SimWorker worker) {
    firstWorkerHidden |=
        fault == Fault.SPLIT_HUNTED
            || (HIDE_A_WORKER.contains(fault) && worker == world.workers.getFirst());
  }

  /** The first worker's keys are always good, but a leader may never have heard from it. */
  private boolean goodKeysMayBeUnknown() {
    return firstWorkerHidden
        || world.inputTables.stream().anyMatch(table -> table.flaw() == Recipe.Flaw.KILLS_WORKER)
        || world.recipes.stream().anyMatch(recipe -> recipe.flaw() == Recipe.Flaw.KILLS_WORKER);
  }

  // Promise 4: every job ends, and leaves nothing behind.

  List<String> unfinished() {
    return acknowledged.values().stream()
        .filter(job -> !ended.containsKey(job) && !givenUp.contains(job))
        .toList();
  }

  long succeeded() {
    return published.size();
  }

  // The invariants that can be seen from outside.

  void sending(JobLog committed, String worker, ToWorker message) {
    if (message instanceof ToWorker.DefineStage define) {
      boolean shared = world.tableOf(define.program()) != null;
      if (shared) {
        sharedStages.add(define.stage());
      }
      require(
          committed.jobs().values().stream()
              .anyMatch(
                  job ->
                      (shared || job.id().equals(define.stage().job())) && !job.steps().isEmpty()),
          "%s runs before it is logged",
          define.stage());
    }
    boolean calm = world.faults.isEmpty() && world.tuning.lossesPerWorkerHour() == 0;
    if (calm && message instanceof ToWorker.Holders(StageId stage, List<Peer> holders)) {
      require(!holders.isEmpty(), "%s was sent an empty list of %s's holders", worker, stage);
      for (Peer holder : holders) {
        require(
            holdersSent.add(List.of(worker, lifeOf(stage), holder)),
            "%s was sent %s's holders again",
            worker,
            stage);
      }
    }
    require(
        !(message instanceof ToWorker.PeersLost) || !HARMLESS.containsAll(world.faults),
        "A healthy worker was suspected");
  }

  void started(SimWorker worker, Command.Start start) {
    require(
        worker.computingBeside(start.priority()) <= worker.slots,
        "%s runs more tasks than it has slots",
        worker.name);
    require(worker.running.size() <= 3 * worker.slots, "%s has paused too many tasks", worker.name);
    boolean damage = world.faults.contains(Fault.RUN_DELETED);
    for (long file : filesOf(start)) {
      require(
          damage || worker.disk.containsKey(file),
          "%s holds a slot on %s without its input",
          start.work().run(),
          worker.name);
    }
  }

  void deleting(SimWorker worker, long file) {
    for (Command.Start start : worker.running.values()) {
      require(!filesOf(start).contains(file), "%s deleted a file that a task reads", worker.name);
    }
  }

  private static List<Long> filesOf(Command.Start start) {
    return start.inputs().stream()
        .flatMap(input -> input.sources().stream())
        .map(Command.Source::file)
        .toList();
  }

  /** A shared stage goes with its last reader, so after any job's end it may begin afresh. */
  private Object lifeOf(StageId stage) {
    JobLog log = world.consensus.committed();
    return sharedStages.contains(stage)
        ? List.of(stage, log.jobs().size() - log.unfinished())
        : stage;
  }

  void sealed(Command.Work work) {
    RunId run = work.run();
    sharedRuns += sharedStages.contains(run.stage()) ? 1 : 0;
    wideRuns += work.kind() == TaskKind.WIDE ? 1 : 0;
    BitSet done = sealed.computeIfAbsent(lifeOf(run.stage()), _ -> new BitSet());
    boolean again = !done.get(run.range().start(), run.range().end()).isEmpty();
    require(!again || !HARMLESS.containsAll(world.faults), "%s was made again for no loss", run);
    done.set(run.range().start(), run.range().end());
  }
}
