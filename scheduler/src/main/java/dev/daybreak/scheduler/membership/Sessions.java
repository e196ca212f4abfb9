package dev.daybreak.scheduler.membership;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.blame.Crashes;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.Pacer;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.Runs;
import dev.daybreak.scheduler.lineage.SharedStages;
import dev.daybreak.scheduler.replication.ReplicationPolicy;
import dev.daybreak.scheduler.reporting.Accounts;
import dev.daybreak.scheduler.reporting.LossCosts;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Starts and ends workers' sessions.
 *
 * <p>Invariant: suspicion is harmless. A silent worker is forgotten exactly as a dead one is, and
 * asked to register again; if it does, its runs and tasks count once more.
 */
public final class Sessions {
  private final State state;
  private final long term;
  private final Runs runs;
  private final Attempts attempts;
  private final Accounts accounts;
  private final Crashes crashes;
  private final Adoption adoption;
  private final ReplicationPolicy replicationPolicy;
  private final Set<String> newlyLost = new LinkedHashSet<>();
  private final Pacer announcements = new Pacer();

  public Sessions(
      State state,
      long term,
      Runs runs,
      Attempts attempts,
      Accounts accounts,
      Crashes crashes,
      Adoption adoption,
      ReplicationPolicy replicationPolicy) {
    this.state = state;
    this.term = term;
    this.runs = runs;
    this.attempts = attempts;
    this.accounts = accounts;
    this.crashes = crashes;
    this.adoption = adoption;
    this.replicationPolicy = replicationPolicy;
  }

  /** Asks the worker to register, ending the session that it has. */
  public void invite(Member member, String whyEnded) {
    end(member, whyEnded);
    member.connected = true;
    state.outbox.send(member.name, new ToWorker.Lead(term));
  }

  public Worker begin(Member member, ToLeader.Register register) {
    Worker worker = new Worker(member, register);
    worker.lastPingAnswered = state.ping;
    worker.heardAtPing = state.ping;
    if (member.session instanceof Worker last && last.incarnation == worker.incarnation) {
      replicationPolicy.returned(last);
    }
    member.session = worker;
    newlyLost.remove(member.name);
    state.pool.statusChanged(worker);
    crashes.registered(worker);
    int held = register.runs().stream().mapToInt(stage -> stage.runs().size()).sum();
    String text = "joined with %d runs and %d tasks".formatted(held, register.tasks().size());
    state.outbox.add(new Command.Notice(Command.Notice.Kind.JOINED, member.name, text, List.of()));
    return worker;
  }

  /** Records what a worker that was given up says of that. */
  public void explain(Worker worker, String why) {
    state.outbox.add(
        new Command.Notice(
            Command.Notice.Kind.RETURNED, worker.name(), "is back. " + why, List.of()));
  }

  public void end(Member member, String why) {
    state.outbox.forget(member.name);
    Worker worker = member.live();
    if (worker == null) {
      return;
    }

    crashes.sessionEnded(worker);
    accounts.poolTime.sessionEnded(worker);
    worker.live = false;
    member.lostAt = state.now;
    state.pool.statusChanged(worker);
    newlyLost.add(member.name);
    replicationPolicy.sessionEnded(worker);
    LossCosts touched = new LossCosts();
    List<String> undecided = adoption.undecidedOn(worker);
    undecided.stream().filter(job -> !SharedStages.isOwner(job)).forEach(touched::name);
    int tasks = worker.attempts.size();
    for (Attempt attempt : List.copyOf(worker.attempts)) {
      touched.add(attempt.job(), 1, attempt.heldMicros(state.now));
      accounts.abandoned(attempt);
      attempts.remove(attempt);
    }
    long lostMicros = loseRuns(worker, touched);
    for (Job job : List.copyOf(worker.jobs)) {
      job.forget(worker);
      worker.drop(job);
    }
    if (member.draining && undecided.isEmpty() && touched.byJob().isEmpty()) {
      state.outbox.add(
          new Command.Notice(
              Command.Notice.Kind.STOPPED, member.name, "stopped after a drain", List.of()));
      return;
    }
    String text =
        "%s, with %d tasks and %.1f slot-seconds of needed runs"
            .formatted(why, tasks, (double) lostMicros / Micros.SECOND);
    state.outbox.add(
        new Command.Notice(Command.Notice.Kind.LOST, member.name, text, touched.byJob()));
  }

  private long loseRuns(Worker worker, LossCosts touched) {
    double micros = 0;
    for (Run run : new ArrayList<>(worker.runs)) {
      if (run.needed() && run.holders.size() == 1) {
        double again = run.stage.micros(run.stage.splits.cost(run.range));
        touched.add(run.stage.job, 0, (long) again);
        micros += again;
      }
      runs.lose(worker, run);
      replicationPolicy.consider(run);
    }
    return (long) micros;
  }

  /** Tells the workers whom not to wait for. Many losses at once make few messages. */
  public void announceLosses() {
    if (!newlyLost.isEmpty() && announcements.isDue(state.now)) {
      announcements.charge(state.now, state.pool.live.size() * Tuning.LOOK_MICROS);
      ToWorker news = new ToWorker.PeersLost(List.copyOf(newlyLost));
      newlyLost.clear();
      state.pool.live.forEach(worker -> state.outbox.send(worker, news));
    }
  }
}
