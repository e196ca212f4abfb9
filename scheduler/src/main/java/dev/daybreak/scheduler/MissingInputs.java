package dev.daybreak.scheduler;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Answers tasks that cannot find some of their inputs. They wait with no slot and keep what they
 * have fetched.
 *
 * <p>Invariant: a run that its consumer cannot fetch is lost, whatever heartbeats say. So no
 * complaint is answered the same way twice: something is repaired, dropped or moved in between.
 */
final class MissingInputs {
  /**
   * A task's report that it lacks these ranges of a stage.
   *
   * @param version the stage's when it came
   * @param ping the last one sent when it came; an answer to a later one shows that a holder lives
   */
  record Complaint(
      Attempt attempt, List<Range> ranges, List<String> unreachable, int version, long ping) {}

  private final State state;
  private final Runs runs;
  private final Attempts attempts;
  private final Bench bench;

  MissingInputs(State state, Runs runs, Attempts attempts, Bench bench) {
    this.state = state;
    this.runs = runs;
    this.attempts = attempts;
    this.bench = bench;
  }

  void complain(Attempt attempt, ToLeader.InputsMissing report) {
    StageState stage = state.jobs.find(report.stage());
    if (stage == null || attempt.cancelled) {
      return;
    }
    stage.complaints.removeIf(old -> old.attempt == attempt);
    stage.complaints.add(
        new Complaint(attempt, report.ranges(), report.unreachable(), stage.version, state.ping));
    attempt.lacking.add(stage);
    attempts.setBlocked(attempt, true);
    state.jobs.touch(stage.job);
  }

  /** Answers the complaints about a stage, once nothing of it is known to be missing. */
  void answer(StageState stage) {
    if (stage.complaints.isEmpty() || !stage.satisfied() || stage.failed) {
      return;
    }
    Map<Worker, Set<Worker>> toAskAgain = new LinkedHashMap<>();
    for (Complaint complaint : List.copyOf(stage.complaints)) {
      if (stage.job.lineageStale) {
        break;
      }
      if (settle(stage, complaint, toAskAgain)) {
        stage.complaints.removeIf(other -> other.attempt == complaint.attempt);
      }
    }
    toAskAgain.forEach(
        (consumer, holders) ->
            state.outbox.send(
                consumer,
                new ToWorker.Holders(stage.id, holders.stream().map(h -> h.peer).toList())));
  }

  /** Returns whether the complaint is done with. */
  private boolean settle(
      StageState stage, Complaint complaint, Map<Worker, Set<Worker>> toAskAgain) {
    Attempt attempt = complaint.attempt;
    if (attempt.started || attempt.cancelled || !attempt.stage.attempts.contains(attempt)) {
      return true;
    }
    List<Run> lacked =
        complaint.ranges.stream()
            .flatMap(range -> stage.runsOverlapping(range).stream())
            .distinct()
            .toList();
    Set<Worker> holders = new LinkedHashSet<>();
    lacked.forEach(run -> holders.addAll(run.holders));
    if (complaint.version == stage.version) {
      List<Worker> accused =
          holders.stream().filter(h -> complaint.unreachable.contains(h.name())).toList();
      if (accused.stream().anyMatch(holder -> holder.lastPingAnswered <= complaint.ping)) {
        // It may just have died, which the leader is about to learn.
        return false;
      }
      if (!accused.isEmpty()) {
        accused.forEach(holder -> partWorkers(attempt, holder, lacked));
        return false;
      }
      if (attempt.askedAgainAt.getOrDefault(stage, -1) == stage.version && !lacked.isEmpty()) {
        holders.forEach(holder -> dropFrom(holder, lacked));
        return false;
      }
    }
    attempt.askedAgainAt.put(stage, stage.version);
    attempt.lacking.remove(stage);
    attempts.setBlocked(attempt, !attempt.lacking.isEmpty());
    toAskAgain.computeIfAbsent(attempt.worker, _ -> new LinkedHashSet<>()).addAll(holders);
    return true;
  }

  /**
   * Two live workers cannot reach each other, so one of them must stand aside. Moving the consumer
   * costs no finished work, and comes first unless the holder has been out of reach before.
   */
  private void partWorkers(Attempt attempt, Worker holder, List<Run> lacked) {
    Worker consumer = attempt.worker;
    if (consumer.usable()) {
      if (++holder.member.accusations > 1) {
        bench.bench(holder, "other workers cannot fetch from it");
      }
      if (!holder.usable() || holder == consumer) {
        dropFrom(holder, lacked);
        return;
      }
      bench.bench(consumer, "it cannot fetch from " + holder.name());
    }
    attempts.cancel(attempt);
  }

  private void dropFrom(Worker holder, List<Run> lacked) {
    runs.drop(holder, lacked.stream().filter(holder.runs::contains).toList());
  }
}
