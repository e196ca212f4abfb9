package dev.daybreak.scheduler.membership;

import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices silent workers, and a leader that has lost touch with the pool.
 *
 * <p>Invariant: the leader's own lag is nobody's silence. Silence is counted in pings, and no ping
 * is sent until the last has been written and the links have been read since. So a leader that is
 * paused, short of a core or flooded with messages suspects nobody for that.
 */
public final class Liveness {

  private final State state;
  private long nextPing;
  private boolean awaitsPoll;
  private long nextOffer;

  /** When a split last waited for a slot. */
  private long lastWaiting;

  /** When a task last finished, or none had been waiting for a while. */
  private long lastProgress;

  private long lastFinished;
  private int largestPool;
  private @Nullable Long cutOffSincePing;

  public Liveness(State state) {
    this.state = state;
    this.nextPing = state.now;
    this.lastWaiting = state.now;
    this.lastProgress = state.now;
    this.lastFinished = state.now;
    // A new leader must have the time to find that an upload is damaged, and to replace it.
    this.nextOffer = state.now + Tuning.PATIENCE_MICROS + Tuning.RETURN_MICROS;
  }

  /** Pings the workers if it is time to, and returns those that have been silent too long. */
  public List<Worker> ping(int expectedWorkers) {
    if (state.now < nextPing || awaitsPoll) {
      return List.of();
    }
    nextPing = state.now + Tuning.PING_MICROS;
    List<Worker> silent =
        state.pool.live.stream()
            .filter(worker -> state.ping - worker.heardAtPing >= Tuning.SILENT_PINGS)
            .toList();
    int poolSize = Math.max(expectedWorkers, state.pool.live.size() - silent.size());
    ToWorker ping = new ToWorker.Ping(++state.ping, poolSize);
    state.pool.live.forEach(worker -> state.outbox.send(worker, ping));
    state.outbox.add(new Command.PollLinks());
    awaitsPoll = true;
    handOverIfCutOff(poolSize);
    handOverIfHeldUp();
    return silent;
  }

  public void linksPolled() {
    awaitsPoll = false;
  }

  /** A worker that this leader lacks may do what its own cannot. */
  private void handOverIfHeldUp() {
    if (!state.jobs.runnable.isEmpty()) {
      lastWaiting = state.now;
    } else if (state.now - lastWaiting > Tuning.STALE_MICROS) {
      lastProgress = state.now;
    }
    if (state.now < nextOffer) {
      return;
    }
    if (state.jobs.all().stream().anyMatch(job -> job.store.isHeldUp())) {
      offer("The store does not serve its workers");
    } else if ((state.now - lastProgress >= Tuning.PATIENCE_MICROS && !runsLongTask())
        || mayHang()) {
      offer("Its workers get no task done");
    }
  }

  public void taskFinished() {
    lastProgress = state.now;
    lastFinished = state.now;
  }

  /** A task on a disk that hangs looks like a long one, so this takes far longer to suspect. */
  private boolean mayHang() {
    long longAgo = state.now - Tuning.MEMORY_MICROS;
    return lastFinished <= longAgo
        && state.pool.live.stream()
            .flatMap(worker -> worker.attempts.stream())
            .anyMatch(attempt -> attempt.sinceMicros <= longAgo);
  }

  private boolean runsLongTask() {
    return state.pool.usable.stream()
        .flatMap(worker -> worker.attempts.stream())
        .anyMatch(attempt -> attempt.ranMicros(state.now) >= Tuning.STALE_MICROS);
  }

  private void offer(String reason) {
    nextOffer = state.now + Tuning.PATIENCE_MICROS;
    int linked = (int) state.pool.members().stream().filter(member -> member.connected).count();
    state.outbox.add(new Command.HandOver(reason, linked, true));
  }

  /** A drained worker is expected to leave. */
  public void left(Worker worker) {
    if (worker.member.draining) {
      largestPool--;
    }
  }

  private void handOverIfCutOff(int poolSize) {
    largestPool = Math.max(largestPool, poolSize);
    int reached = state.pool.live.size();
    if (state.jobs.all().isEmpty() || (reached > 0 && 2 * reached >= largestPool)) {
      cutOffSincePing = null;
    } else if (cutOffSincePing == null) {
      cutOffSincePing = state.ping;
    } else if (state.ping - cutOffSincePing >= Tuning.STALE_MICROS / Tuning.PING_MICROS) {
      state.outbox.add(
          new Command.HandOver(
              "It reaches %d of %d workers".formatted(reached, largestPool), reached, false));
      // They may really be gone, and then asking again would not help.
      largestPool = reached;
      cutOffSincePing = null;
    }
  }
}
