package dev.daybreak.api.client;

/** No leader answered in time. The request may or may not have taken effect. */
public final class UnreachableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnreachableException(String message) {
    super(message);
  }
}
