package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Upload;

/**
 * Tracks a job's look for an output that it may have published after a backup.
 *
 * <p>Invariant: until the look has shown none, the job does not pin, decide to commit, or end in
 * any way that says that it published nothing.
 */
final class RestoreCheck {
  /**
   * A cancellation waits so long for the look, and the job's outcome is then unknown. It waits
   * twice as long if the job's other calls get through, since the look is then only slow.
   */
  static final long PATIENCE_MICROS = 10_000_000;

  /** These take about 20 s. */
  private static final int MAX_REFUSALS = 11;

  private enum State {
    DUE,
    UNDER_WAY,
    /** There was no table, but one may yet be rebuilt from the job's rows. */
    DUE_BEFORE_COMMIT,
    PASSED
  }

  private State state;
  private int refusals;

  RestoreCheck(boolean mayBeRestored) {
    state = mayBeRestored ? State.DUE : State.PASSED;
  }

  /** A job that is committing needs no look, since its commit finds the same out. */
  boolean holdsBack(Upload upload) {
    return (state == State.DUE || state == State.UNDER_WAY) && !upload.publishable();
  }

  /** Says whether the caller is to start the look now. */
  boolean begin(Upload upload) {
    if (state != State.DUE || upload.publishable()) {
      return false;
    }
    state = State.UNDER_WAY;
    return true;
  }

  void foundNone(boolean provisional) {
    state = provisional ? State.DUE_BEFORE_COMMIT : State.PASSED;
    refusals = 0;
  }

  void commitIsNear() {
    if (state == State.DUE_BEFORE_COMMIT) {
      state = State.DUE;
    }
  }

  /** Counts a look that the store has refused, and gives their number. */
  int refused() {
    return ++refusals;
  }

  boolean isHopeless() {
    return refusals >= MAX_REFUSALS;
  }
}
