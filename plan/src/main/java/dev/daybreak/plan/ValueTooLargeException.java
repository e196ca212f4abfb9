package dev.daybreak.plan;

/**
 * A value passes a limit that is the same on every worker, whatever else that holds. So a subquery
 * can keep this as a row's fault, unlike a lack of memory, which its value might meet and the
 * search for its faults might not.
 */
public final class ValueTooLargeException extends JobException {
  private static final long serialVersionUID = 1;

  /** The most text that any worker makes for a row. One with a small heap makes less. */
  public static final int MAX_TEXT_BYTES = 64 << 20;

  public ValueTooLargeException(String message) {
    super(ErrorCode.LIMIT_EXCEEDED, message);
  }

  /** For a value of so many bytes, which passes this worker's limit. */
  public static JobException ofSize(double bytes, String message) {
    return bytes > MAX_TEXT_BYTES
        ? new ValueTooLargeException(message)
        : new JobException(ErrorCode.LIMIT_EXCEEDED, message);
  }
}
