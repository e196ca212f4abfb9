package dev.daybreak.scheduler;

import dev.daybreak.protocol.ToWorker;

/**
 * Starts a stage's consumers before its barrier, in slots. They pull what has been sealed and wait
 * for the rest. They take at most half of a worker's slots, so that producers can always finish.
 */
final class Parking {
  private Parking() {}

  static void set(State state, StageState stage, boolean parked) {
    if (stage.parked != parked) {
      stage.parked = parked;
      for (Worker worker : stage.pulledBy) {
        worker.parkedStages += parked ? 1 : -1;
        state.pool.loadChanged(worker);
        state.outbox.send(worker, new ToWorker.Park(worker.parkedSlots()));
      }
    }
  }
}
