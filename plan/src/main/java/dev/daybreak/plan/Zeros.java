package dev.daybreak.plan;

/** The two floating zeros, which are equal but keep their signs. */
public final class Zeros {
  private Zeros() {}

  /** The value in a form in which equal ones have equal bits, as a key needs. */
  public static Expr asOne(Expr value) {
    return value.type().hasTwoZeros() ? Call.of(Function.ONE_ZERO, value.type(), value) : value;
  }
}
