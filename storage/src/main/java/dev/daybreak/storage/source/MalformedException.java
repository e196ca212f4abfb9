package dev.daybreak.storage.source;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;

/** What is wrong with some bytes. A caller that knows where they lie adds that. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public MalformedException(String problem) {
    this(ErrorCode.BAD_DATA, problem);
  }

  public MalformedException(ErrorCode code, String problem) {
    super(problem);
    this.code = code;
  }

  /** Fails unless the condition holds. */
  public static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException(problem);
    }
  }

  /** The error for the user, such as "Cannot read FILE, line 3: PROBLEM." */
  public JobException at(String place) {
    return new JobException(code, "Cannot read %s: %s.".formatted(place, getMessage()), this);
  }
}
