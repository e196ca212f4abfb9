package dev.daybreak.scheduler.membership;

import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.Pacer;
import dev.daybreak.scheduler.core.State;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Tells the workers of an idle pool who their peers are, so that the night's first exchange finds
 * its connections open.
 *
 * <p>Invariant: the leader sends these at a rate that does not grow with the pool, and none while
 * it has a job.
 */
public final class Introductions {
  /** Workers close a connection that has been idle for twice this. */
  private static final long RENEWAL_MICROS = 5 * Micros.MINUTE;

  /** The pause that each name in a message earns: about 5 MB a second in all. */
  private static final long MICROS_PER_NAME = 10;

  private final State state;
  private final Pacer pace = new Pacer();
  private final Deque<Worker> untold = new ArrayDeque<>();
  private ToWorker peers = new ToWorker.Peers(List.of());
  private long seenVersion;
  private long dueMicros = Long.MAX_VALUE;

  public Introductions(State state) {
    this.state = state;
  }

  /** Call at each tick. */
  public void advance() {
    Pool pool = state.pool;
    if (seenVersion != pool.version) {
      // Workers come in bursts.
      seenVersion = pool.version;
      dueMicros = state.now + Tuning.HITCH_MICROS;
      untold.clear();
    }
    if (!state.jobs.all().isEmpty() || pool.usable.size() < 2) {
      return;
    }
    if (state.now >= dueMicros && untold.isEmpty()) {
      dueMicros = state.now + RENEWAL_MICROS;
      peers = new ToWorker.Peers(pool.usable.stream().map(worker -> worker.peer).toList());
      untold.addAll(pool.usable);
    }
    while (pace.isDue(state.now) && untold.poll() instanceof Worker worker) {
      pace.charge(state.now, pool.usable.size() * MICROS_PER_NAME);
      state.outbox.send(worker, peers);
    }
  }
}
