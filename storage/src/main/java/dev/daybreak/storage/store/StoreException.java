package dev.daybreak.storage.store;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import org.jspecify.annotations.Nullable;

/** A store call that failed, and what the caller may conclude from it. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What is known after the failure. */
  public enum Kind {
    /** The write's condition did not hold, and this call changed nothing. */
    CONDITION_FAILED,
    /** The object being read is gone or has been replaced. */
    CHANGED,
    /** The upload has been completed or aborted, or lacks a part. */
    UPLOAD_GONE,
    /** The write may or may not have taken effect, or may yet do so. */
    DOUBTFUL,
    /** The store itself gave the write up. It may have taken effect, but will not do so later. */
    GIVEN_UP,
    /** The store is busy or out of reach. The same call can safely be made again. */
    TRY_AGAIN,
    /** A local folder has no room to publish an upload, and this call changed nothing. */
    FULL,
    /** Trying again will not help: no permission, no such bucket, a malformed URL. */
    REFUSED
  }

  private final Kind kind;

  public StoreException(Kind kind, String message) {
    this(kind, message, null);
  }

  public StoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  /** Whether it is this call that is refused. Keys that the store rejects say nothing of a call. */
  public boolean refusesTheCall() {
    return kind == Kind.REFUSED && !String.valueOf(getMessage()).contains(JobException.BAD_KEYS);
  }

  /** The same failure as a job sees it. */
  public JobException asJobException() {
    ErrorCode code =
        switch (kind) {
          case CONDITION_FAILED -> ErrorCode.OUTPUT_EXISTS;
          case CHANGED -> ErrorCode.INPUT_CHANGED;
          case UPLOAD_GONE -> ErrorCode.UPLOAD_GONE;
          case DOUBTFUL, GIVEN_UP, TRY_AGAIN -> ErrorCode.STORE_UNAVAILABLE;
          case FULL -> ErrorCode.DISK_FULL;
          case REFUSED -> ErrorCode.ACCESS_DENIED;
        };
    return new JobException(code, String.valueOf(getMessage()), this);
  }

  static StoreException changed(String url) {
    return new StoreException(
        Kind.CHANGED,
        "%s was replaced or deleted after the job pinned it%s. Submit the job again."
            .formatted(
                url, ObjectStores.isLocal(url) ? ", or its mode, owner or links changed" : ""));
  }

  /** A local file may also be missing because this node lacks its mount. */
  static StoreException missing(String url) {
    return new StoreException(
        Kind.CHANGED, changed(url).getMessage() + " " + JobException.UNSEEN_HERE);
  }

  /** For a folder that the leader has made. */
  public static StoreException unmounted(String folder) {
    return new StoreException(
        Kind.TRY_AGAIN, "This node has no folder %s. Check its mounts.".formatted(folder));
  }

  static StoreException conditionFailed(String url) {
    return new StoreException(
        Kind.CONDITION_FAILED, "Cannot write %s: another writer got there first.".formatted(url));
  }

  static StoreException uploadGone(String url) {
    return new StoreException(
        Kind.UPLOAD_GONE, "The upload to %s is no longer open, or lacks a part.".formatted(url));
  }

  /** The same failure, with a file under the name that its user knows. */
  StoreException renaming(String held, String known) {
    return new StoreException(kind(), String.valueOf(getMessage()).replace(held, known), this);
  }
}
