package dev.daybreak.task.run;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import org.jspecify.annotations.Nullable;

/** A run is missing, short, unreadable or fails a checksum. It counts as lost. */
public final class CorruptRunException extends JobException {
  private static final long serialVersionUID = 1;

  public CorruptRunException(Object run, String problem, @Nullable Throwable cause) {
    super(ErrorCode.CORRUPT_RUN, "The run %s cannot be used: %s.".formatted(run, problem), cause);
  }
}
