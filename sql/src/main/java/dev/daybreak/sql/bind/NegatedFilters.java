package dev.daybreak.sql.bind;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings a filter's NOT to a {@linkplain Negations flag} that lies below a grouping or a window, as
 * Spark does. There it changes the groups, so no column beside the flag can stand for it: {@code
 * GROUP BY known HAVING NOT known} counts no row whose IN is null.
 */
record NegatedFilters(Context context) {
  Table moveIn(Table query) {
    return context.negations.anySealed()
        ? new Table(Nodes.rewrite(query.node(), this::moveFrom), query.columns(), query.order())
        : query;
  }

  private Node moveFrom(Node node) {
    List<Expr> conditions =
        switch (node) {
          case Node.Filter filter -> filter.conjuncts();
          case Node.Join join -> join.residual();
          default -> List.of();
        };
    List<Node> inputs = new ArrayList<>(Nodes.inputs(node));
    List<Expr> left = new ArrayList<>();
    boolean changed = false;
    for (Expr whole : conditions) {
      for (Expr condition : Exprs.operands(Function.AND, context.negations.inwards(whole, false))) {
        boolean moved = false;
        for (int i = 0; i < inputs.size() && !moved; i++) {
          if (!(node instanceof Node.Join join && keepsUnmatched(join, i))
              && below(inputs.get(i), condition) instanceof Node filtered) {
            inputs.set(i, filtered);
            moved = true;
          }
        }
        changed |= moved;
        if (!moved) {
          left.add(condition);
        }
      }
    }
    if (!changed) {
      return node;
    }
    return node instanceof Node.Join join
        ? new Node.Join(
            join.kind(), inputs.getFirst(), inputs.getLast(), join.keys(), left, join.outputs())
        : Nodes.select(Nodes.filter(inputs.getFirst(), left), node.outputs());
  }

  private static boolean keepsUnmatched(Node.Join join, int side) {
    return side == 0 ? join.kind().keepsUnmatchedLeft() : join.kind().keepsUnmatchedRight();
  }

  /** The rows that pass the condition. Null unless a NOT of it reaches an IN. */
  private @Nullable Node below(Node node, Expr condition) {
    if (!Exprs.within(condition, node)
        || Failures.mayReject(condition)
        || Exprs.symbols(condition).stream().anyMatch(context.negations::isClosed)
        || Exprs.symbols(condition).stream()
            .noneMatch(column -> column.type().equals(condition.type()))) {
      return null;
    }
    context.charge(condition);
    Expr atTests = context.negations.inwards(condition, true);
    if (!atTests.equals(condition)
        && Exprs.within(atTests, node)
        && computesTests(node, List.of(condition, atTests))) {
      return Nodes.filter(node, List.of(atTests));
    }
    return switch (node) {
      case Node.Project n -> belowProjection(n, condition);
      case Node.Filter n -> through(n, n.outputs(), condition);
      case Node.Unnest n -> through(n, n.outputs(), condition);
      case Node.Aggregate n -> through(n, n.keys(), condition);
      case Node.Window n -> through(n, n.partition(), condition);
      case Node.Join n -> belowJoin(n, condition);
      case Node.Union n -> belowUnion(n, condition);
      case Node.Shared n
          when below(n.input(), renamed(condition, n, n.input())) instanceof Node own -> {
        Node copy = Trees.copy(own, context);
        yield new Node.Project(copy, n.outputs(), List.copyOf(copy.outputs()));
      }
      default -> null;
    };
  }

  /** Whether no operator below this one has every IN that the conditions need. */
  private boolean computesTests(Node node, List<Expr> conditions) {
    List<Symbol> tests =
        Exprs.symbols(conditions).stream().filter(context.negations::isOfTest).toList();
    return Nodes.inputs(node).stream().noneMatch(input -> input.outputs().containsAll(tests));
  }

  private @Nullable Node through(Node.Unary node, List<Symbol> keys, Expr condition) {
    return keys.containsAll(Exprs.symbols(condition))
            && below(node.input(), condition) instanceof Node input
        ? Nodes.withInput(node, input)
        : null;
  }

  private @Nullable Node belowProjection(Node.Project node, Expr condition) {
    Expr written = Exprs.substitute(condition, node.outputs(), node.exprs());
    Node input = below(node.input(), context.negations.inwards(written, false));
    return input == null ? null : Nodes.withInput(node, input);
  }

  private @Nullable Node belowJoin(Node.Join join, Expr condition) {
    List<Node> sides = new ArrayList<>(Nodes.inputs(join));
    int side = Exprs.within(condition, join.left()) ? 0 : 1;
    boolean padded = keepsUnmatched(join, 1 - side);
    if ((padded && !Exprs.rejectsNulls(condition, sides.get(side).outputs()))
        || !(below(sides.get(side), condition) instanceof Node filtered)) {
      return null;
    }
    sides.set(side, filtered);
    return Nodes.filter(Nodes.withInputs(join, sides), padded ? List.of(condition) : List.of());
  }

  private @Nullable Node belowUnion(Node.Union union, Expr condition) {
    List<Node> sides = new ArrayList<>();
    boolean reached = false;
    for (Node side : union.inputs()) {
      Expr own = renamed(condition, union, side);
      Node filtered = below(side, own);
      reached |= filtered != null;
      sides.add(filtered == null ? Nodes.filter(side, List.of(own)) : filtered);
    }
    return reached ? new Node.Union(sides, union.outputs()) : null;
  }

  private static Expr renamed(Expr condition, Node node, Node input) {
    return Exprs.substitute(condition, node.outputs(), input.outputs());
  }
}
