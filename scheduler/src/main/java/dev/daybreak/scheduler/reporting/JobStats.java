package dev.daybreak.scheduler.reporting;

import dev.daybreak.scheduler.SlotTime;
import org.jspecify.annotations.Nullable;

/** What is shown of a job's history. */
public final class JobStats {
  public SlotTime slotTime = SlotTime.NONE;
  public long writtenBytes;
  long slotWaitMicros;
  boolean waitedForSlots;
  public @Nullable Long startedMicros;
}
