package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.PoolView;
import dev.daybreak.scheduler.Scheduler;
import dev.daybreak.sim.Timeline;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hosts the real scheduler, and stands in for the job log and the stager with fixed delays. */
final class ModelLeader {
  private static final long TICK = 100 * MILLI;
  private static final long ELECTION = SECOND;

  /** A real leader's events pile up while it steps, which takes longer in a larger pool. */
  private static final long BATCHING_PER_WORKER = 10;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ModelPool pool;
  private final Timeline time;
  private final Tally tally;
  private final Hardware.Leader delays;
  private final ModelLinks links;

  /** The log's live jobs. */
  private final Map<String, ModelJob> logged = new LinkedHashMap<>();

  private List<Event> events = new ArrayList<>();
  private @Nullable Scheduler scheduler;
  private @Nullable Long diedAt;
  private long term;
  private boolean stepDue;

  ModelLeader(ModelPool pool) {
    this.pool = pool;
    time = pool.time;
    tally = pool.tally;
    delays = pool.scenario.hardware().leader();
    links = new ModelLinks(time, delays);
  }

  void start() {
    elect();
    time.every(
        pool.scenario.tuning().reviewMicros(),
        () -> {
          step();
          return true;
        });
    time.every(
        Math.max(TICK, (long) pool.scenario.packedMicros() / 200),
        () -> {
          Long forecast = scheduler == null ? null : scheduler.pool().forecastMicros();
          if (forecast != null) {
            tally.forecasts.put(time.now(), forecast);
          }
          return true;
        });
  }

  private void elect() {
    scheduler = new Scheduler(++term, pool.scenario.tuning(), time.now());
    pool.scenario.weights().forEach((team, weight) -> hear(new Event.TeamWeighted(team, weight)));
    logged.values().forEach(job -> introduce(job, true));
    pool.workers().forEach(worker -> hear(new Event.WorkerConnected(worker.peer.name())));
  }

  void die() {
    closeAccounts();
    scheduler = null;
    events.clear();
    diedAt = time.now();
    time.after(ELECTION, this::elect);
  }

  void closeAccounts() {
    if (scheduler != null) {
      PoolView view = scheduler.pool();
      tally.slotTime = tally.slotTime.plus(view.slotTime());
      tally.starvedMicros += view.starvedMicros();
    }
  }

  void submit(JobSpec spec) {
    time.after(
        delays.admitMicros(),
        () -> {
          var job = new ModelJob(spec, pool);
          logged.put(spec.id(), job);
          introduce(job, false);
        });
  }

  private void introduce(ModelJob job, boolean inherited) {
    JobSpec spec = job.spec;
    hear(new Event.JobAdded(spec.id(), spec.team(), spec.deadlineMicros(), inherited));
    hear(job.plan(true));
  }

  private void advance(ModelJob job, int completeStage) {
    if (!job.complete(completeStage)) {
      return;
    }
    if (job.isComplete()) {
      time.after(delays.commitMicros(), () -> end(job.spec.id()));
    } else {
      hear(job.plan(false));
    }
  }

  private void end(String job) {
    logged.remove(job);
    tally.finishedMicros.put(job, time.now());
    hear(new Event.JobEnded(job));
  }

  void receive(String worker, ToLeader message, long summaryBytes) {
    tally.summaryBytes += summaryBytes;
    links.read(message, summaryBytes, inThisTerm(() -> hear(new Event.Received(worker, message))));
  }

  private Runnable inThisTerm(Runnable action) {
    long began = term;
    return () -> {
      if (term == began) {
        action.run();
      }
    };
  }

  void hear(Event event) {
    if (scheduler != null) {
      events.add(event);
      if (!stepDue) {
        stepDue = true;
        // A scenario of long tasks that reviews seldom also lets events wait, to take fewer steps.
        long lazyMicros = (pool.scenario.tuning().reviewMicros() - TICK) / 10;
        time.after(
            ModelPool.LATENCY + pool.scenario.workers() * BATCHING_PER_WORKER + lazyMicros,
            this::step);
      }
    }
  }

  private void step() {
    stepDue = false;
    if (scheduler == null) {
      return;
    }
    List<Event> batch = events;
    events = new ArrayList<>();
    long began = THREADS.getCurrentThreadCpuTime();
    List<Command> commands = scheduler.step(time.now(), batch);
    long nanos = THREADS.getCurrentThreadCpuTime() - began;
    tally.schedulerNanos += nanos;
    tally.longestStepNanos = Math.max(tally.longestStepNanos, nanos);
    List<Command.Send> sends = new ArrayList<>();
    boolean polls = false;
    for (Command command : commands) {
      switch (command) {
        case Command.Send send -> sends.add(send);
        case Command.PollLinks() -> polls = true;
        case Command.StageComplete(String id, int stage, _) -> {
          if (logged.get(id) instanceof ModelJob job) {
            time.after(delays.stepMicros(), () -> advance(job, stage));
          }
        }
        case Command.Notice notice -> note(notice);
        case Command.StageFailed failed -> {
          tally.failures.put(failed.job(), failed.code() + ": " + failed.message());
          end(failed.job());
        }
        case Command.HandOver _, Command.StopSharing _ -> {}
      }
    }
    if (!sends.isEmpty()) {
      links.write(sends, () -> time.after(ModelPool.LATENCY, () -> sends.forEach(this::deliver)));
    }
    if (polls) {
      links.poll(inThisTerm(() -> events.add(new Event.LinksPolled())));
    }
  }

  private void note(Command.Notice notice) {
    if (notice.kind() == Command.Notice.Kind.LOST) {
      tally.jobsTouched.add(notice.jobs().size());
    }
    if (notice.kind() != Command.Notice.Kind.JOINED) {
      tally.notices.add(new Tally.Noticed(time.now(), pool.worker(notice.worker()).place, notice));
    }
  }

  private void deliver(Command.Send send) {
    ModelWorker worker = pool.worker(send.worker());
    tally.messages += send.messages().size();
    for (ToWorker message : send.messages()) {
      if (diedAt != null && scheduler != null && message instanceof ToWorker.RunTask) {
        tally.failoverMicros.add(time.now() - diedAt);
        diedAt = null;
      }
      if (message instanceof ToWorker.Holders told) {
        tally.holdersNamed += told.holders().size();
      }
      if (worker.alive) {
        worker.receive(message);
      }
    }
  }
}
