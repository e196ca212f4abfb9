package dev.daybreak.plan;

import java.util.List;
import java.util.Map;

/** Expressions that {@linkplain Function#RAISE raise} a subquery's fault where they read it. */
public final class Raises {
  private Raises() {}

  /** The value, but the job fails in a row that has the fault. */
  public static Expr of(Expr fault, Expr value) {
    return onlyIf(Exprs.test(Function.RAISE, fault), value);
  }

  public static Expr inline(Expr expr, Map<Symbol, Expr> values) {
    return inline(expr, List.copyOf(values.keySet()), List.copyOf(values.values()));
  }

  /**
   * As {@link Exprs#substitute}. A query's own TRY, as in {@code try_add((SELECT …), 1)}, hides no
   * error of a subquery, so a fault that it catches is raised again.
   */
  public static Expr inline(Expr expr, List<Symbol> symbols, List<Expr> values) {
    if (!(expr instanceof Call call)) {
      return Exprs.substitute(expr, symbols, values);
    }
    List<Expr> args = call.args().stream().map(arg -> inline(arg, symbols, values)).toList();
    Expr result = new Call(call.function(), args, call.type());
    if (call.function() == Function.TRY && !Failures.hidesObjections(call)) {
      Expr caught = Call.of(Function.FAULT, Type.BINARY, args.getFirst());
      List<Expr> read = Exprs.substitute(List.copyOf(Exprs.symbols(call)), symbols, values);
      for (Expr value : read.stream().filter(Failures::mayReject).toList()) {
        Expr fault = Call.of(Function.FAULT, Type.BINARY, value);
        result = of(onlyIf(Exprs.test(Function.EQUAL, caught, fault), fault), result);
      }
    }
    return result;
  }

  private static Expr onlyIf(Expr condition, Expr value) {
    return Call.of(Function.CASE, value.type(), condition, value, new Literal.Null(value.type()));
  }
}
