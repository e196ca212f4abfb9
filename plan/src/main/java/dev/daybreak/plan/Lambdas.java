package dev.daybreak.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/**
 * Makes and applies lambdas. While its body is built, a parameter is an ordinary symbol. Closing
 * the lambda turns that into a {@link Function#VARIABLE}, so the symbols of an expression are
 * always columns.
 *
 * <p>Invariant: a lambda numbers its variables above all within its body. So none is captured, and
 * two lambdas that are written alike are equal.
 */
public final class Lambdas {
  /** Parameters have negative ids, which no column has and no plan keeps. */
  private static final AtomicInteger PARAMETERS = new AtomicInteger();

  private Lambdas() {}

  public static Symbol parameter(String name, Type type) {
    return new Symbol(Integer.MIN_VALUE | PARAMETERS.getAndIncrement(), name, type);
  }

  /** The lambda of these parameters. */
  public static Call close(List<Symbol> parameters, Expr body) {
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
    List<Symbol> parameters = List.of(parameter("a", first), parameter("b", second));
    return close(parameters, body.apply(parameters.getFirst(), parameters.getLast()));
  }

  public static boolean isLambda(Expr expr) {
    return expr instanceof Call call && call.function() == Function.LAMBDA;
  }

  /** New symbols for a lambda's parameters. */
  public static List<Symbol> parametersOf(Expr lambda) {
    return variables(lambda).stream().map(variable -> parameter("x", variable.type())).toList();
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
    Symbol name = parameter("value", value.type());
    Call lambda = close(List.of(name), body.apply(name));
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
    if (call.function() == Function.VARIABLE) {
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
