package dev.daybreak.sql.bind;

import com.google.common.collect.Streams;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.spark.SparkKernels;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Fails a job in Spark's dialect that computes a -0.0 whose sign may show, as in {@code CAST(-x AS
 * STRING)}. Columns have only one zero, so the job would otherwise print 0.0.
 *
 * <p>It follows each shown value back to the calls that can make a -0.0, and checks their results.
 */
final class NegativeZeros {
  private static final Literal ZERO = Build.real(0);
  private static final Set<String> PRINTERS =
      Set.of("cast to text", "to_json", "to_csv", "format_number", "format_string");

  /** In Spark, these tell the two zeros apart. */
  private static final Set<Function> SET_FUNCTIONS =
      EnumSet.of(Function.ARRAY_DISTINCT, Function.ARRAY_INTERSECT, Function.ARRAY_EXCEPT);

  /** The calls that give one result for both zeros, which is never -0.0. */
  private static final Set<String> SIGNLESS =
      Set.of(
          "ABS", "EXP", "COS", "COSH", "ACOS", "LN", "LOG10", "ATAN2", "round", "bround", "hypot");

  /** The columns and the variables of lambdas whose signs may show. */
  private final Set<Expr> shown = new HashSet<>();

  private final Map<Integer, Node> sharedInputs = new HashMap<>();

  private NegativeZeros() {}

  static Node guard(Node root) {
    var pass = new NegativeZeros();
    Node guarded;
    int known;
    // A later use of a shared query may show more of its columns.
    do {
      known = pass.shown.size();
      pass.sharedInputs.clear();
      guarded = pass.visit(root);
    } while (pass.shown.size() > known);
    return guarded;
  }

  /** Whether folding a constant may lose a -0.0. */
  static boolean mayBeIn(Expr constant) {
    return hasReals(constant)
        && !(Constants.fold(new NegativeZeros().visit(constant, true)) instanceof Literal);
  }

  private Node visit(Node original) {
    Node node =
        switch (original) {
          case Node.Project n ->
              new Node.Project(n.input(), n.outputs(), visit(n.exprs(), n.outputs()));
          case Node.Expand n ->
              new Node.Expand(
                  n.input(),
                  n.outputs(),
                  n.projections().stream().map(row -> visit(row, n.outputs())).toList());
          default -> Trees.mapExprs(original, expr -> visit(expr, false));
        };
    switch (node) {
      case Node.Union _, Node.Recursion _, Node.Shared _ ->
          Nodes.inputs(node)
              .forEach(
                  input ->
                      Streams.forEachPair(
                          node.outputs().stream(), input.outputs().stream(), this::follow));
      case Node.Unnest n -> follow(n.part(), n.text());
      case Node.Aggregate n ->
          n.calls().stream()
              .filter(call -> picks(call.function()))
              .forEach(call -> follow(call.output(), call.args().getFirst()));
      case Node.Window n ->
          n.calls().stream()
              .filter(call -> call.aggregate() == null || picks(call.aggregate()))
              .forEach(call -> call.args().forEach(arg -> follow(call.output(), arg)));
      default -> {}
    }
    if (node instanceof Node.Shared shared) {
      Node input =
          sharedInputs.get(shared.id()) instanceof Node known ? known : visit(shared.input());
      sharedInputs.put(shared.id(), input);
      return Nodes.withInput(shared, input);
    }
    return Nodes.mapInputs(node, this::visit);
  }

  private List<Expr> visit(List<Expr> exprs, List<Symbol> outputs) {
    return Streams.zip(
            exprs.stream(), outputs.stream(), (expr, output) -> visit(expr, shown.contains(output)))
        .toList();
  }

  private Expr visit(Expr expr, boolean shows) {
    if (!(expr instanceof Call call) || call.function() == Function.VARIABLE) {
      if (shows && !(expr instanceof Literal)) {
        shown.add(expr);
      }
      return shows && expr instanceof Literal.Real real && Double.compare(real.value(), -0.0) == 0
          ? Build.unless(Exprs.TRUE, SparkKernels.NEGATIVE_ZERO_SHOWS, expr)
          : expr;
    }
    boolean passes =
        (shows && hasReals(call) && !SIGNLESS.contains(name(call))) || showsSigns(call);
    List<Expr> args = new ArrayList<>(call.args());
    int values = args.size();
    if (!args.isEmpty() && args.getLast() instanceof Call lambda && Lambdas.isLambda(lambda)) {
      List<Expr> variables = lambda.args().subList(0, lambda.args().size() - 1);
      Expr body = visit(lambda.args().getLast(), passes);
      args.set(
          --values,
          new Call(Function.LAMBDA, Nodes.concat(variables, List.of(body)), lambda.type()));
      passes =
          shown.removeAll(variables)
              || (passes
                  && call.function() != Function.LET
                  && call.function() != Function.TRANSFORM);
    }
    for (int i = 0; i < values; i++) {
      args.set(i, visit(args.get(i), passes && hasReals(args.get(i)) && takesSign(call, i)));
    }
    var changed = new Call(call.function(), List.copyOf(args), call.type());
    return shows && hasReals(call) && !SIGNLESS.contains(name(call)) ? checked(changed) : changed;
  }

  private void follow(Symbol output, Expr source) {
    if (shown.contains(output)) {
      shown.add(source);
    }
  }

  /** Whether an aggregate gives values as they are. Spark's sums start from 0.0. */
  private static boolean picks(AggregateFunction function) {
    return switch (function) {
      case MIN, MAX, ARG_MIN, ARG_MAX, STRING_AGG, STRING_AGG_DESC -> true;
      default -> false;
    };
  }

  private static boolean showsSigns(Call call) {
    // A negative power of -0.0 may be minus infinity.
    return PRINTERS.contains(name(call))
        || SET_FUNCTIONS.contains(call.function())
        || (name(call).equals("power")
            && !(Constants.fold(call.args().getLast()) instanceof Literal.Real power
                && power.value() % 2 != -1));
  }

  /**
   * Whether the result can be -0.0 through this argument. A sum is -0.0 only if its first term is.
   */
  private static boolean takesSign(Call call, int argument) {
    return switch (call.function()) {
      case ADD, SUBTRACT ->
          argument == 0
              && !(Constants.fold(call.args().getLast()) instanceof Literal.Real term
                  && (call.function() == Function.ADD
                      ? !narrows(call) && !mayBeIn(call.args().getLast())
                      : term.value() != 0));
      case DIVIDE, MODULO -> argument == 0;
      default -> true;
    };
  }

  /** Whether this addition is a cast to FLOAT. */
  private static boolean narrows(Call sum) {
    return !sum.type().equals(sum.args().getFirst().type());
  }

  /** The call, which fails where it would make a -0.0 of other values. */
  private static Expr checked(Call call) {
    List<Expr> args = call.args();
    return switch (call.function()) {
      case NEGATE ->
          checked(Call.of(Function.MULTIPLY, call.type(), args.getFirst(), Build.real(-1)));
      case MULTIPLY, DIVIDE ->
          unlessZeroAnd(
              call, (a, b) -> Exprs.test(Function.NOT_EQUAL, isNegative(a), isNegative(b)));
      case MODULO -> unlessZeroAnd(call, (a, _) -> isNegative(a));
      case ADD -> narrows(call) ? unlessZeroAnd(call, (a, _) -> isNegative(a)) : call;
      case SPARK, TRY_SPARK ->
          new Call(
              call.function(),
              Nodes.concat(
                  List.of(Literal.of(SparkKernels.NO_NEGATIVE_ZERO + name(call))),
                  args.subList(1, args.size())),
              call.type());
      default -> call;
    };
  }

  private static Expr unlessZeroAnd(Call call, BinaryOperator<Expr> isNegative) {
    return Lambdas.let(
        call.args().getFirst(),
        call.args().getLast(),
        (a, b) -> {
          Expr result = Call.of(call.function(), call.type(), a, b);
          return Build.unless(
              Build.and(Exprs.test(Function.EQUAL, result, ZERO), isNegative.apply(a, b)),
              SparkKernels.NEGATIVE_ZERO_SHOWS,
              result);
        });
  }

  private static Expr isNegative(Expr value) {
    return Exprs.test(Function.LESS, value, ZERO);
  }

  private static String name(Call call) {
    return call.function() == Function.SPARK || call.function() == Function.TRY_SPARK
        ? ((Literal.Text) call.args().getFirst()).value()
        : call.function().name();
  }

  /** Collected values travel as bytes. */
  private static boolean hasReals(Expr value) {
    return value.type().equals(Type.BINARY) || SparkTypes.holds(value.type(), Type::floating);
  }
}
