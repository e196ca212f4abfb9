package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Raises;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;

/** Moves each condition as near to the tables as it can go, simplifying expressions on the way. */
public final class Pushdown {
  /** A condition stops above a projection whose expressions would give it more calls than this. */
  private static final int MAX_GROWN_CALLS = 1000;

  /** Nor may it grow deeper than a query's own expressions may be, since walks of it recurse. */
  private static final int MAX_GROWN_DEPTH = 200;

  private Pushdown() {}

  public static Node apply(Node root) {
    return push(root, List.of());
  }

  /**
   * The node's rows that meet the conditions. A node's own conditions stay ahead of those from
   * above, since they may guard them against errors.
   */
  private static Node push(Node node, List<Expr> predicates) {
    List<Expr> above = Simplifier.conjuncts(predicates);
    return switch (node) {
      case Node.Scan n ->
          n.with(
              n.id(),
              n.columns(),
              Simplifier.conjuncts(Nodes.concat(n.filters(), above)),
              n.outputs());
      case Node.Filter n ->
          Nodes.select(push(n.input(), Nodes.concat(n.conjuncts(), above)), n.outputs());
      case Node.Project n -> project(n, above);
      case Node.Union n ->
          Nodes.mapInputs(
              n, input -> push(input, Exprs.substitute(above, n.outputs(), input.outputs())));
      case Node.Aggregate n when !n.keys().isEmpty() -> through(n, n.keys(), above);
      case Node.Window n -> through(simplified(n), n.partition(), above);
      case Node.Sort n when n.offset() == 0 && n.limit() == Node.Sort.NO_LIMIT ->
          push(n.input(), above);
      case Node.Foreign n when n.form().keepsRows() -> through(n, n.input().outputs(), above);
      case Node.Unnest n -> unnest(n, above);
      case Node.Join n -> join(n, above);
      case Node.Let n -> {
        Node body = push(n.body(), above);
        yield new Node.Let(
            n.id(), push(n.definition(), SharedQueries.wantedByAnyUse(n, body)), body);
      }
      default -> Nodes.filter(Nodes.mapInputs(node, Pushdown::apply), above);
    };
  }

  private static Node project(Node.Project node, List<Expr> above) {
    List<Expr> exprs = Simplifier.simplify(node.exprs());
    List<Expr> inlined =
        above.stream().map(each -> Raises.inline(each, node.outputs(), exprs)).toList();
    // Each level that names a column twice doubles a condition on it. Those after one that stops
    // must stop too, since it may guard them.
    int moved = 0;
    while (moved < above.size() && mayGrow(above.get(moved), inlined.get(moved))) {
      moved++;
    }
    Node input = push(node.input(), inlined.subList(0, moved));
    return Nodes.filter(
        exprs.equals(node.outputs())
            ? Nodes.select(input, node.outputs())
            : new Node.Project(input, node.outputs(), exprs),
        above.subList(moved, above.size()));
  }

  static boolean mayGrow(Expr condition, Expr grown) {
    return calls(grown) <= Math.max(MAX_GROWN_CALLS, calls(condition))
        && depth(grown) <= Math.max(MAX_GROWN_DEPTH, depth(condition));
  }

  private static int depth(Expr expr) {
    return expr instanceof Call call
        ? 1 + call.args().stream().mapToInt(Pushdown::depth).max().orElse(0)
        : 0;
  }

  private static long calls(Expr expr) {
    return expr instanceof Call call
        ? 1 + call.args().stream().mapToLong(Pushdown::calls).sum()
        : 0;
  }

  private static Node.Window simplified(Node.Window node) {
    List<WindowCall> calls =
        node.calls().stream()
            .map(
                c ->
                    new WindowCall(
                        c.output(),
                        c.function(),
                        c.aggregate(),
                        Simplifier.simplify(c.args()),
                        c.frame(),
                        c.ignoreNulls()))
            .toList();
    return new Node.Window(node.input(), node.partition(), node.order(), calls);
  }

  /** A condition on the columns that define groups keeps or drops whole groups. */
  private static Node through(Node.Unary node, List<Symbol> groupColumns, List<Expr> above) {
    List<Expr> below = new ArrayList<>();
    List<Expr> kept = new ArrayList<>();
    for (Expr condition : above) {
      if (groupColumns.containsAll(Exprs.symbols(condition))) {
        below.add(kept.isEmpty() ? condition : Failures.lenient(condition));
      }
      if (!below.contains(condition)) {
        kept.add(condition);
      }
    }
    return Nodes.filter(Nodes.withInput(node, push(node.input(), below)), kept);
  }

  /** A join's key goes below the conditions on the parts, since the join needs it. */
  private static Node unnest(Node.Unnest node, List<Expr> above) {
    List<Node.Join> joins = Nodes.find(node.input(), Node.Join.class);
    List<Expr> first = new ArrayList<>();
    if (above.stream().anyMatch(Failures::mayReject)) {
      first.add(Exprs.test(Function.IS_NOT_NULL, node.text()));
    }
    List<Expr> onRows = above.stream().filter(each -> Exprs.within(each, node.input())).toList();
    for (int i = 0; i < onRows.size(); i++) {
      Expr condition = onRows.get(i);
      boolean isKey =
          joins.stream()
              .anyMatch(
                  join -> !Joins.equatedSides(condition, join.left(), join.right()).isEmpty());
      first.add(isKey || condition.equals(above.get(i)) ? condition : Failures.lenient(condition));
    }
    return Nodes.filter(Nodes.withInput(node, push(node.input(), first)), without(above, first));
  }

  /**
   * A condition that may reject a value must not fail on a row that the join removes. It stays, and
   * the side gets a form of it that lets such rows pass.
   */
  private static List<Expr> ahead(Node side, List<Expr> conditions) {
    return Implications.on(side, conditions).stream().map(Failures::lenient).toList();
  }

  private static Node join(Node.Join written, List<Expr> above) {
    Node.Join join = preservingLeft(strengthened(written, above));
    if (join.kind() == JoinKind.LEFT && above.stream().anyMatch(each -> isUnmatched(each, join))) {
      return push(onlyUnmatched(join), above);
    }
    List<Expr> on =
        GuardedKeys.withThoseOfBranches(join, Simplifier.conjuncts(Joins.conditions(join)));
    List<Expr> toLeft = List.of();
    List<Expr> toRight = List.of();
    List<Expr> kept = above;
    switch (join.kind()) {
      case INNER, SEMI -> {
        List<Expr> all =
            Simplifier.conjuncts(Nodes.concat(on, GuardedKeys.withThoseOfBranches(join, above)));
        toLeft = ahead(join.left(), all);
        toRight = ahead(join.right(), all);
        on = without(without(all, toLeft), toRight);
        kept =
            on.stream()
                .filter(each -> join.kind() == JoinKind.SEMI && Exprs.within(each, join.left()))
                .toList();
        on = without(on, kept);
      }
      case LEFT, ANTI -> {
        toLeft =
            join.kind() == JoinKind.LEFT && keepsOrder(join.left(), above)
                ? Implications.on(join.left(), above)
                : ahead(join.left(), above);
        // A right row matters only if it matches a left row that survives.
        toRight = ahead(join.right(), Nodes.concat(on, toLeft));
        on = without(on, toRight);
        kept = without(above, toLeft);
      }
      default -> {}
    }
    // A condition lifted out of a semi join may use columns that the join did not give.
    boolean lifts = !join.outputs().containsAll(Exprs.symbols(kept));
    Node joined =
        new Node.Join(
            join.kind(),
            push(join.left(), toLeft),
            push(join.right(), toRight),
            List.of(),
            on,
            lifts ? join.left().outputs() : join.outputs());
    Node filtered = Nodes.filter(joined, kept);
    return lifts ? Nodes.select(filtered, join.outputs()) : filtered;
  }

  /** Whether a condition asks for a null in a right column that no matched row has one in. */
  private static boolean isUnmatched(Expr condition, Node.Join join) {
    return condition instanceof Call(var function, var args, _)
        && function == Function.IS_NULL
        && args.getFirst() instanceof Symbol column
        && join.right().outputs().contains(column)
        && Joins.conditions(join).stream().anyMatch(on -> Exprs.rejectsNulls(on, List.of(column)));
  }

  /** A left join's padded rows, from an anti join, which makes no pairs. */
  private static Node onlyUnmatched(Node.Join join) {
    List<Symbol> kept = join.outputs().stream().filter(join.left().outputs()::contains).toList();
    return new Node.Project(
        new Node.Join(JoinKind.ANTI, join.left(), join.right(), join.keys(), join.residual(), kept),
        join.outputs(),
        join.outputs().stream()
            .<Expr>map(column -> kept.contains(column) ? column : new Literal.Null(column.type()))
            .toList());
  }

  /** Whether each condition that may reject a value would take along all that come before it. */
  private static boolean keepsOrder(Node side, List<Expr> conditions) {
    return conditions.stream()
        .dropWhile(each -> Exprs.within(each, side))
        .noneMatch(Failures::mayReject);
  }

  /** An outer join need not make the padded rows that a condition above it would drop. */
  private static Node.Join strengthened(Node.Join join, List<Expr> above) {
    JoinKind kind = join.kind();
    if (!kind.emitsLeft() || !kind.emitsRight()) {
      return join;
    }
    boolean left =
        kind.keepsUnmatchedLeft()
            && above.stream().noneMatch(each -> Exprs.rejectsNulls(each, join.right().outputs()));
    boolean right =
        kind.keepsUnmatchedRight()
            && above.stream().noneMatch(each -> Exprs.rejectsNulls(each, join.left().outputs()));
    JoinKind stronger =
        left ? (right ? JoinKind.FULL : JoinKind.LEFT) : (right ? JoinKind.RIGHT : JoinKind.INNER);
    return new Node.Join(
        stronger, join.left(), join.right(), join.keys(), join.residual(), join.outputs());
  }

  private static Node.Join preservingLeft(Node.Join join) {
    return join.kind().mayCopyRight() ? join : Joins.flipped(join);
  }

  private static List<Expr> without(List<Expr> all, List<Expr> removed) {
    return all.stream().filter(each -> !removed.contains(each)).toList();
  }
}
