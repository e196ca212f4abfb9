package dev.daybreak.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Makes and applies lambdas. While its body is built, a parameter is an ordinary symbol. Closing
 * the lambda turns that into a {@link Function#VARIABLE}, so the symbols of an expression are
 * always columns.
 *
 * <p>Invariant: a lambda numbers its variables above all within its body. So none is captured, and
 * two lambdas that are written alike are equal.
 */
public final class Lambdas {
  /**
   * How many parameters the lambdas have whose bodies are being built. Their ids count down from
   * -1.
   */
  private static final ScopedValue<Integer> OPEN = ScopedValue.newInstance();

  /** The ids of {@link #parametersOf} lie below this. */
  private static final int REOPENED = Integer.MIN_VALUE / 2;

  private Lambdas() {}

  /** The lambda with parameters of these types. */
  public static Call of(List<Type> types, java.util.function.Function<List<Symbol>, Expr> body) {
    int open = OPEN.orElse(0);
    List<Symbol> parameters = symbols(types, -open);
    return close(
        parameters,
        ScopedValue.where(OPEN, open + types.size()).call(() -> body.apply(parameters)));
  }

  private static List<Symbol> symbols(List<Type> types, int below) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> new Symbol(below - 1 - i, "parameter", types.get(i)))
        .toList();
  }

  private static Call close(List<Symbol> parameters, Expr body) {
    int first = nextVariable(body);
    List<Expr> variables = new ArrayList<>();
    for (Symbol parameter : parameters) {
      variables.add(
          Call.of(
              Function.VARIABLE,
              parameter.type(),
              Literal.of(Type.INTEGER, first + (long) variables.size())));
    }
    return new Call(
        Function.LAMBDA,
        Nodes.concat(variables, List.of(Exprs.substitute(body, parameters, variables))),
        body.type());
  }

  public static Call of(Type first, Type second, BinaryOperator<Expr> body) {
    return of(List.of(first, second), both -> body.apply(both.getFirst(), both.getLast()));
  }

  public static boolean isLambda(Expr expr) {
    return expr instanceof Call call && call.function() == Function.LAMBDA;
  }

  /** New symbols for a lambda's parameters. */
  public static List<Symbol> parametersOf(Expr lambda) {
    int below = Exprs.symbols(lambda).stream().mapToInt(Symbol::id).reduce(REOPENED, Math::min);
    return symbols(variables(lambda).stream().map(Expr::type).toList(), below);
  }

  /**
   * A lambda's body, with values in place of its parameters. There may be more values than those.
   */
  public static Expr apply(Expr lambda, List<? extends Expr> values) {
    return replace(((Call) lambda).args().getLast(), variables(lambda), values);
  }

  /** An expression that uses a value several times, and computes it once. */
  public static Expr let(Expr value, UnaryOperator<Expr> body) {
    if (!(value instanceof Call)) {
      return body.apply(value);
    }
    Call lambda = of(List.of(value.type()), name -> body.apply(name.getFirst()));
    return Call.of(Function.LET, lambda.type(), value, lambda);
  }

  public static Expr let(Expr first, Expr second, BinaryOperator<Expr> body) {
    return let(first, a -> let(second, b -> body.apply(a, b)));
  }

  /**
   * Whether an expression has a value by itself: it is no lambda, and uses no column or outer
   * variable.
   */
  public static boolean isConstant(Expr expr) {
    return !isLambda(expr) && usesOnly(expr, List.of());
  }

  private static boolean usesOnly(Expr expr, List<Expr> bound) {
    if (!(expr instanceof Call call)) {
      return expr instanceof Literal;
    }
    if (call.function() == Function.VARIABLE || call.function() == Function.PER_ROW) {
      return bound.contains(call);
    }
    List<Expr> within = isLambda(call) ? Nodes.concat(bound, variables(call)) : bound;
    return call.args().stream().allMatch(arg -> usesOnly(arg, within));
  }

  private static List<Expr> variables(Expr lambda) {
    List<Expr> args = ((Call) lambda).args();
    return args.subList(0, args.size() - 1);
  }

  private static Expr replace(Expr expr, List<Expr> variables, List<? extends Expr> values) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    if (call.function() == Function.VARIABLE) {
      return variables.contains(call) ? values.get(variables.indexOf(call)) : call;
    }
    // A lambda that took a column's place in the body may use the same numbers for its own.
    List<Expr> visible =
        isLambda(call)
            ? variables.stream()
                .map(outer -> variables(call).contains(outer) ? Exprs.FALSE : outer)
                .toList()
            : variables;
    return new Call(
        call.function(),
        call.args().stream().map(arg -> replace(arg, visible, values)).toList(),
        call.type());
  }

  private static int nextVariable(Expr expr) {
    if (!(expr instanceof Call call)) {
      return 0;
    }
    return call.function() == Function.VARIABLE
        ? ((Literal.Exact) call.args().getFirst()).value().intValue() + 1
        : call.args().stream().mapToInt(Lambdas::nextVariable).max().orElse(0);
  }
}
