package dev.daybreak.scheduler.lineage;

import dev.daybreak.plan.stage.Samples;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.protocol.ToWorker.Summarize.Share;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.blame.Quarantine;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.SummaryRound.Part;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Collects the summary of a complete stage from the holders of one exact cover of it.
 *
 * <p>Invariant: what the leader is sent does not grow with the pool. Holders share one budget of
 * samples, and where their counts would be too many, some of them merge the others' first.
 */
public final class Summaries {
  private record Request(Part part, long ping) {}

  private final State state;
  private final Runs runs;
  private final Quarantine quarantine;
  private final LateParts lateParts;
  private final Map<Long, Request> requests = new LinkedHashMap<>();

  /** The parts whose answers could not be sent, and when each is asked for again. */
  private final Map<Part, Long> retries = new LinkedHashMap<>();

  public Summaries(State state, Runs runs, Quarantine quarantine, LateParts lateParts) {
    this.runs = runs;
    this.quarantine = quarantine;
    this.lateParts = lateParts;
    this.state = state;
  }

  /** Once a stage has all its runs, asks about those that are not described, or reports it. */
  public void advance(StageState stage) {
    if (!stage.wanted || stage.reported) {
      return;
    }
    if (!stage.satisfied()) {
      if (stage.summaryRound == null && isInItsTail(stage)) {
        stage.summaryRound = new SummaryRound(stage);
        askAboutGaps(stage.summaryRound);
      }
      return;
    }
    if (lateParts.mayBeSending(stage)) {
      lateParts.await(stage);
      return;
    }
    if (stage.summaryRound == null) {
      stage.summaryRound = new SummaryRound(stage);
    }
    SummaryRound round = stage.summaryRound;
    if (round.isComplete()) {
      report(stage, round.merged());
    } else if (round.hasGaps()) {
      askAboutGaps(round);
    }
  }

  /** Whether most holders have time to describe their runs while a long stage's last tasks end. */
  private boolean isInItsTail(StageState stage) {
    return stage.splits.pendingCost() == 0
        && stage.splits.coveredCount() >= (1 - Tuning.NEGLIGIBLE) * stage.splits.count()
        && stage.stats.startedMicros instanceof Long started
        && state.now - started >= Tuning.STUCK_MICROS
        && !stage.plan.uploads();
  }

  private void askAboutGaps(SummaryRound round) {
    double weight = weightOfCover(round.stage);
    round.fillGaps(mostAnswers(round.stage)).forEach(part -> ask(part, weight));
  }

  private int mostAnswers(StageState stage) {
    return Math.ceilDiv(state.tuning.countsPerStage(), stage.plan.countsPerSummary());
  }

  private void ask(Part part, double weightOfCover) {
    StageState stage = part.round.stage;
    List<Share> shares = new ArrayList<>();
    part.shares.forEach(
        (holder, held) -> {
          double share = held.stream().mapToDouble(Summaries::weight).sum() / weightOfCover;
          int samples =
              stage.plan.hasExactSamples()
                  ? Samples.MAX_COUNT
                  : Math.clamp((long) (share * Samples.MAX_COUNT), 1, Samples.MAX_COUNT);
          shares.add(new Share(holder.peer, held.stream().map(run -> run.range).toList(), samples));
        });
    Share own = shares.removeFirst();
    long request = state.newId();
    requests.put(request, new Request(part, state.ping));
    state.outbox.send(
        part.merger(),
        new ToWorker.Summarize(request, stage.id, own.ranges(), own.samples(), shares));
  }

  /** Runs nest, so the outermost ones are an exact cover. A split with none counts as the mean. */
  private static double weightOfCover(StageState stage) {
    double weight = 0;
    int next = 0;
    for (Run run : stage.runs.values()) {
      if (run.range.start() >= next) {
        weight += weight(run);
        next = run.range.end();
      }
    }
    return weight * stage.splits.count() / stage.splits.coveredCount();
  }

  private static double weight(Run run) {
    return (double) Math.max(1, run.bytes);
  }

  public void answered(ToLeader.Summarized answer) {
    if (requests.remove(answer.request()) instanceof Request(Part part, long ping)) {
      advanced(part.merger());
      if (part.isAwaited()) {
        part.round.longestPings = Math.max(part.round.longestPings, state.ping - ping);
        part.round.answered(part, answer.summary(), answer.without());
        state.jobs.touch(part.round.stage.job);
      }
    }
  }

  private void report(StageState stage, StageSummary summary) {
    stage.summaryRound = null;
    stage.reported = true;
    stage.stats.finishedMicros = state.now;
    state.jobs.touchLineage(stage.job);
    state.shared.announce(stage, new Command.StageComplete(stage.job.id, stage.plan.id(), summary));
  }

  /**
   * Asks again after a while, since the holder may only have lacked memory for a moment. Gives the
   * stage if that has been tried enough.
   */
  public Optional<StageState> unsent(long id) {
    if (!(requests.remove(id) instanceof Request(Part part, _)) || !part.isAwaited()) {
      return Optional.empty();
    }
    // Holders that fail together are one try.
    boolean newTry = retries.keySet().stream().noneMatch(other -> other.round == part.round);
    retries.put(part, state.now + Tuning.RETRY_MICROS);
    return newTry && ++part.round.unsent >= Tuning.STRIKES
        ? Optional.of(part.round.stage)
        : Optional.empty();
  }

  public void retryDue() {
    retries.forEach(
        (part, dueMicros) -> {
          if (part.isAwaited() && dueMicros <= state.now) {
            disband(part);
          }
        });
    retries.keySet().removeIf(part -> !part.isAwaited());
  }

  private void disband(Part part) {
    part.round.disband(part);
    state.jobs.touch(part.round.stage.job);
  }

  public boolean isOwedBy(Worker holder) {
    return requests.values().stream()
        .anyMatch(request -> request.part.merger() == holder && request.part.isAwaited());
  }

  /** Slow is not dead: a holder that gets on with one request has more time for all. */
  public void advanced(Worker holder) {
    holder.summarizedAtPing = state.ping;
    holder.heardAtPing = state.ping;
  }

  /**
   * A merger may wait for seconds behind a peer's other transfers. Its holders are then asked
   * directly, if all that are owed are few enough.
   */
  private boolean isLateMerge(Request request) {
    Part part = request.part;
    return part.shares.size() > 1
        && part.isAwaited()
        && part.merger().lastPingAnswered - request.ping
            >= Tuning.PINGS_IN_FLIGHT + 2 * part.round.longestPings
        && part.round.holdersBehindMergers() <= mostAnswers(part.round.stage);
  }

  /** A worker whose disk hangs still answers pings. Runs that it cannot describe are lost. */
  public void giveUpOverdue() {
    requests.values().removeIf(request -> !request.part.isAwaited());
    for (Request request : requests.values()) {
      Part part = request.part;
      Worker holder = part.merger();
      // Only pings that it has answered count, so no time on a slow link does.
      if (isLateMerge(request)) {
        disband(part);
      }
      long micros =
          (holder.lastPingAnswered - Math.max(request.ping, holder.summarizedAtPing))
              * Tuning.PING_MICROS;
      if (micros < Tuning.RETURN_MICROS || !part.isAwaited()) {
        continue;
      }
      if (part.shares.size() > 1) {
        disband(part);
      } else {
        runs.drop(
            holder, holder.runs.stream().filter(run -> run.stage == part.round.stage).toList());
        quarantine.impose(holder, "it does not describe its runs");
      }
    }
  }
}
