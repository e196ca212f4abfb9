package dev.daybreak.api.client;

import dev.daybreak.api.ApiError;

/** The cluster answered, and the answer was no. Asking again will not change it. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  RefusedException(int status, ApiError error) {
    super(error.message());
    this.status = status;
    this.code = error.code();
  }

  /** Whether the fault lies with the request, rather than with the cluster. */
  public boolean blamesRequest() {
    return status < 500;
  }

  /** The name of an {@link dev.daybreak.plan.ErrorCode}. */
  public String code() {
    return code;
  }
}
