package dev.daybreak.plan;

import org.jspecify.annotations.Nullable;

/** A failure whose message names the cause, for people to read. */
public class JobException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Ends the message of an {@code INPUT_CHANGED} that another node might not report. */
  public static final String UNSEEN_HERE = "If it is there, check the worker's mounts.";

  /** Is in the message of an {@code ACCESS_DENIED} that a node with other keys would not get. */
  public static final String BAD_KEYS = "It does not accept this node's keys.";

  /** Begins the message of a call that reached the store, and that it was too busy for. */
  public static final String THROTTLED = "The store keeps answering";

  /** Ends the message of a write that a local folder had no room for. */
  public static final String NO_ROOM = "Make room on its file system.";

  private final ErrorCode code;

  public JobException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public JobException(ErrorCode code, String message, @Nullable Throwable cause) {
    // A job may pass over millions of bad values, and a trace would be most of their cost.
    super(message, cause, true, code != ErrorCode.BAD_CAST && code != ErrorCode.INVALID_ARGUMENT);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }

  /** The code that a leader gives it. Keys that the store does not know are no request's fault. */
  public ErrorCode codeAtLeader() {
    boolean badKeys = code == ErrorCode.ACCESS_DENIED && getMessage().contains(BAD_KEYS);
    return badKeys ? ErrorCode.STORE_UNAVAILABLE : code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
