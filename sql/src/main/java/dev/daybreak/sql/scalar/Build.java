package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.List;

/** Builds calls whose arguments already have the types that their kernel needs. */
public final class Build {
  private Build() {}

  public static Expr not(Expr condition) {
    return Exprs.test(Function.NOT, condition);
  }

  public static Expr isNull(Expr value) {
    return Exprs.test(Function.IS_NULL, value);
  }

  public static Expr isNotNull(Expr value) {
    return Exprs.test(Function.IS_NOT_NULL, value);
  }

  public static Expr and(Expr... conditions) {
    return Exprs.connect(Function.AND, List.of(conditions));
  }

  public static Expr or(Expr... conditions) {
    return Exprs.connect(Function.OR, List.of(conditions));
  }

  public static Expr ifElse(Expr condition, Expr value, Expr otherwise) {
    return Call.of(Function.CASE, value.type(), condition, value, otherwise);
  }

  /** The value where the condition is true, and null elsewhere. */
  public static Expr onlyIf(Expr condition, Expr value) {
    return ifElse(condition, value, new Literal.Null(value.type()));
  }

  /** The value, but the job fails with the message for a row in which the condition is true. */
  public static Expr unless(Expr condition, String message, Expr value) {
    return ifElse(condition, Call.of(Function.ERROR, value.type(), Literal.of(message)), value);
  }

  public static Expr coalesce(Expr value, Expr otherwise) {
    return Call.of(Function.COALESCE, value.type(), value, otherwise);
  }

  public static Literal bigint(long value) {
    return Literal.of(Type.BIGINT, value);
  }

  public static Literal real(double value) {
    return new Literal.Real(Type.DOUBLE, value);
  }
}
