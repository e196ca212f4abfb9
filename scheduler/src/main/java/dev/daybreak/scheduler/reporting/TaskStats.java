package dev.daybreak.scheduler.reporting;

import org.jspecify.annotations.Nullable;

/** What is shown of a task's history, should it be among the last of its stage. */
public final class TaskStats {
  public long assignedMicros;

  /** Whether it went to the worker that its splits belong on; null if they belong on none. */
  public @Nullable Boolean atOwner;

  public long inputMicros;

  /** How long it had run when the store last stalled it. */
  public long ranAtStallMicros;

  // Of its worker, by the heartbeats that came while the task was there.
  long workerCpuMicros;
  long heartbeatGapMicros;
}
