package dev.daybreak.plan;

import java.math.BigInteger;

/** A constant. */
public sealed interface Literal extends Expr {
  record Null(Type type) implements Literal {}

  /**
   * A value of any type that is neither floating nor bytes, as {@link Type.Kind} says it is held.
   */
  record Exact(Type type, BigInteger value) implements Literal {}

  record Real(Type type, double value) implements Literal {}

  /** A BINARY value has one character, below 256, for each byte. */
  record Text(Type type, String value) implements Literal {}

  /** An array, a map or a struct, with one character for each byte that a column holds. */
  record Nested(Type type, String bytes) implements Literal {}

  static Literal of(Type type, long value) {
    return new Exact(type, BigInteger.valueOf(value));
  }

  static Literal of(boolean value) {
    return of(Type.BOOLEAN, value ? 1 : 0);
  }

  static Literal of(String value) {
    return new Text(Type.VARCHAR, value);
  }
}
