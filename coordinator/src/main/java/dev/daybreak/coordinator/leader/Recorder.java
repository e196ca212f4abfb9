package dev.daybreak.coordinator.leader;

import dev.daybreak.api.PoolEvent;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Entry;
import dev.daybreak.coordinator.log.Footprint;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.scheduler.JobView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Logs the figures that people see, about once a second, so that they outlive this leader.
 *
 * <p>Invariant: what it logs in a second is bounded however many jobs and tasks there are. Beyond
 * the bound, jobs take turns, and a failover loses more of their latest figures.
 */
final class Recorder {
  static final int MAX_STAGES_AT_ONCE = 256;
  private static final int MAX_JOBS_AT_ONCE = 256;
  private static final int MAX_HOLDERS_AT_ONCE = 4096;
  private static final long EVERY_MICROS = 1_000_000;
  private static final double RAN_EVERY_S = 2;
  private static final double PROGRESS_STEP = 0.005;

  private final JobLog log;
  private final Pool pool;
  private final Map<String, JobRun> runs;
  private final Forecasts forecasts;
  private final Deque<JobRun> turns = new ArrayDeque<>();
  private long dueMicros;

  /** Whether jobs were unfinished at the last tally, which then lacks their ends. */
  private boolean busy;

  Recorder(JobLog log, Pool pool, Map<String, JobRun> runs, Forecasts forecasts, Moment now) {
    this.forecasts = forecasts;
    this.log = log;
    this.pool = pool;
    this.runs = runs;
    dueMicros = now.micros();
    pool.events().forEach(event -> tellJobs(event, true));
  }

  void happened(PoolEvent event, Moment now) {
    tellJobs(event, false);
    // It may be a crash, which the next leader must know of.
    dueMicros = now.micros();
  }

  private void tellJobs(PoolEvent event, boolean inherited) {
    for (PoolEvent.Cost cost : event.jobs()) {
      if (runs.get(cost.job()) instanceof JobRun run) {
        run.figures().noteLoss(event, cost, inherited);
      }
    }
  }

  /** The changes to log now, if any, in order. Each fits a batch. */
  List<Change> due(Moment now) {
    if (now.micros() < dueMicros || !pool.isOpen()) {
      return List.of();
    }
    dueMicros = now.micros() + EVERY_MICROS;
    List<Entry> entries = pool.news(log, now, event -> tellJobs(event, false));
    entries.addAll(changedStages(now));
    List<Change> changes = new ArrayList<>();
    // The loss of a rack makes many events, each of which names many jobs.
    List<Entry> piece = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      piece.add(entries.get(i));
      bytes += Footprint.of(piece.getLast());
      if (bytes > Outbox.BATCH_BYTES / 2 || i == entries.size() - 1) {
        changes.add(new Change.Entered(List.copyOf(piece)));
        piece.clear();
        bytes = 0;
      }
    }
    if (!entries.isEmpty() || busy || log.unfinished() > 0 || pool.hasUsedSince(log.tally())) {
      changes.add(new Change.Tallied(pool.tally()));
    }
    busy = log.unfinished() > 0;
    return changes;
  }

  private List<Entry> changedStages(Moment now) {
    if (turns.isEmpty()) {
      runs.values().stream().filter(run -> run.staging() != null).forEach(turns::add);
    }
    List<Entry> changed = new ArrayList<>();
    int holdersLogged = 0;
    for (int jobs = 0;
        jobs < MAX_JOBS_AT_ONCE && changed.size() < MAX_STAGES_AT_ONCE && !turns.isEmpty();
        jobs++) {
      JobRun run = turns.removeFirst();
      if (run.staging() != null && run.logged().ending() == null) {
        Map<Integer, Entry.Stage> logged = log.ledger().stagesOf(run.id());
        JobView view = pool.job(run.id());
        run.figures().toLog(run.staging(), view, now).stream()
            .filter(stage -> differs(stage, logged.get(stage.id())))
            .forEach(changed::add);
        Entry.Standing standing = forecasts.standingOf(run, view, now);
        if (differs(standing, log.ledger().standingOf(run.id()))) {
          changed.add(standing);
        }
        if (holdersLogged < MAX_HOLDERS_AT_ONCE) {
          Map<String, Long> holders = pool.holdersOf(run.id());
          if (!holders.equals(log.ledger().holdersOf(run.id()))) {
            changed.add(new Entry.Holders(run.id(), holders));
            holdersLogged += holders.size();
          }
        }
        if (log.settings().limitsOf(run.logged().team()).timeS() != null
            && run.secondsRun() - log.ledger().secondsRun(run.id()) >= RAN_EVERY_S) {
          changed.add(new Entry.Ran(run.id(), run.secondsRun()));
        }
      }
    }
    return changed;
  }

  private static boolean differs(Entry.Standing standing, Entry.@Nullable Standing logged) {
    boolean wasLate = logged != null && logged.lateEnd() != null;
    return (standing.lateEnd() != null) != wasLate
        || standing.slotWaitS() - (logged == null ? 0 : logged.slotWaitS()) >= RAN_EVERY_S
        || Math.abs(standing.progress() - (logged == null ? 0 : logged.progress()))
            >= PROGRESS_STEP;
  }

  /** Its times of day are left out, since they move a little with each reading of the clocks. */
  private static boolean differs(Entry.Stage stage, Entry.@Nullable Stage logged) {
    return logged == null
        ? stage.startedAt() != null
        : !stage.slotS().equals(logged.slotS())
            || !stage.account().equals(logged.account())
            || Objects.isNull(stage.finishedAt()) != Objects.isNull(logged.finishedAt());
  }
}
