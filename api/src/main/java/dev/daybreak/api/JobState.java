package dev.daybreak.api;

import java.util.Locale;

/** Where a job is in its life. */
public enum JobState {
  /** No stage is planned yet: it waits for other jobs, for its turn, or for workers. */
  WAITING,
  RUNNING,
  /**
   * The decision to publish is logged, so it is too late to cancel, unless the store keeps it
   * waiting.
   */
  COMMITTING,
  SUCCEEDED,
  FAILED,
  CANCELLED;

  public boolean ended() {
    return this == SUCCEEDED || this == FAILED || this == CANCELLED;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
