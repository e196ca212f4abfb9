package dev.daybreak.engine.memory;

import java.util.function.Supplier;

/** A task's right to compute, which it can lend while it waits. */
public interface Slot {
  /** For a task that competes with no other. */
  Slot OWN =
      new Slot() {
        @Override
        public <T> T lendDuring(Supplier<T> wait) {
          return wait.get();
        }
      };

  /**
   * Runs a call that mostly waits for the store, while another task may compute. The caller must
   * hold no lock that another task could want.
   */
  <T> T lendDuring(Supplier<T> wait);
}
