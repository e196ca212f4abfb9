package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.scheduler.Event;
import dev.daybreak.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the stages of a job whose plan is loaded: logs each step, and answers their failures. */
final class Execution {
  private final String id;
  private final JobRun job;
  private final JobRun.Context leader;
  private final JobCalls calls;
  private final Commit commit;
  private final Staging plan;

  /** The stages that have run again for a file that was not found, since a disk was last missed. */
  private final Set<Integer> retried = new HashSet<>();

  /** Whether the stager is at work, or its step is on the way to the log. */
  private boolean stepping;

  private BlockingCall.@Nullable PlannedStep proposedStep;
  private int waitsForWorkersDisks;

  Execution(JobRun job, JobRun.Context leader, JobCalls calls, Commit commit, Staging plan) {
    this.id = job.id();
    this.job = job;
    this.leader = leader;
    this.calls = calls;
    this.commit = commit;
    this.plan = plan;
  }

  Staging plan() {
    return plan;
  }

  /** Tells the scheduler what is new, and asks for the next step if one can be made. */
  void drive(LoggedJob logged, boolean uploadIsWitnessed) {
    if (job.failsWithResultOf((plan.parts() - 1L) * ObjectStore.MIN_PART_BYTES)) {
      return;
    }
    leader.exchanges().began(id, logged.team(), plan, leader.now().micros()).forEach(leader::drive);

    if (uploadIsWitnessed) {
      plan.aimAt(logged);
      if (plan.isSpoilt(logged.upload())) {
        commit.gone(logged.upload());
      }
    }
    Event.StagesAdded news = waitsToStart(logged) ? null : plan.news(logged.upload());
    if (news != null) {
      leader.schedule(news);
    }
    // An output that another version has finished stands, unless its upload comes to be dropped.
    boolean advances = plan.canAdvance() && !stepping && !logged.upload().publishable();
    PoolShape pool = advances ? leader.poolFor(job) : null;
    if (pool != null) {
      stepping = true;
      calls.run(
          plan.advance(
              logged.team(), pool, leader.exchanges()::open, leader.profile(job).stages()));
    }
  }

  /** A job does not begin scans that it is about to give up, or is likely to. */
  private boolean waitsToStart(LoggedJob logged) {
    if (plan.hasStarted()) {
      return false;
    }
    if (plan.isStartingOver()) {
      return true;
    }
    long micros = leader.exchanges().holdMicros(id, logged.team(), plan, leader.now().micros());
    if (micros > 0) {
      leader.later(
          micros,
          () -> {
            if (leader.exchanges().isLive(id)) {
              leader.drive(id);
            }
          });
    }
    return micros > 0;
  }

  /** Takes the stager's step, which is null if no stage can start yet. */
  void advanced(BlockingCall.@Nullable PlannedStep step) {
    proposedStep = step;
    stepping = step != null;
    if (step != null) {
      leader.propose(
          new Change.Stepped(id, job.logged().steps().size(), step.blob(), leader.now().wall()));
    } else {
      // The scheduler holds back stages that are needed later until it has heard this.
      plan.retell();
    }
  }

  void stepLogged() {
    // Invariant: the scheduler hears of a stage only from here, or from a loaded log.
    plan.add(requireNonNull(proposedStep));
    proposedStep = null;
    stepping = false;
  }

  void stageFailed(int stage, ErrorCode code, String message) {
    Upload upload = job.logged().upload();
    if (plan.wasAbandoned(stage)) {
      return;
    }
    boolean uploadsAnew =
        code == ErrorCode.UPLOAD_GONE
            || (upload.committing() && message.endsWith(JobException.NO_ROOM));
    if (plan.isShared(stage)) {
      stopSharing();
    } else if (code == ErrorCode.INPUT_CHANGED && message.endsWith(JobException.UNSEEN_HERE)) {
      Stream<String> tables =
          job.logged().submission().tables().values().stream().map(TableDefinition::path);
      List<String> places = Stream.concat(tables, plan.someInputs()).toList();
      var cause = new BlockingCall.Failed(code, message);
      calls.run(new BlockingCall.SeeDisks(id, places, plan.inputIn(message), stage, cause));
    } else if (!uploadsAnew || !plan.uploads(stage)) {
      job.failThrough(plan.outlineOf(stage), code, message);
    } else if (plan.uploadsTo(stage, upload)) {
      commit.gone(upload);
    }
  }

  /** A disk may have come back just before the look, so a file is missing only the second time. */
  void disksSeen(BlockingCall.SeeDisks see) {
    if (retried.add(see.stage())) {
      leader.schedule(new Event.StageRetried(id, see.stage()));
      plan.retell();
    } else {
      job.failThrough(plan.outlineOf(see.stage()), see.cause().code(), see.cause().message());
    }
  }

  void diskMissed() {
    retried.clear();
  }

  /** The stage runs again after a pause, as often as the leader sees what no worker does. */
  void inputSeen(BlockingCall.SeeDisks see, String url) {
    calls.heldUpBy(
        "No worker finds %s, though the leader does. Check their mounts.".formatted(url));
    retried.remove(see.stage());
    var again = new BlockingCall.SeeDisks(id, see.places(), null, see.stage(), see.cause());
    calls.runAfterFailures(again, ++waitsForWorkersDisks);
  }

  /** A shared scan reads files that the job's filters skip, so their faults are not yet its own. */
  boolean tryAlone() {
    boolean shared = plan.sharesStages();
    if (shared) {
      advanced(null);
      stopSharing();
    }
    return shared;
  }

  void stopSharing() {
    leader.exchanges().withdraw(plan);
    plan.goAlone();
  }
}
