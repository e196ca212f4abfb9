package dev.daybreak.engine.memory;

import java.util.function.BooleanSupplier;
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

        @Override
        public boolean isWanted() {
          return false;
        }

        @Override
        public void giveWay(BooleanSupplier mayWait) {}
      };

  /**
   * Runs a call that mostly waits for the store, while another task may compute. The caller must
   * hold no lock that another task could want.
   */
  <T> T lendDuring(Supplier<T> wait);

  /** Whether the calling thread holds the slot, and more urgent work waits for one. */
  boolean isWanted();

  /**
   * Lets more urgent work have the slot, and returns when it is this task's again. The caller must
   * hold no lock that another task could want.
   *
   * @param mayWait is asked now and then; once it says no, the task is next in line
   */
  void giveWay(BooleanSupplier mayWait);

  /** Says that a wait for the store, during which the slot is lent, has been long and goes on. */
  default void stalled() {}

  /** Whether whoever gave the task out is known to count on it still. Any thread may ask. */
  default boolean isCountedOn() {
    return true;
  }
}
