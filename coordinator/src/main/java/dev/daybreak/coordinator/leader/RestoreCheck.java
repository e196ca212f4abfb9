package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.coordinator.trails.Announcement;
import dev.daybreak.coordinator.trails.Trails;
import java.util.List;

/**
 * Tracks a job's look for an output that it may have published after a backup: first in its trail,
 * if it has one, and then at the output.
 *
 * <p>Invariant: until the look has shown none, the job does not pin, commit, or end in any way that
 * says that it published nothing.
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
    TRAIL_DUE,
    READING_TRAIL,
    DUE,
    UNDER_WAY,
    /** There was no table, but one may yet be rebuilt from the job's rows. */
    DUE_BEFORE_COMMIT,
    PASSED
  }

  private State state;
  private int refusals;

  private List<Announcement> forgotten = List.of();
  private boolean cleared;

  RestoreCheck(boolean mayBeRestored, boolean hasTrail) {
    State first = hasTrail ? State.TRAIL_DUE : State.DUE;
    state = mayBeRestored ? first : State.PASSED;
  }

  /** Says whether the caller is to read the trail now. */
  boolean beginTrail() {
    boolean due = state == State.TRAIL_DUE;
    state = due ? State.READING_TRAIL : state;
    return due;
  }

  void trailRead(Trails.Reading reading, LoggedJob job, JobLog log) {
    List<Announcement> unknown = Announcement.forgotten(reading.announced(), job, log);
    forgotten = unknown.stream().filter(each -> !each.isProgress()).toList();
    cleared =
        unknown.isEmpty()
            && reading.whole()
            && requireNonNull(job.submitted().trail()).vouchesFor(job.output());
    state = State.DUE;
  }

  List<Announcement> forgotten() {
    return forgotten;
  }

  /**
   * Whether the trail has shown that nothing was forgotten, so that the output need prove nothing.
   * It is still looked at, in case the trail was restored with the catalog that holds it.
   */
  boolean isCleared() {
    return cleared;
  }

  boolean holdsBack(Upload upload) {
    return switch (state) {
      case TRAIL_DUE, READING_TRAIL -> true;
      // A commit finds out for itself what became of its own upload.
      case DUE, UNDER_WAY -> !upload.publishable() || !forgotten.isEmpty();
      case DUE_BEFORE_COMMIT, PASSED -> false;
    };
  }

  /** Says whether the caller is to start the look now. */
  boolean begin(Upload upload) {
    if (state != State.DUE || !holdsBack(upload)) {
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
