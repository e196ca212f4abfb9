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
 * its connections open. A worker that {@link Newcomers} holds back is told at once.
 *
 * <p>Invariant: the leader sends these at a rate that does not grow with the pool, and none to
 * another worker while it has a job.
 */
public final class Introductions {
  /** Workers close a connection that has been idle for twice this. */
  private static final long RENEWAL_MICROS = 5 * Micros.MINUTE;

  /** The pause that each name in a message earns: about 5 MB a second in all. */
  private static final long MICROS_PER_NAME = 10;

  private final State state;
  private final Pacer pace = new Pacer();
  private final Deque<Worker> untold = new ArrayDeque<>();
  private final Deque<Worker> newcomers = new ArrayDeque<>();
  private ToWorker peers = new ToWorker.Peers(List.of());
  private long seenVersion;
  private long dueMicros = Long.MAX_VALUE;

  public Introductions(State state) {
    this.state = state;
  }

  void introduce(Worker newcomer) {
    newcomers.add(newcomer);
  }

  /** Call at each tick. */
  public void advance() {
    Pool pool = state.pool;
    newcomers.removeIf(worker -> !worker.live || !worker.warmingUp);
    if (!newcomers.isEmpty()) {
      tell(newcomers, usablePeers());
    }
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
      peers = usablePeers();
      untold.addAll(pool.usable);
    }
    tell(untold, peers);
  }

  private ToWorker usablePeers() {
    return new ToWorker.Peers(state.pool.usable.stream().map(worker -> worker.peer).toList());
  }

  private void tell(Deque<Worker> waiting, ToWorker message) {
    while (pace.isDue(state.now) && waiting.poll() instanceof Worker worker) {
      pace.charge(state.now, state.pool.usable.size() * MICROS_PER_NAME);
      state.outbox.send(worker, message);
    }
  }
}
