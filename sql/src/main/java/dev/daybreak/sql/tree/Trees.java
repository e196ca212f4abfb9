package dev.daybreak.sql.tree;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.syntax.Limits;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Works on the trees that binding makes.
 *
 * <p>Invariant: a column of an outer query stands only in the expressions of a filter, a projection
 * or a join, never where an operator takes a symbol, and never below a {@link Node.Shared}.
 */
public final class Trees {
  /** What a SELECT without FROM reads. */
  public static final Node ONE_ROW = new Node.Values(List.of(), List.of(List.of()));

  private Trees() {}

  /** The expressions of one operator. */
  public static List<Expr> exprs(Node node) {
    return switch (node) {
      case Node.Filter filter -> filter.conjuncts();
      case Node.Project project -> project.exprs();
      case Node.Join join -> join.residual();
      case Node.Expand expand -> expand.projections().stream().flatMap(List::stream).toList();
      default -> List.of();
    };
  }

  public static List<Expr> allExprs(Node tree) {
    return Nodes.find(tree, Node.class).stream().flatMap(node -> exprs(node).stream()).toList();
  }

  /** The operator with each of its expressions changed. */
  public static Node mapExprs(Node node, UnaryOperator<Expr> change) {
    UnaryOperator<List<Expr>> all = exprs -> exprs.stream().map(change).toList();
    return switch (node) {
      case Node.Filter n -> new Node.Filter(n.input(), all.apply(n.conjuncts()), n.outputs());
      case Node.Project n -> new Node.Project(n.input(), n.outputs(), all.apply(n.exprs()));
      case Node.Join n ->
          new Node.Join(
              n.kind(), n.left(), n.right(), n.keys(), all.apply(n.residual()), n.outputs());
      case Node.Expand n ->
          new Node.Expand(n.input(), n.outputs(), n.projections().stream().map(all).toList());
      default -> node;
    };
  }

  /** The expression with the outermost parts that the map has replaced. */
  public static Expr replace(Expr expr, Map<? extends Expr, ? extends Expr> replacements) {
    Expr replacement = replacements.get(expr);
    if (replacement != null) {
      return replacement;
    }
    return expr instanceof Call call
        ? new Call(
            call.function(),
            call.args().stream().map(arg -> replace(arg, replacements)).toList(),
            call.type())
        : expr;
  }

  public static Node mapAllExprs(Node tree, UnaryOperator<Expr> change) {
    return Nodes.rewrite(tree, node -> mapExprs(node, change));
  }

  /** The columns of outer queries that a tree uses. */
  public static Set<Symbol> freeSymbols(Node node) {
    if (node instanceof Node.Shared) {
      return Set.of();
    }
    Set<Symbol> free = new LinkedHashSet<>(Exprs.symbols(exprs(node)));
    Nodes.inputs(node).forEach(input -> input.outputs().forEach(free::remove));
    Nodes.inputs(node).forEach(input -> free.addAll(freeSymbols(input)));
    return free;
  }

  /** Whether the tree itself computes anything that {@linkplain Failures may reject} a value. */
  public static boolean mayReject(Node node) {
    return !(node instanceof Node.Shared)
        && (exprs(node).stream().anyMatch(Failures::mayReject)
            || Nodes.inputs(node).stream().anyMatch(Trees::mayReject));
  }

  /** Whether copies of the tree could differ in their rows, if other columns of each are used. */
  public static boolean breaksTies(Node node) {
    return node instanceof Node.Sort
        || node instanceof Node.Window
        || (!(node instanceof Node.Shared)
            && Nodes.inputs(node).stream().anyMatch(Trees::breaksTies));
  }

  /**
   * The same rows, as a tree whose copies all break their ties alike. A filter that passes every
   * row uses every column, so no copy is pruned more than another.
   */
  public static Node withTiesSettled(Node node) {
    if (!breaksTies(node)) {
      return node;
    }
    List<Expr> tests = node.outputs().stream().map(Build::isNull).toList();
    Expr first =
        new Call(Function.COALESCE, Nodes.concat(tests, List.of(Exprs.TRUE)), Type.BOOLEAN);
    return Nodes.filter(node, List.of(Build.isNotNull(first)));
  }

  /** The tree with just these columns, and without the subqueries that it then does not read. */
  public static Node pruned(Node tree, List<Symbol> columns) {
    Node narrow = ColumnPruning.apply(tree, columns);
    Node fewer = withoutUnusedJoins(narrow);
    return fewer.equals(narrow) ? narrow : pruned(fewer, columns);
  }

  private static Node withoutUnusedJoins(Node tree) {
    if (tree instanceof Node.Join join
        && join.kind() == JoinKind.LEFT
        && join.left().outputs().containsAll(join.outputs())
        && join.residual().stream().noneMatch(Failures::mayReject)
        && Nodes.isUnique(join.right(), Links.rightKeys(join))) {
      return Nodes.select(withoutUnusedJoins(join.left()), join.outputs());
    }
    return tree instanceof Node.Shared ? tree : Nodes.mapInputs(tree, Trees::withoutUnusedJoins);
  }

  /** Counts a tree against the limits. */
  public static void charge(Node node, TreeContext context) {
    var _ = charge(node, context, 0);
  }

  /** Gives the tree's height. */
  private static int charge(Node node, TreeContext context, int depth) {
    context.count(1);
    if (node instanceof Node.Shared use
        && context.storedHeights.get(use.id()) instanceof Integer height) {
      requireDepth(depth + height);
      return height;
    }
    requireDepth(depth);
    exprs(node).forEach(context::charge);
    int height = 0;
    for (Node input : Nodes.inputs(node)) {
      height = Math.max(height, 1 + charge(input, context, depth + 1));
    }
    return height;
  }

  /** The same rows, computed and counted against the limits once, however often they are copied. */
  public static Node stored(Node tree, TreeContext context) {
    if (tree instanceof Node.Shared) {
      return tree;
    }
    var use =
        new Node.Shared(context.ids.fresh(), copy(tree, new HashMap<>(), context), tree.outputs());
    context.storedHeights.put(use.id(), charge(use, context, 0));
    return use;
  }

  public static void requireDepth(int depth) {
    if (depth > Limits.PLAN_DEPTH) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "This query is more than %d operators deep. Split it into jobs."
              .formatted(Limits.PLAN_DEPTH));
    }
  }

  /** A join that gives every column that its kind can. */
  public static Node join(JoinKind kind, Node left, Node right, List<Expr> conditions) {
    List<Symbol> outputs =
        kind.emitsRight() ? Nodes.concat(left.outputs(), right.outputs()) : left.outputs();
    return new Node.Join(kind, left, right, List.of(), conditions, outputs);
  }

  public static Node inlined(Node.Shared use) {
    return new Node.Project(use.input(), use.outputs(), List.copyOf(use.input().outputs()));
  }

  public static Node distinct(Node node, List<Symbol> keys) {
    return new Node.Aggregate(node, keys, List.of(), false);
  }

  /** The same rows under new symbols. Columns of outer queries stay as they are. */
  public static Node copy(Node node, TreeContext context) {
    charge(node, context);
    Map<Symbol, Symbol> renamed = new HashMap<>();
    return copy(node, renamed, context);
  }

  private static Node copy(Node node, Map<Symbol, Symbol> renamed, TreeContext context) {
    List<Node> in =
        node instanceof Node.Shared shared
            ? List.of(shared.input())
            : Nodes.inputs(node).stream().map(input -> copy(input, renamed, context)).toList();
    UnaryOperator<Symbol> one = symbol -> renamed.computeIfAbsent(symbol, context::symbolLike);
    UnaryOperator<List<Symbol>> all = symbols -> symbols.stream().map(one).toList();
    UnaryOperator<List<SortKey>> order =
        keys -> keys.stream().map(key -> key.on(one.apply(key.symbol()))).toList();
    List<Symbol> outputs = all.apply(node.outputs());
    return switch (mapExprs(node, expr -> replace(expr, renamed))) {
      case Node.Scan n -> n.with(context.mentions.idOfCopy(n), outputs, List.of(), outputs);
      case Node.Values n -> new Node.Values(outputs, n.rows());
      case Node.Filter n -> new Node.Filter(in.getFirst(), n.conjuncts(), outputs);
      case Node.Project n -> new Node.Project(in.getFirst(), outputs, n.exprs());
      case Node.Expand n -> new Node.Expand(in.getFirst(), outputs, n.projections());
      case Node.Unnest n ->
          new Node.Unnest(
              in.getFirst(),
              one.apply(n.text()),
              n.separator(),
              one.apply(n.part()),
              one.apply(n.position()),
              outputs);
      case Node.Join n ->
          new Node.Join(n.kind(), in.getFirst(), in.getLast(), List.of(), n.residual(), outputs);
      case Node.Union _ -> new Node.Union(in, outputs);
      case Node.Foreign n ->
          new Node.Foreign(
              in.getFirst(),
              n.calls().stream()
                  .map(
                      call ->
                          new Node.Foreign.Applied(
                              call.code(), all.apply(call.args()), one.apply(call.output())))
                  .toList(),
              outputs);
      case Node.Shared n -> new Node.Shared(n.id(), n.input(), outputs);
      case Node.Sort n ->
          new Node.Sort(in.getFirst(), order.apply(n.order()), n.offset(), n.limit());
      case Node.Aggregate n ->
          new Node.Aggregate(
              in.getFirst(),
              all.apply(n.keys()),
              n.calls().stream()
                  .map(
                      call ->
                          AggregateCall.of(
                              one.apply(call.output()),
                              call.function(),
                              all.apply(call.args()),
                              call.distinct()))
                  .toList(),
              false);
      case Node.Window n ->
          new Node.Window(
              in.getFirst(),
              all.apply(n.partition()),
              order.apply(n.order()),
              n.calls().stream()
                  .map(
                      call ->
                          new WindowCall(
                              one.apply(call.output()),
                              call.function(),
                              call.aggregate(),
                              call.args().stream().map(arg -> replace(arg, renamed)).toList(),
                              call.frame(),
                              call.ignoreNulls()))
                  .toList());
      default -> throw new IllegalStateException("Only the planner makes " + node.getClass());
    };
  }
}
