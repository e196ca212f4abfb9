package dev.daybreak.scheduler.lineage;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.blame.Partitions;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Complaints.Answer;
import dev.daybreak.scheduler.lineage.Complaints.Complaint;
import dev.daybreak.scheduler.membership.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers tasks that cannot find some of their inputs. They wait with no slot and keep what they
 * have fetched.
 *
 * <p>Invariant: a run that its consumer cannot fetch is lost, whatever heartbeats say. So
 * complaints cannot go on: within seconds something is repaired, dropped or moved.
 */
public final class MissingInputs {

  /** The runs that cover what a task lacks, and their holders. */
  private record Lacked(List<Run> runs, Set<Worker> holders) {}

  private final State state;
  private final Runs runs;
  private final Attempts attempts;
  private final Partitions partitions;
  private final AbandonedRuns abandoned;

  public MissingInputs(
      State state, Runs runs, Attempts attempts, Partitions partitions, AbandonedRuns abandoned) {
    this.abandoned = abandoned;
    this.state = state;
    this.runs = runs;
    this.attempts = attempts;
    this.partitions = partitions;
  }

  public void complain(Attempt attempt, ToLeader.InputsMissing report) {
    StageState stage = state.jobs.find(report.stage());
    if (stage == null || attempt.cancelled) {
      return;
    }
    if (stage.complaints.open.isEmpty()) {
      stage.complaints.versionRead = -1;
    }
    stage.complaints.open.put(
        attempt,
        new Complaint(
            attempt,
            report.ranges(),
            report.unreachable(),
            stage.version,
            state.ping,
            attempt.worker.lastPingAnswered));
    attempt.lacking.add(stage);
    attempts.setBlocked(attempt, true);
    state.jobs.touch(stage.job);
  }

  /** Answers the complaints about a stage, once nothing of it is known to be missing. */
  public void answer(StageState stage) {
    Complaints complaints = stage.complaints;
    // One loss makes thousands of tasks complain, so complaints are not read at every step.
    if (complaints.open.isEmpty()
        || !stage.satisfied()
        || stage.failed
        || stage.job.lineageStale
        || (complaints.versionRead == stage.version
            && state.now - complaints.readAt < Tuning.TICK_MICROS / 2)) {
      return;
    }
    complaints.versionRead = stage.version;
    complaints.readAt = state.now;
    Map<List<Range>, Lacked> known = new HashMap<>();
    Map<Worker, Set<Worker>> toAskAgain = new LinkedHashMap<>();
    Set<Worker> mayLackMore = new HashSet<>();
    for (Complaint complaint : List.copyOf(complaints.open.values())) {
      Attempt attempt = complaint.attempt();
      if (attempt.started || attempt.cancelled || !attempt.stage.attempts.contains(attempt)) {
        complaints.open.remove(attempt);
      } else if (!stage.job.lineageStale
          && !awaitsSignOfLife(stage, complaint)
          && !awaitsReading(stage, attempt)) {
        Lacked lacked = known.computeIfAbsent(complaint.ranges(), ranges -> lacked(stage, ranges));
        if (!tryRemoveCause(stage, complaint, lacked)) {
          complaints.open.remove(attempt);
          if (presentAnswer(stage, attempt) == null) {
            attempt.askedAgain.put(stage, new Answer(stage.version, state.ping));
          }
          attempt.lacking.remove(stage);
          attempts.setBlocked(attempt, !attempt.lacking.isEmpty());
          toAskAgain
              .computeIfAbsent(attempt.worker, _ -> new LinkedHashSet<>())
              .addAll(lacked.holders);
          if (complaint.ranges().size() == ToLeader.InputsMissing.MOST_RANGES) {
            mayLackMore.add(attempt.worker);
          }
        }
      }
    }
    toAskAgain.forEach(
        (consumer, holders) -> {
          List<Peer> named = holders.stream().map(holder -> holder.peer).toList();
          state.outbox.send(
              consumer,
              mayLackMore.contains(consumer)
                  ? withAllRepairs(stage, consumer, named)
                  : new ToWorker.Holders(stage.id, named));
        });
  }

  /** Adds every holder that has gained a run since the consumer was last told of them all. */
  private static ToWorker.Holders withAllRepairs(
      StageState stage, Worker consumer, List<Peer> named) {
    ToWorker.Holders news = stage.news.ofAll(consumer);
    Set<Peer> all = new LinkedHashSet<>(news.holders());
    return all.addAll(named) ? new ToWorker.Holders(stage.id, List.copyOf(all)) : news;
  }

  /** A holder that did not answer may just have died, which the leader is about to learn. */
  private boolean awaitsSignOfLife(StageState stage, Complaint complaint) {
    if (complaint.version() == stage.version) {
      for (String name : complaint.unreachable().reversed()) {
        Worker holder = state.pool.live(name);
        if (holder != null && holder.lastPingAnswered <= complaint.ping()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Any news of the stage makes a task complain again, and that may cross with its answer. It says
   * nothing of the holders which that answer names, such as the heirs of a drained worker.
   */
  private static boolean awaitsReading(StageState stage, Attempt attempt) {
    return presentAnswer(stage, attempt) instanceof Answer answer
        && attempt.worker.lastPingAnswered <= answer.ping();
  }

  private static @Nullable Answer presentAnswer(StageState stage, Attempt attempt) {
    Answer answer = attempt.askedAgain.get(stage);
    return answer != null && answer.version() == stage.version ? answer : null;
  }

  private static Lacked lacked(StageState stage, List<Range> ranges) {
    List<Run> found =
        ranges.stream().flatMap(range -> stage.runsOverlapping(range).stream()).distinct().toList();
    Set<Worker> holders = new LinkedHashSet<>();
    found.forEach(run -> holders.addAll(run.holders));
    return new Lacked(found, holders);
  }

  /** Drops or moves something if asking again would not help, and returns whether it did. */
  private boolean tryRemoveCause(StageState stage, Complaint complaint, Lacked lacked) {
    if (complaint.version() != stage.version || lacked.runs.isEmpty()) {
      return false;
    }
    List<Worker> accused =
        lacked.holders.stream().filter(h -> complaint.unreachable().contains(h.name())).toList();
    if (!accused.isEmpty()) {
      return tryPart(complaint.attempt(), accused, lacked.runs);
    }
    if (presentAnswer(stage, complaint.attempt()) instanceof Answer answer
        && complaint.pingRead() > answer.ping()) {
      lacked.holders.forEach(holder -> dropFrom(holder, lacked.runs));
      return true;
    }
    return false;
  }

  /** Such a consumer cannot stand aside, since its job would only have it put back. */
  private boolean isOnlyWayToStore(Attempt attempt) {
    return attempt.worker.usable()
        && state.pool.live.size() > 1
        && state.pool.live.stream()
            .allMatch(worker -> attempt.job().store.admits(worker) == (worker == attempt.worker));
  }

  /** A holder whose disk is slow says so to its consumers, and is never accused. */
  private boolean tryPart(Attempt attempt, List<Worker> accused, List<Run> lacked) {
    Worker consumer = attempt.worker;
    if (accused.contains(consumer)) {
      dropFrom(consumer, lacked);
      return true;
    }
    List<Worker> blamed = partitions.part(consumer, accused, isOnlyWayToStore(attempt));
    for (Worker holder : blamed) {
      dropFrom(holder, lacked);
      abandoned.abandon(holder);
    }
    if (!consumer.usable()) {
      attempts.cancel(attempt);
    }
    return !consumer.usable() || !blamed.isEmpty();
  }

  private void dropFrom(Worker holder, List<Run> lacked) {
    runs.drop(holder, lacked.stream().filter(holder.runs::contains).toList());
  }
}
