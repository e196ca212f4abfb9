package dev.daybreak.planner.cost;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.ColumnStats;
import org.jspecify.annotations.Nullable;

/**
 * What is believed of one column's values.
 *
 * @param domain how many distinct values its table had, less those that tests of the column itself
 *     have removed; a filter on other columns leaves this, so that a join sees its effect
 * @param counted whether the domain is known, or is only an upper bound
 * @param tableRows the rows of the table that it came from
 * @param sourceRows how many rows of that table may still be the source of its values
 * @param min NaN if unknown, and likewise the maximum
 * @param magnitude no value is further from zero, which is certain; NaN if unknown
 * @param bytes a value's size in memory
 */
public record Spread(
    double domain,
    boolean counted,
    double tableRows,
    double sourceRows,
    double min,
    double max,
    double magnitude,
    double bytes) {
  private static final double STRING_BYTES = 24;

  static Spread unknown(Type type, double rows) {
    return new Spread(
        Math.max(1, rows),
        false,
        rows,
        rows,
        Double.NaN,
        Double.NaN,
        Double.NaN,
        type.bytes() ? STRING_BYTES : Long.BYTES);
  }

  static Spread of(Type type, ColumnStats stats, double rows) {
    double min = number(stats.min());
    double max = number(stats.max());
    double domain = stats.distinct() > 0 ? stats.distinct() : rows;
    boolean dense = !type.floating() && max - min + 1 <= domain;
    double bytes = Math.max(stats.averageBytes(), Long.BYTES);
    return new Spread(
        Math.max(1, dense ? max - min + 1 : domain),
        dense || stats.distinct() > 0,
        rows,
        rows,
        min,
        max,
        Boolean.TRUE.equals(stats.bounded()) ? Math.max(Math.abs(min), Math.abs(max)) : Double.NaN,
        bytes);
  }

  /** A constant's place among its type's values, or NaN. */
  static double number(@Nullable Expr expr) {
    return switch (expr) {
      case Literal.Exact exact -> exact.value().doubleValue();
      case Literal.Real real -> real.value();
      case null, default -> Double.NaN;
    };
  }

  Spread withDomain(double values) {
    return new Spread(
        Math.max(1, values), counted, tableRows, sourceRows, min, max, magnitude, bytes);
  }

  Spread withMagnitude(double most) {
    return new Spread(domain, counted, tableRows, sourceRows, min, max, most, bytes);
  }

  /** After it has passed through an operator that gives only so many rows. */
  Spread within(double rows) {
    return rows < sourceRows
        ? new Spread(domain, counted, tableRows, rows, min, max, magnitude, bytes)
        : this;
  }

  /** How many values it may still have. */
  double values() {
    return Math.min(domain, sourceRows);
  }

  Spread withRange(double low, double high, double share) {
    return new Spread(
        Math.max(1, domain * share), counted, tableRows, sourceRows, low, high, magnitude, bytes);
  }
}
