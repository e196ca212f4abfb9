package dev.daybreak.storage.iceberg.read;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.Bounds;
import java.math.BigInteger;
import java.time.Duration;

/**
 * Allows for writers that give a manifest's bounds of times in another unit than the column's.
 * Spark's {@code add_files} copies the file's own counts, such as milliseconds, and Delta Lake's
 * UniForm cuts an upper bound down to a whole millisecond.
 */
final class TimeBounds {
  /**
   * A count below this may be of milliseconds, up to the year 10000. As microseconds it is 1978.
   */
  private static final long LEAST_MICROS = 253_402_300_800_000L;

  /** A count above this may be of nanoseconds. As microseconds it is in 2262. */
  private static final long MOST_MICROS = Long.MAX_VALUE / 1000;

  private TimeBounds() {}

  /** Bounds that hold whichever of those writers gave these. Other types' are unchanged. */
  static Bounds widened(Bounds stated, Type type) {
    if (type.kind() != Type.Kind.TIMESTAMP && type.kind() != Type.Kind.TIME) {
      return stated;
    }
    if (!(stated.min() instanceof Literal.Exact min
        && stated.max() instanceof Literal.Exact max
        && hasOwnUnit(min.value().abs().max(max.value().abs()), type))) {
      return new Bounds(null, null, stated.mayHaveNulls(), true);
    }
    long perMilli = type.nanos() ? 1_000_000 : 1000;
    long upper = max.value().longValueExact();
    return upper % perMilli == 0
        ? new Bounds(
            min,
            Literal.of(type, Math.max(upper, upper + perMilli - 1)),
            stated.mayHaveNulls(),
            true)
        : stated;
  }

  /**
   * Bounds that also hold if an importer gave nanoseconds. No magnitude rules that out: a time in
   * 2026 has the count of microseconds that one in January 1970 has of nanoseconds.
   */
  static Bounds orOfNanoseconds(Bounds bounds, Type type) {
    if ((type.kind() == Type.Kind.TIMESTAMP || type.kind() == Type.Kind.TIME)
        && !type.nanos()
        && bounds.min() instanceof Literal.Exact min
        && bounds.max() instanceof Literal.Exact max) {
      long lower = min.value().longValueExact();
      long upper = max.value().longValueExact();
      return new Bounds(
          Literal.of(type, Math.min(lower, Math.floorDiv(lower, 1000))),
          Literal.of(type, Math.max(upper, Math.ceilDiv(upper, 1000))),
          bounds.mayHaveNulls(),
          true);
    }
    return bounds;
  }

  private static boolean hasOwnUnit(BigInteger farthest, Type type) {
    double count = farthest.doubleValue();
    if (type.kind() == Type.Kind.TIME) {
      return count > (double) Duration.ofDays(1).toMillis()
          && count <= Duration.ofDays(1).toMillis() * 1e3;
    }
    double micros = type.nanos() ? count / 1000 : count;
    return micros > (double) LEAST_MICROS && micros < (double) MOST_MICROS;
  }
}
