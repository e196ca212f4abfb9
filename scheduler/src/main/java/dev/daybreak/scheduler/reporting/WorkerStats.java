package dev.daybreak.scheduler.reporting;

import java.util.HashMap;
import java.util.Map;

/** What is shown of a worker's session. */
public final class WorkerStats {
  long heartbeatMicros = Long.MIN_VALUE;

  /** By job, as last reported. */
  public Map<String, Long> unsealedBytes = new HashMap<>();
}
