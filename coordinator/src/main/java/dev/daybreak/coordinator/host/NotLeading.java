package dev.daybreak.coordinator.host;

/** This coordinator cannot answer, or has stopped leading before it could. */
public final class NotLeading extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotLeading() {
    super("This coordinator does not lead.", null, false, false);
  }
}
