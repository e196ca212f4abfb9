package dev.daybreak.sql.scalar;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Guards the casts to FLOAT and DOUBLE that a query did not ask for, and that compute nothing.
 *
 * <p>Invariant: a value that is only passed on or matched keeps its units and its hundredths, or
 * fails the job. Finer digits may go, as they do from any floating value.
 */
public final class Unrounded {
  private static final int FLOAT_BITS = 24;
  private static final int DOUBLE_BITS = 53;

  /** The bits that no, one and two digits after the point take. */
  private static final List<Integer> FRACTION_BITS = List.of(0, 4, 7);

  private Unrounded() {}

  /** The implicit cast of a value that is passed on, as by CASE or UNION. */
  public static Expr to(Type type, Expr value) {
    if (type.nested() && value.type().nested()) {
      return TimeParameters.among(
          type, NestedCoercion.convert(value, type, (child, to) -> to(to, child)));
    }
    Expr cast = TimeParameters.among(type, Coercion.to(type, value));
    return guard(cast, value, Exprs.TRUE, cast);
  }

  /** LEAST or GREATEST, which fail only if the value that they choose was rounded. */
  static Expr extreme(Call chosen, List<Expr> values) {
    Expr result = chosen;
    for (int i = 0; i < values.size(); i++) {
      Expr cast = chosen.args().get(i);
      result = guard(cast, values.get(i), Exprs.test(Function.EQUAL, cast, chosen), result);
    }
    return result;
  }

  /** The cast of a value that is compared with others, which fails only if it could then tie. */
  static Expr compared(Expr cast, Expr value, List<Expr> others, boolean equality) {
    if (!mayRound(cast, value)
        || (!equality && value.type().scale() > 0)
        || others.stream().allMatch(other -> isConstantBelow(other, limit(cast, value)))) {
      return cast;
    }
    return guard(cast, value, Exprs.TRUE, cast);
  }

  /**
   * The casts of values that are ordered. A decimal whose hundredths a FLOAT cannot keep is ordered
   * as a DOUBLE. A smaller one is still rounded, so that 0.1 is not less than the FLOAT 0.1.
   */
  static List<Expr> ordered(List<Expr> casts, List<Expr> values) {
    List<Expr> wide = new ArrayList<>();
    boolean widens = false;
    for (int i = 0; i < casts.size(); i++) {
      Expr cast = casts.get(i);
      Expr value = values.get(i);
      if (!cast.type().equals(Type.FLOAT)) {
        return casts;
      }
      double limit = limit(cast, value);
      boolean rounds =
          value.type().scale() > 0
              && mayRound(cast, value)
              && !values.stream()
                  .allMatch(each -> each.equals(value) || isConstantBelow(each, limit));
      Expr rounded = Coercion.to(Type.DOUBLE, cast);
      wide.add(
          rounds
              ? Build.ifElse(reaches(value, limit), Coercion.to(Type.DOUBLE, value), rounded)
              : rounded);
      widens |= rounds;
    }
    return widens ? wide : casts;
  }

  private static Expr guard(Expr cast, Expr value, Expr matters, Expr result) {
    if (!mayRound(cast, value)) {
      return result;
    }
    Expr back = Coercion.cast(Function.TRY_CAST, cast, value.type());
    Expr rounded =
        Build.and(
            reaches(cast, limit(cast, value)),
            Build.not(Exprs.test(Function.NOT_DISTINCT, back, value)));
    if (Constants.fold(rounded).equals(Exprs.FALSE)) {
      return result;
    }
    String problem =
        " would be rounded where it meets a %s, which keeps every %s only up to 2^%d. Cast one side to the other's type."
            .formatted(cast.type(), value.type(), Math.getExponent(limit(cast, value)));
    Expr message = Functions.call("concat", value, Literal.of(problem));
    return Build.ifElse(
        Build.and(rounded, matters), Call.of(Function.ERROR, result.type(), message), result);
  }

  /** A constant with a fraction is how a query writes a floating value. */
  private static boolean mayRound(Expr cast, Expr value) {
    Type from = value.type();
    return cast.type().floating()
        && from.exact()
        && Math.pow(10, Coercion.wholeDigits(from, from)) > limit(cast, value)
        && !(from.scale() > 0 && Constants.fold(value) instanceof Literal)
        && !isConstantBelow(value, limit(cast, value));
  }

  /** The size below which the cast keeps units and hundredths apart. */
  private static double limit(Expr cast, Expr value) {
    int bits = cast.type().equals(Type.FLOAT) ? FLOAT_BITS : DOUBLE_BITS;
    int digits = Math.min(value.type().scale(), FRACTION_BITS.size() - 1);
    return Math.scalb(1.0, bits - FRACTION_BITS.get(digits));
  }

  private static boolean isConstantBelow(Expr value, double limit) {
    return Constants.fold(value) instanceof Literal constant
        && !Constants.fold(reaches(constant, limit)).equals(Exprs.TRUE);
  }

  private static Expr reaches(Expr value, double limit) {
    Expr size = Functions.call("abs", Coercion.to(Type.DOUBLE, value));
    return Exprs.test(Function.GREATER_EQUAL, size, Build.real(limit));
  }
}
