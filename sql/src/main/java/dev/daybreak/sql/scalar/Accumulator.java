package dev.daybreak.sql.scalar;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Type;
import java.util.List;

/** Where an aggregate function puts its kernels: into a GROUP BY, or into a window. */
public interface Accumulator {
  /** The result of a kernel over the rows of the group or frame. */
  Expr aggregate(AggregateFunction function, List<Expr> args);

  /**
   * As {@link #aggregate}, for ARG_MIN, ARG_MAX or STRING_AGG, whose ties break as those of the
   * group's other such calls do. ARG_MIN without a key takes any value.
   */
  Expr choose(AggregateFunction function, List<Expr> args);

  /** Whether text may be a parameter that is written as a number, whose order is checked. */
  boolean mayHoldNumberParameters();

  /** Tells {@link #choose} of a call that takes a value from the row whose place is least. */
  void follow(Expr value, Expr place);

  /** For each row, its place among its group's rows in this order, from 1. */
  Expr rank(List<Ordering> order);

  /**
   * The places, from 1, of the first and the last of some rows that tie.
   *
   * @param count of the group's values that are not null
   */
  record Places(Expr first, Expr last, Expr count) {}

  /** For each row, where it and its peers lie among its group's rows in an order of the value. */
  Places placesOfPeers(Expr value, Ordering order);

  /** For each row, how many values are not null among its group's rows that have the same keys. */
  Expr countAmong(List<Expr> keys, Expr value);

  /** For each row, the sum over its group's rows that do not come after it in this order. */
  Expr sumUpTo(List<Ordering> order, Expr value);

  /** For each row, the mean of a DOUBLE over its group's rows. */
  Expr meanOfGroup(Expr value);

  /** The type of a kernel's result. */
  static Type resultType(AggregateFunction function, List<Expr> args) {
    if (function == AggregateFunction.COUNT) {
      return Type.BIGINT;
    }
    Type type = args.getFirst().type();
    if (function != AggregateFunction.SUM && function != AggregateFunction.TRY_SUM) {
      return type;
    }
    if (type.whole()) {
      return Type.HUGEINT;
    }
    return type.floating() ? Type.DOUBLE : Type.decimal(Type.MAX_PRECISION, type.scale());
  }
}
