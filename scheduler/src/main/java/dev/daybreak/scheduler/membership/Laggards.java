package dev.daybreak.scheduler.membership;

import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempts;
import java.util.List;

/**
 * Works round a live worker whose link is so slow that its pings queue behind long messages.
 *
 * <p>Invariant: slow is not dead. It keeps its session and its runs, and only gets no tasks until
 * it has caught up. A lag that half of the pool shares is the leader's own, and excuses each of
 * them.
 */
public final class Laggards {
  public static final String REASON = "its link to the leader is slow";

  private final State state;
  private final Attempts attempts;
  private long reviewedAtPing;

  public Laggards(State state, Attempts attempts) {
    this.state = state;
    this.attempts = attempts;
  }

  /** Judges the workers once for each ping, and returns those that lag. */
  public List<Worker> review() {
    if (reviewedAtPing == state.ping) {
      return List.of();
    }
    reviewedAtPing = state.ping;
    long[] lags =
        state.pool.live.stream()
            .filter(worker -> !worker.member.draining && !worker.member.quarantined)
            .mapToLong(this::lag)
            .sorted()
            .toArray();
    // With nobody to take its work over, any lag is excused.
    long commonLag = lags.length == 0 ? state.ping : lags[(lags.length - 1) / 2];
    state.pool.live.forEach(worker -> judge(worker, commonLag));
    return state.pool.live.stream().filter(worker -> worker.lagging).toList();
  }

  private void judge(Worker worker, long commonLag) {
    long lag = lag(worker);
    worker.commonLag = lag < Tuning.PINGS_IN_FLIGHT ? 0 : Math.max(worker.commonLag, commonLag);
    int allowed = worker.lagging ? Tuning.PINGS_IN_FLIGHT : Tuning.SILENT_PINGS;
    boolean lagging = lag >= allowed + 2 * worker.commonLag;
    if (lagging == worker.lagging) {
      return;
    }
    worker.lagging = lagging;
    state.pool.statusChanged(worker);
    if (lagging) {
      // Its queue cannot be asked back in time, so others may do those tasks too.
      worker.attempts.stream().filter(attempt -> !attempt.started).forEach(attempts::writeOff);
      String text = "gets no work until it has caught up: " + REASON;
      state.outbox.add(
          new Command.Notice(Command.Notice.Kind.QUARANTINED, worker.name(), text, List.of()));
    }
  }

  /** Its unanswered pings, but for the one that has only just been sent. */
  private long lag(Worker worker) {
    return Math.max(0, state.ping - 1 - worker.lastPingAnswered);
  }
}
