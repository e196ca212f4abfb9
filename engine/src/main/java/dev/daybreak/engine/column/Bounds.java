package dev.daybreak.engine.column;

import dev.daybreak.plan.Type;

/** The least and greatest long that a value of an exact type can be. */
public record Bounds(long min, long max) {
  public static Bounds of(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> new Bounds(0, 1);
      case TINYINT -> new Bounds(Byte.MIN_VALUE, Byte.MAX_VALUE);
      case SMALLINT -> new Bounds(Short.MIN_VALUE, Short.MAX_VALUE);
      case INTEGER, DATE -> new Bounds(Integer.MIN_VALUE, Integer.MAX_VALUE);
      case HUGEINT, DECIMAL -> {
        long max = type.wide() ? Long.MAX_VALUE : Int128.powerOfTen(type.precision()) - 1;
        yield new Bounds(type.wide() ? Long.MIN_VALUE : -max, max);
      }
      default -> new Bounds(Long.MIN_VALUE, Long.MAX_VALUE);
    };
  }

  public boolean contains(long value) {
    return value >= min && value <= max;
  }

  public boolean contains(Bounds other) {
    return contains(other.min) && contains(other.max);
  }

  /** Whether the first {@code count} values are all within bounds. */
  public boolean containsAll(long[] values, int count) {
    if (min == Long.MIN_VALUE) {
      return true;
    }
    // Narrower bounds are under 2^62, so a value outside them makes one difference negative.
    long signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= (values[i] - min) | (max - values[i]);
    }
    return signs >= 0;
  }
}
