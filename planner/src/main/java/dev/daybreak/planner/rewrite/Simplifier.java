package dev.daybreak.planner.rewrite;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;

/** Folds constants, and puts conditions in the form that pushdown and pruning recognise. */
final class Simplifier {
  private Simplifier() {}

  /** The simplified conjuncts of the predicates, each once, in order. */
  static List<Expr> conjuncts(List<Expr> predicates) {
    return predicates.stream()
        .flatMap(predicate -> Exprs.operands(Function.AND, simplify(predicate)).stream())
        .filter(conjunct -> !conjunct.equals(Exprs.TRUE))
        .distinct()
        .toList();
  }

  static List<Expr> simplify(List<Expr> exprs) {
    return exprs.stream().map(Simplifier::simplify).toList();
  }

  static Expr simplify(Expr expr) {
    if (!(expr instanceof Call original)) {
      return expr;
    }
    Call call = new Call(original.function(), simplify(original.args()), original.type());
    if (call.args().stream().allMatch(arg -> arg instanceof Literal || Lambdas.isLambda(arg))
        && Lambdas.isConstant(call)) {
      return fold(call);
    }
    return switch (call.function()) {
      case AND -> connective(call, Exprs.FALSE);
      case OR -> factor(connective(call, Exprs.TRUE));
      case CASE -> call.args().getFirst().equals(Exprs.TRUE) ? call.args().get(1) : call;
      case TRY ->
          Failures.hidesObjections(call) && Failures.mayReject(call.args().getFirst())
              ? Failures.nullIfRejected(call.args().getFirst())
              : call;
      case CAST ->
          call.args().getFirst().type().equals(call.type()) ? call.args().getFirst() : call;
      case IS_NOT_NULL ->
          call.args().getFirst() instanceof Call made && made.function() == Function.MAKE_NESTED
              ? Exprs.TRUE
              : call;
      case FIELD ->
          call.args().getFirst() instanceof Call struct && struct.function() == Function.MAKE_NESTED
              ? struct.args().get(NestedExprs.fieldPosition(call))
              : call;
      default -> comparison(call);
    };
  }

  /** A constant that fails stays as it is, and fails the job if a row reaches it. */
  private static Expr fold(Call call) {
    try {
      return Constants.evaluate(call);
    } catch (JobException _) {
      return call;
    }
  }

  private static Expr connective(Call call, Literal decisive) {
    List<Expr> operands = Exprs.operands(call.function(), call);
    if (operands.contains(decisive)) {
      return decisive;
    }
    return Exprs.connect(
        call.function(),
        operands.stream()
            .filter(operand -> !(operand instanceof Literal.Exact))
            .distinct()
            .toList());
  }

  /** Turns (a AND b) OR (a AND c) into a AND (b OR c), which uncovers a join's keys. */
  private static Expr factor(Expr expr) {
    List<List<Expr>> branches =
        Exprs.operands(Function.OR, expr).stream()
            .map(branch -> Exprs.operands(Function.AND, branch))
            .toList();
    List<Expr> common = new ArrayList<>();
    for (Expr term : branches.getFirst()) {
      if (branches.stream()
          .allMatch(branch -> branch.contains(term) && mayLead(term, branch, common))) {
        common.add(term);
      }
    }
    if (branches.size() == 1 || common.isEmpty()) {
      return expr;
    }
    List<Expr> rests =
        branches.stream()
            .map(
                branch ->
                    Exprs.connect(
                        Function.AND,
                        branch.stream().filter(term -> !common.contains(term)).toList()))
            .toList();
    return Exprs.connect(
        Function.AND,
        rests.contains(Exprs.TRUE)
            ? common
            : Nodes.concat(common, List.of(Exprs.connect(Function.OR, rests))));
  }

  /**
   * Whether a term may leave its branch, and go after those that have left. One that could fail
   * stays behind the terms that may guard it. {@link GuardedKeys} gives a join its key then.
   */
  private static boolean mayLead(Expr term, List<Expr> branch, List<Expr> leading) {
    return leading.containsAll(branch.subList(0, branch.indexOf(term)))
        || Implications.testedColumn(term) != null
        || (term instanceof Call(var function, var args, _)
            && Exprs.equates(function)
            && args.stream().noneMatch(Literal.class::isInstance)
            && !Failures.mayReject(term));
  }

  /** Puts a comparison's constant on the right, and compares a column as it is stored. */
  private static Expr comparison(Call call) {
    Function mirrored = Exprs.mirrored(call.function());
    if (mirrored == null) {
      return call;
    }
    Expr left = call.args().getFirst();
    Expr right = call.args().getLast();
    if (left instanceof Literal) {
      return comparison(Call.of(mirrored, Type.BOOLEAN, right, left));
    }
    if (left instanceof Call(var function, var args, _)
        && function == Function.CAST
        && right instanceof Literal constant) {
      Expr inner = args.getFirst();
      // The same constant, in the narrower type, if that type can hold it exactly.
      if (widens(inner.type(), left.type())
          && fold(Call.of(Function.CAST, inner.type(), constant)) instanceof Literal narrow
          && fold(Call.of(Function.CAST, left.type(), narrow)).equals(constant)) {
        return comparison(Call.of(call.function(), Type.BOOLEAN, inner, narrow));
      }
    }
    return Exprs.test(
        call.function(), withoutHarmlessCast(left, right), withoutHarmlessCast(right, left));
  }

  /** Comparisons take mixed integer types, and decimals of one scale, as they are. */
  private static Expr withoutHarmlessCast(Expr operand, Expr other) {
    if (!(other instanceof Literal)
        && operand instanceof Call call
        && call.function() == Function.CAST) {
      Type from = call.args().getFirst().type();
      Type to = call.type();
      if (widens(from, to)
          && (to.integral() || (from.heldAsDecimal() && from.scale() == to.scale()))) {
        return call.args().getFirst();
      }
    }
    return operand;
  }

  /** Whether a cast keeps every value distinct and in order. */
  private static boolean widens(Type from, Type to) {
    if (from.integral() && to.integral()) {
      return from.wholeDigits() <= to.wholeDigits();
    }
    if (to.heldAsDecimal() && from.exact()) {
      return from.wholeDigits() <= to.wholeDigits() && from.scale() <= to.scale();
    }
    return from.moment() && to.kind() == Type.Kind.TIMESTAMP && (to.nanos() || !from.nanos());
  }
}
