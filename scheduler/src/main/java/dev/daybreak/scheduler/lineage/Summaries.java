package dev.daybreak.scheduler.lineage;

import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.blame.Quarantine;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Collects the summary of a complete stage from the holders of one exact cover of it. */
public final class Summaries {
  /** Bounds the memory of a round, whatever the number of holders. */
  private static final int MAX_UNMERGED = 16;

  /** One try at collecting. It is dropped if any holder loses a run of the stage. */
  static final class Round {
    private final StageState stage;
    private final List<StageSummary> parts = new ArrayList<>();
    private int awaited;

    private Round(StageState stage) {
      this.stage = stage;
    }

    private boolean current() {
      return stage.summaryRound == this && !stage.job.ended;
    }
  }

  private record Request(Round round, Worker holder, long ping) {}

  private final State state;
  private final Runs runs;
  private final Quarantine quarantine;
  private final LateParts lateParts;
  private final Map<Long, Request> requests = new LinkedHashMap<>();

  /** The rounds in which an answer could not be sent, and when each is begun anew. */
  private final Map<Round, Long> retries = new LinkedHashMap<>();

  public Summaries(State state, Runs runs, Quarantine quarantine, LateParts lateParts) {
    this.runs = runs;
    this.quarantine = quarantine;
    this.lateParts = lateParts;
    this.state = state;
  }

  public void askIfComplete(StageState stage) {
    if (!stage.wanted || stage.reported || stage.summaryRound != null || !stage.satisfied()) {
      return;
    }
    if (lateParts.mayBeSending(stage)) {
      lateParts.await(stage);
      return;
    }
    Round round = new Round(stage);
    stage.summaryRound = round;
    exactCover(stage)
        .forEach(
            (holder, ranges) -> {
              long request = state.newId();
              requests.put(request, new Request(round, holder, state.ping));
              round.awaited++;
              state.outbox.send(holder, new ToWorker.Summarize(request, stage.id, ranges));
            });
  }

  /** Invariant: each split counts once. Runs nest, so the outermost ones are an exact cover. */
  private static Map<Worker, List<Range>> exactCover(StageState stage) {
    Map<Worker, List<Range>> cover = new LinkedHashMap<>();
    int next = 0;
    for (Run run : stage.runs.values()) {
      if (run.range.start() == next) {
        cover.computeIfAbsent(run.holders.getFirst(), _ -> new ArrayList<>()).add(run.range);
        next = run.range.end();
      }
    }
    if (next != stage.splits.count()) {
      throw new IllegalStateException("The runs of " + stage.id + " stop at split " + next);
    }
    return cover;
  }

  public void answered(ToLeader.Summarized answer) {
    Request request = requests.remove(answer.request());
    if (request == null) {
      return;
    }
    advanced(request.holder);
    if (!request.round.current()) {
      return;
    }
    Round round = request.round;
    round.parts.add(answer.summary());
    if (--round.awaited > 0 && round.parts.size() < MAX_UNMERGED) {
      return;
    }
    StageSummary merged = StageSummary.merge(round.parts);
    round.parts.clear();
    if (round.awaited > 0) {
      round.parts.add(merged);
      return;
    }
    StageState stage = round.stage;
    stage.summaryRound = null;
    if (stage.wanted) {
      stage.reported = true;
      stage.stats.finishedMicros = state.now;
      state.jobs.touchLineage(stage.job);
      state.shared.announce(
          stage, new Command.StageComplete(stage.job.id, stage.plan.id(), merged));
    }
  }

  /**
   * Asks again after a while, since the holder may only have lacked memory for a moment. Gives the
   * stage if that has been tried enough.
   */
  public Optional<StageState> unsent(long id) {
    Request request = requests.remove(id);
    return request != null
            && request.round.current()
            && retries.putIfAbsent(request.round, state.now + Tuning.RETRY_MICROS) == null
            && ++request.round.stage.summariesUnsent >= Tuning.STRIKES
        ? Optional.of(request.round.stage)
        : Optional.empty();
  }

  public void retryDue() {
    retries.forEach(
        (round, dueMicros) -> {
          if (round.current() && dueMicros <= state.now) {
            round.stage.summaryRound = null;
            state.jobs.touch(round.stage.job);
          }
        });
    retries.keySet().removeIf(round -> !round.current());
  }

  public boolean isOwedBy(Worker holder) {
    return requests.values().stream().anyMatch(request -> request.holder == holder);
  }

  /** Slow is not dead: a holder that gets on with one request has more time for all. */
  public void advanced(Worker holder) {
    holder.summarizedAtPing = state.ping;
  }

  /** A worker whose disk hangs still answers pings. Runs that it cannot describe are lost. */
  public void giveUpOverdue() {
    requests.values().removeIf(request -> !request.round.current());
    for (Request request : requests.values()) {
      // Counted in pings, like all silence.
      if (state.ping - Math.max(request.ping, request.holder.summarizedAtPing)
          >= Tuning.RETURN_MICROS / Tuning.PING_MICROS
              + request.holder.member.summaryPings
              - Tuning.SILENT_PINGS) {
        Worker holder = request.holder;
        runs.drop(
            holder, holder.runs.stream().filter(run -> run.stage == request.round.stage).toList());
        quarantine.impose(holder, "it does not describe its runs");
      }
    }
  }
}
