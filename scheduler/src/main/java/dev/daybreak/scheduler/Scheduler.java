package dev.daybreak.scheduler;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.blame.Blame;
import dev.daybreak.scheduler.blame.Crashes;
import dev.daybreak.scheduler.blame.GreyFailures;
import dev.daybreak.scheduler.blame.LoneLeases;
import dev.daybreak.scheduler.blame.Partitions;
import dev.daybreak.scheduler.blame.Probes;
import dev.daybreak.scheduler.blame.Quarantine;
import dev.daybreak.scheduler.blame.StoreBlame;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.Pacer;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.disks.DiskPressure;
import dev.daybreak.scheduler.disks.DiskTurns;
import dev.daybreak.scheduler.disks.MemoryWindow;
import dev.daybreak.scheduler.forecast.Forecast;
import dev.daybreak.scheduler.lineage.AbandonedRuns;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.LateParts;
import dev.daybreak.scheduler.lineage.Lineage;
import dev.daybreak.scheduler.lineage.MissingInputs;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.Runs;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.lineage.Summaries;
import dev.daybreak.scheduler.membership.Adoption;
import dev.daybreak.scheduler.membership.Draining;
import dev.daybreak.scheduler.membership.Introductions;
import dev.daybreak.scheduler.membership.Laggards;
import dev.daybreak.scheduler.membership.Liveness;
import dev.daybreak.scheduler.membership.Member;
import dev.daybreak.scheduler.membership.Newcomers;
import dev.daybreak.scheduler.membership.Sessions;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.placement.IntakeRounds;
import dev.daybreak.scheduler.placement.OwnershipChoice;
import dev.daybreak.scheduler.placement.Placement;
import dev.daybreak.scheduler.placement.Stealing;
import dev.daybreak.scheduler.placement.Stragglers;
import dev.daybreak.scheduler.placement.TaskSize;
import dev.daybreak.scheduler.replication.ReplicationPolicy;
import dev.daybreak.scheduler.replication.Replicator;
import dev.daybreak.scheduler.reporting.Accounts;
import dev.daybreak.scheduler.reporting.Views;
import dev.daybreak.scheduler.sharing.Hogging;
import dev.daybreak.scheduler.sharing.Preemption;
import dev.daybreak.scheduler.sharing.Ranking;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One leader's scheduler. It has no thread, clock or I/O, and the same events always give the same
 * commands. This class only routes events: each decision has a class of its own.
 */
public final class Scheduler {

  private final State state;
  private final Runs runs;
  private final Attempts attempts;
  private final Accounts accounts;
  private final LateParts lateParts;
  private final Summaries summaries;
  private final Adoption adoption;
  private final Liveness liveness;
  private final Laggards laggards;
  private final Introductions introductions;
  private final Newcomers newcomers;
  private final Quarantine quarantine;
  private final DiskTurns diskTurns;
  private final DiskPressure diskPressure;
  private final MemoryWindow memoryWindow;
  private final Blame blame;
  private final Crashes crashes;
  private final LoneLeases loneLeases;
  private final AbandonedRuns abandonedRuns;
  private final Probes probes;
  private final Partitions partitions;
  private final MissingInputs missingInputs;
  private final GreyFailures greyFailures;
  private final Ranking ranking;
  private final Hogging hogging;
  private final Placement placement;
  private final IntakeRounds intakeRounds;
  private final Stealing stealing;
  private final Stragglers stragglers;
  private final Replicator replicator;
  private final ReplicationPolicy replicationPolicy;

  private final Draining draining;
  private final Sessions sessions;
  private final Views views;
  private long nextTick;
  private final Pacer reviews = new Pacer();

  /**
   * @param term the leader's, which workers use to turn away those before it
   */
  public Scheduler(long term, Tuning tuning, long nowMicros) {
    state = new State(term, tuning, nowMicros);
    runs = new Runs(state);
    attempts = new Attempts(state);
    accounts = new Accounts(state);

    adoption = new Adoption(state, runs, attempts);
    liveness = new Liveness(state);
    laggards = new Laggards(state, attempts);
    introductions = new Introductions(state);
    newcomers = new Newcomers(state, introductions);
    quarantine = new Quarantine(state, attempts);
    diskTurns = new DiskTurns(state, attempts);
    diskPressure = new DiskPressure(state, runs, quarantine, diskTurns);
    probes = new Probes(state);
    memoryWindow = new MemoryWindow(state, probes);
    blame = new Blame(state, quarantine, diskPressure, new StoreBlame(state, attempts, quarantine));
    crashes = new Crashes(state, attempts, blame);
    loneLeases = new LoneLeases(state, attempts);
    lateParts = new LateParts(state);
    summaries = new Summaries(state, runs, quarantine, lateParts);
    abandonedRuns = new AbandonedRuns(state, runs, attempts);
    partitions = new Partitions(state, quarantine, abandonedRuns, probes);
    missingInputs = new MissingInputs(state, runs, attempts, partitions, abandonedRuns);
    greyFailures = new GreyFailures(state, quarantine, abandonedRuns, probes);
    ranking = new Ranking(state);
    hogging = new Hogging(state, attempts, ranking);
    placement = new Placement(state, attempts, new TaskSize(state, ranking));
    intakeRounds = new IntakeRounds(state, attempts, adoption, ranking);
    stealing = new Stealing(state, attempts, placement);
    stragglers = new Stragglers(state, attempts);
    replicator = new Replicator(state, runs);
    replicationPolicy = new ReplicationPolicy(state, ranking, runs, replicator);

    draining = new Draining(state, attempts, replicator, adoption);
    sessions =
        new Sessions(state, term, runs, attempts, accounts, crashes, adoption, replicationPolicy);
    views = new Views(state, accounts, adoption);
    nextTick = nowMicros;
  }

  /**
   * Takes in the events, then places work once. Call it at least every 100 ms, with none if need
   * be.
   *
   * @param nowMicros from a clock that never goes back
   */
  public List<Command> step(long nowMicros, List<Event> events) {
    accounts.elapse(Math.max(0, nowMicros - state.now));
    state.now = Math.max(state.now, nowMicros);
    for (int i = 0; i < events.size(); i++) {
      if (!isReplacedLink(events, i)) {
        handle(events.get(i));
      }
    }
    adoption.claimKept();
    boolean ticks = state.now >= nextTick;
    if (ticks) {
      nextTick = state.now + state.tuning.reviewMicros();
      tick();
    }
    sessions.announceLosses();
    adoption.closeIfHeard();
    Set<Job> newlyRunnable = settle();
    if (ticks) {
      draining.advance();
    }
    if (ranking.tryRank()) {
      memoryWindow.review().forEach(state.jobs::touch);
      newlyRunnable.addAll(settle());
    }
    if (!adoption.waiting()) {
      newcomers.review(ranking.backlogMicros());
    }
    intakeRounds.advance(ticks);

    placement.place(newlyRunnable);
    state.jobs.indexChanged();
    if (ticks) {
      placement.fillStalledSlots();
      state.jobs.indexChanged();
    }
    stealing.steal();
    replicator.send();
    return state.outbox.drain();
  }

  /** Whether a new leader is still waiting to hear what the workers hold. */
  public boolean adopting() {
    return adoption.waiting();
  }

  public PoolShape shape() {
    return state.pool.shape();
  }

  /** The pool that stages are to be cut for. */
  public PoolShape shapeForStages() {
    return state.pool.shapeForStages();
  }

  /** Those of the workers that may be given tasks. */
  public int usableSlots() {
    return state.pool.usable.isEmpty() ? 0 : state.pool.slots();
  }

  public PoolView pool() {
    return views.pool();
  }

  /** What the next leader's scheduler should be told. */
  public LeaderHandoff handoff() {
    return accounts.poolTime.handoff(crashes.reported(), ranking.shares.night());
  }

  public Optional<JobView> job(String id) {
    return Optional.ofNullable(state.jobs.find(id)).map(views::job);
  }

  /**
   * The workers that may keep something of the job or its shared stages, with their incarnations.
   */
  public Map<String, Long> holders(String id) {
    return state.jobs.find(id) instanceof Job job ? Views.holders(job) : Map.of();
  }

  /** A link that is found broken only because a new one has come says nothing of a crash. */
  private static boolean isReplacedLink(List<Event> events, int index) {
    return events.get(index) instanceof Event.WorkerDisconnected(String worker)
        && index + 1 < events.size()
        && events.get(index + 1).equals(new Event.WorkerConnected(worker));
  }

  private void handle(Event event) {
    switch (event) {
      case Event.Received(String name, ToLeader message) ->
          receive(state.pool.member(name), message);
      case Event.Inherited(LeaderHandoff handoff) -> {
        crashes.inherit(handoff.crashes());
        accounts.poolTime.inherit(handoff);
        Optional.ofNullable(handoff.night()).ifPresent(ranking.shares::inherit);
      }
      case Event.JobAdded added -> {
        state.jobs.add(added);
        adoption.added(added);
      }
      case Event.JobsLoading(Set<String> jobs) -> adoption.expect(jobs);
      case Event.StagesAdded added -> withJob(added.job(), job -> addStages(job, added));
      case Event.DeadlineSet(String id, Long deadline) ->
          withJob(id, job -> job.deadlineMicros = deadline);
      case Event.StageRetried(String id, int stage) ->
          withJob(id, job -> blame.forgive(job, stage));
      case Event.JobEnded(String id) -> withJob(id, this::end);
      case Event.TeamWeighted(String team, double weight) -> state.jobs.team(team).weight = weight;
      case Event.WorkerConnected(String name) -> connected(state.pool.member(name));
      case Event.WorkerDisconnected(String name) -> disconnected(state.pool.member(name));
      case Event.LinksPolled() -> liveness.linksPolled();
      case Event.Drain(String name, boolean on) -> draining.order(state.pool.member(name), on);
    }
  }

  private void withJob(String id, Consumer<Job> action) {
    Job job = state.jobs.find(id);
    if (job != null) {
      action.accept(job);
    }
  }

  private void addStages(Job job, Event.StagesAdded added) {
    for (Event.LoggedStage logged : added.stages()) {
      if (logged.shared()) {
        state.shared.borrow(job, logged).ifPresent(this::stageAdded);
      } else if (!job.stages.containsKey(logged.stage().id())) {
        stageAdded(job.addStage(logged.stage(), logged.digest()));
      }
    }
    job.want(added.wanted());
    job.laterCostMicros = added.laterCostMicros();
    if (added.outputBytes() > 0) {
      job.estimate.tailMicros = state.tuning.uploadMicros((double) added.outputBytes());
    }
    state.jobs.touchLineage(job);
    ranking.invalidate();
  }

  private void stageAdded(StageState stage) {
    stage.lastHandedMicros = state.now;
    stage.affinity.ownBy(OwnershipChoice.of(stage, state));
    crashes.stageAdded(stage);
    intakeRounds.stageAdded(stage);
  }

  private void end(Job job) {
    state.jobs.remove(job);
    for (StageState stage : job.stages.values()) {
      for (Attempt attempt : List.copyOf(stage.attempts)) {
        accounts.abandoned(attempt);
        attempts.remove(attempt);
      }
    }
    runs.forget(job);
    diskTurns.ended(job);
    for (Worker worker : job.workers) {
      worker.drop(job);
      state.outbox.send(worker, new ToWorker.DropJob(job.id));
    }
    state.shared.release(job).forEach(this::end);
  }

  private void connected(Member member) {
    if (member.live() instanceof Worker worker) {
      crashes.linkReplaced(worker);
    }
    sessions.invite(member, "connected anew");
  }

  private void disconnected(Member member) {
    Worker worker = member.live();
    if (worker != null) {
      liveness.left(worker);
      crashes.linkClosed(worker);
    }
    sessions.end(member, "disconnected");
    crashes.vanished(member);
    draining.setLeaving(member, false);
    member.connected = false;
    member.disconnectedAt = state.now;
    state.pool.forgetGoneSince(state.now - 24 * Micros.HOUR);
    ranking.invalidate();
  }

  private void receive(Member member, ToLeader message) {
    accounts.charge(member.name, message);
    Worker worker = member.live();
    if (worker != null) {
      receiveInSession(worker, message);
    } else if (message instanceof ToLeader.Crashed(String cause)) {
      crashes.reported(member, cause);
    } else if (member.connected && message instanceof ToLeader.Register register) {
      if (member.session != null && member.session.incarnation != register.incarnation()) {
        quarantine.pardon(member);
      }
      draining.setLeaving(member, false);
      Worker joined = sessions.begin(member, register);
      adoption.adopt(joined, register);
      newcomers.registered(joined, register);
      ranking.invalidate();
    }
  }

  private void receiveInSession(Worker worker, ToLeader message) {
    switch (message) {
      case ToLeader.TaskStarted(long task, long inputMicros) ->
          withAttempt(
              worker,
              task,
              attempt -> {
                attempt.stats.inputMicros = inputMicros;
                attempts.started(attempt);
              });
      case ToLeader.TaskPaused(long task, boolean paused) ->
          withAttempt(worker, task, attempt -> attempts.setPaused(attempt, paused));
      case ToLeader.TaskStalled(long task) -> withAttempt(worker, task, placement::stalled);
      case ToLeader.KeysSeen report ->
          withAttempt(worker, report.task(), attempt -> attempt.keys = report.sketch());
      case ToLeader.TaskFinished report ->
          withAttempt(worker, report.task(), attempt -> finished(attempt, report));
      case ToLeader.TaskReturned(long task, long slotMicros) ->
          withAttempt(worker, task, attempt -> leftNoRun(attempt, slotMicros));
      case ToLeader.TaskFailed report ->
          withAttempt(
              worker,
              report.task(),
              attempt -> {
                leftNoRun(attempt, report.slotMicros());
                blame.failed(attempt, report);
              });
      case ToLeader.InputsMissing report ->
          withAttempt(worker, report.task(), attempt -> missingInputs.complain(attempt, report));
      case ToLeader.Heartbeat(long ping, ToLeader.Disk disk, _, long cpuMicros, _) -> {
        accounts.heard(worker, cpuMicros);
        worker.lastPingAnswered = Math.max(worker.lastPingAnswered, ping);
        worker.heardAtPing = state.ping;
        worker.disk = disk;
      }
      case ToLeader.Owning seat -> intakeRounds.claim(worker, seat);
      case ToLeader.Folded report -> accounts.folded(worker, report);
      case ToLeader.Cores(int count) -> state.pool.setCores(worker, count);
      case ToLeader.Throttled() -> worker.member.throttledAt = state.now;
      case ToLeader.Awaiting sample -> greyFailures.peerWaits.sampled(worker, sample);
      case ToLeader.Stopped report -> greyFailures.reported(worker, report);
      case ToLeader.Probed answer -> probes.answered(answer);
      case ToLeader.Transferred report -> worker.peerSpeed.record(report);
      case ToLeader.Crossing() -> worker.heardAtPing = state.ping;
      case ToLeader.Metered measured -> {
        accounts.poolTime.metered(worker, measured);
        newcomers.metered(worker, measured);
      }
      case ToLeader.Returned(String why) -> sessions.explain(worker, why);
      case ToLeader.Crashed(String cause) -> {
        sessions.end(worker.member, "stopped");
        crashes.reported(worker.member, cause);
      }
      case ToLeader.OverMemory(long excessBytes) -> worker.excessBytes = excessBytes;
      case ToLeader.Writing(Map<String, Long> bytesByJob) ->
          worker.stats.unsealedBytes = new HashMap<>(bytesByJob);
      case ToLeader.DiskFull report -> {
        adoption.dropKept(worker);
        diskPressure.reported(worker, report);
      }
      case ToLeader.Outranked _, ToLeader.FootersRead _ -> {} // The leader's host acts on them.
      case ToLeader.Leaving() -> draining.setLeaving(worker.member, true);
      case ToLeader.RunsLost report -> runsLost(report);
      case ToLeader.Summarizing() -> summaries.advanced(worker);
      case ToLeader.Summarized answer -> summaries.answered(answer);
      case ToLeader.SummaryUnsent(long request, String cause) ->
          summaries.unsent(request).ifPresent(stage -> blame.summaryUnsent(stage, worker, cause));
      case ToLeader.RunsCopied answer ->
          replicator
              .answered(answer)
              .forEach(run -> runs.add(worker, run.stage, run.range, run.bytes));
      case ToLeader.Register register -> {
        // It answers an invitation that crossed with another, and is the newer inventory.
        // Tasks may have been sent since it was made, so their jobs must still be dropped there.
        List<Job> sent = List.copyOf(worker.jobs);
        sessions.end(worker.member, "registered anew");
        receive(worker.member, register);
        if (worker.member.live() instanceof Worker again) {
          sent.forEach(job -> job.keptOn(again));
        }
      }
    }
  }

  private void withAttempt(Worker worker, long task, Consumer<Attempt> action) {
    Attempt attempt = attempts.find(worker, task);
    if (attempt != null) {
      action.accept(attempt);
    } else {
      adoption.defer(worker, task, () -> withAttempt(worker, task, action));
    }
  }

  private void finished(Attempt attempt, ToLeader.TaskFinished report) {
    StageState stage = attempt.stage;
    greyFailures.slowTasks.finished(attempt, report, state.now);
    accounts.finished(attempt, report);
    Run run = runs.add(attempt.worker, stage, attempt.range, report.bytes());
    attempts.remove(attempt);
    stage.repeats.finished(attempt, report);
    if (attempt.isWide()) {
      runs.dropNestedIn(run);
    }
    blame.succeeded(attempt);
    liveness.taskFinished();
    attempt.worker.finishedAt = state.now;
    crashes.succeeded(attempt);
    replicationPolicy.consider(run);
    if (stage.writtenOff > 0 || stage.splits.anyAttempted(attempt.range)) {
      // It may have made another attempt useless.
      state.jobs.touchLineage(stage.job);
    }
  }

  private void leftNoRun(Attempt attempt, long slotMicros) {
    accounts.discarded(attempt, slotMicros);
    attempts.remove(attempt);
  }

  private void runsLost(ToLeader.RunsLost report) {
    Worker holder = state.pool.live(report.holder());
    if (holder == null) {
      return;
    }
    List<Run> lost =
        report.runs().stream()
            .flatMap(id -> Stream.ofNullable(runs.find(id)))
            .filter(holder.runs::contains)
            .toList();
    runs.drop(holder, lost);
    if (!lost.isEmpty()) {
      quarantine.impose(holder, "its disk lost or damaged runs");
    }
  }

  private void tick() {
    for (Worker silent : liveness.ping(adoption.expectedWorkers())) {
      sessions.invite(silent.member, "went silent");
    }
    for (Worker laggard : laggards.review()) {
      if (summaries.isOwedBy(laggard)) {
        // The request queues on its link, and others can make the runs again sooner.
        sessions.invite(laggard.member, "fell behind on a slow link");
      }
    }
    quarantine.releaseDue(worker -> partitions.keepsOut(worker) || greyFailures.keepsOut(worker));
    abandonedRuns.review();
    probes.forgetThoseGone();
    partitions.review();
    greyFailures.review();
    if (!adoption.waiting()) {
      introductions.advance();
    }
    state.fetchCost.sample(state.now);
    crashes.forgetOld();

    replicator.forgetUnanswerable();
    summaries.giveUpOverdue();
    summaries.retryDue();
    lateParts.lookAgain();
    attempts.touchBlocked();
    if (reviews.isDue(state.now)) {
      reviews.charge(state.now, attempts.all().size() * Tuning.LOOK_MICROS);
      replicationPolicy.review().forEach(state.jobs::touch);
      blame.review();
      stragglers.duplicateLate();
      stealing.moveLoneTasks();
      loneLeases.review();
      hogging.review();
      Preemption.followRanks(attempts, hogging);
      state
          .jobs
          .all()
          .forEach(
              job -> job.stages.values().forEach(stage -> Forecast.noteOverdue(stage, state.now)));
    }
  }

  /** Follows this step's changes through each job, and returns those that have new work. */
  private Set<Job> settle() {
    Set<Job> newlyRunnable = new LinkedHashSet<>();
    while (state.jobs.takeChanged() instanceof Job job) {
      if (adoption.holdsBack(job)) {
        continue;
      }
      if (job.lineageStale) {
        job.lineageStale = false;
        Lineage.replan(job, state.shared).forEach(attempts::cancel);
      }
      for (StageState stage : job.stages.values()) {
        summaries.advance(stage);
      }
      job.stages.values().forEach(missingInputs::answer);
      state.shared.settled(job);
      List<StageState> before = List.copyOf(job.runnable);
      state.jobs.index(job);
      if (!before.containsAll(job.runnable)) {
        newlyRunnable.add(job);
      }
    }
    return newlyRunnable;
  }
}
