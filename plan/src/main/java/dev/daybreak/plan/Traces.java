package dev.daybreak.plan;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * Failures as a node's log may show them. A message can quote a team's SQL or data, so it goes only
 * into the job's status, which takes that team's token to read.
 */
public final class Traces {
  private Traces() {}

  /** The code, and the message only if it is about a machine or the store. */
  public static String forLog(ErrorCode code, String message) {
    return code.fault() == ErrorCode.Fault.ENVIRONMENT ? code + ": " + message : code.name();
  }

  /** Whether it is the machine's limit on threads that was reached, and not any on memory. */
  public static boolean isOutOfThreads(OutOfMemoryError error) {
    return String.valueOf(error.getMessage()).contains("native thread");
  }

  /** The classes and frames of a failure and its causes. */
  public static Throwable withoutMessages(Throwable failure) {
    Throwable first = frames(failure);
    Throwable last = first;
    Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Throwable cause = failure.getCause();
        cause != null && seen.add(cause);
        cause = cause.getCause()) {
      Throwable next = frames(cause);
      last.initCause(next);
      last = next;
    }
    return first;
  }

  private static Throwable frames(Throwable failure) {
    var copy = new Throwable(failure.getClass().getName());
    copy.setStackTrace(failure.getStackTrace());
    return copy;
  }
}
