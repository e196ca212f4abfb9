package dev.daybreak.plan;

/** Why something failed. The names are stable, and scripts may rely on them. */
public enum ErrorCode {
  SYNTAX_ERROR(Fault.USER),
  UNKNOWN_NAME(Fault.USER),
  TYPE_MISMATCH(Fault.USER),
  NOT_SUPPORTED(Fault.USER),
  LIMIT_EXCEEDED(Fault.USER),
  INVALID_ARGUMENT(Fault.USER),
  OVERFLOW(Fault.USER),
  BAD_CAST(Fault.USER),
  BAD_DATA(Fault.USER),
  /** A Python function has raised an error, crashed, or passed one of its limits. */
  FUNCTION_FAILED(Fault.USER),
  TABLE_NOT_FOUND(Fault.USER),
  INPUT_CHANGED(Fault.USER),
  OUTPUT_EXISTS(Fault.USER),
  /** Another writer changed what a statement relied on. It had no effect, and may be run again. */
  WRITE_CONFLICT(Fault.USER),
  JOB_NOT_FOUND(Fault.USER),
  UPSTREAM_FAILED(Fault.USER),
  UNAUTHENTICATED(Fault.USER),
  ACCESS_DENIED(Fault.USER),
  CANCELLED(Fault.USER),
  /** Trying the task again cannot help, so it is reported at once, and the leader uploads anew. */
  UPLOAD_GONE(Fault.USER),

  /** The output may have been published, so running the job again could publish it twice. */
  OUTCOME_UNKNOWN(Fault.USER),
  /** A restore may have forgotten a job that had this key, so the submission is refused. */
  KEY_IN_DOUBT(Fault.USER),
  STORE_UNAVAILABLE(Fault.ENVIRONMENT),
  NO_LEADER(Fault.ENVIRONMENT),
  NODE_FAILED(Fault.ENVIRONMENT),
  DISK_FULL(Fault.ENVIRONMENT),
  DISK_FAILED(Fault.ENVIRONMENT),
  CORRUPT_RUN(Fault.ENVIRONMENT),

  OUT_OF_MEMORY(Fault.INTERNAL),
  INTERNAL_ERROR(Fault.INTERNAL);

  /** Whose fault an error is, which decides whether the work is tried again. */
  public enum Fault {
    /** The SQL's, the data's or the request's: the job fails at once. */
    USER,
    /** A machine's or the store's: the work is tried again, and the job is not blamed. */
    ENVIRONMENT,
    /** Daybreak's: the work is tried again, a few times. */
    INTERNAL
  }

  private final Fault fault;

  ErrorCode(Fault fault) {
    this.fault = fault;
  }

  public Fault fault() {
    return fault;
  }
}
