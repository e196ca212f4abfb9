package dev.daybreak.engine.spark;

/**
 * A value that a function does not take. It has no stack, since dirty data can have one in every
 * row.
 */
final class Rejected extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  Rejected(String rule) {
    super(rule);
  }

  static void unless(boolean valid, String rule) {
    if (!valid) {
      throw new Rejected(rule);
    }
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
