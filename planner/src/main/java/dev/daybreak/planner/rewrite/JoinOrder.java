package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Raises;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders each nest of joins, and finds their keys. It always makes next the join with the smallest
 * estimated result, and a cross join only when no condition links what is left.
 */
public final class JoinOrder {
  private static final double SMALL_TABLE_ROWS = 100;

  /** Rather than try more pairs than this, a join takes a key that may fail for any of its rows. */
  private static final double MANY_PAIRS = 1e8;

  private final Estimator estimator;
  private final Ids ids;

  public JoinOrder(Estimator estimator, Ids ids) {
    this.estimator = estimator;
    this.ids = ids;
  }

  public Node apply(Node node) {
    Node ordered = inNests(node);
    if (!lacksKey(node, ordered)) {
      return ordered;
    }
    Nest nest = new Nest(true);
    nest.add(node);
    return Nodes.select(nest.order(), node.outputs());
  }

  /** Whether a join tries many pairs, because its key waits for other joins above it. */
  private boolean lacksKey(Node written, Node ordered) {
    return conditionsOfNest(written).stream()
        .filter(Failures::mayReject)
        .anyMatch(
            strict ->
                Nodes.find(ordered, Node.Join.class).stream()
                    .anyMatch(join -> awaits(join, strict) && triesManyPairs(join)));
  }

  /** Also those below a later subquery's join, which the same nest takes in. */
  private static List<Expr> conditionsOfNest(Node node) {
    return switch (node) {
      case Node.Filter filter when isNested(filter.input()) ->
          Nodes.concat(filter.conjuncts(), conditionsOfNest(filter.input()));
      case Node.Join join when join.kind() == JoinKind.INNER ->
          Nodes.concat(
              join.residual(),
              Nodes.concat(conditionsOfNest(join.left()), conditionsOfNest(join.right())));
      case Node.Join join when join.kind().mayCopyRight() -> conditionsOfNest(join.left());
      default -> List.of();
    };
  }

  /** {@link Pushdown} gives a join the lenient form of a condition, unless that raises an error. */
  private static boolean awaits(Node.Join join, Expr strict) {
    return join.kind() == JoinKind.INNER
        && (Exprs.calls(strict, Function.ERROR)
            ? isComparison(strict)
            : join.keys().isEmpty()
                && join.residual().contains(Failures.lenient(strict))
                && !Joins.equatedSides(strict, join.left(), join.right()).isEmpty());
  }

  private static boolean isComparison(Expr condition) {
    return condition instanceof Call(var function, var args, _)
        && (function == Function.NOT_DISTINCT
            || (function != Function.NOT_EQUAL && Exprs.mirrored(function) != null))
        && args.stream().noneMatch(arg -> Exprs.symbols(arg).isEmpty());
  }

  /** A guess at what conditions drop is no ground for leaving a key out, so they drop nothing. */
  private boolean triesManyPairs(Node.Join join) {
    double left = estimator.rowsIfAllPass(join.left());
    double right = estimator.rowsIfAllPass(join.right());
    Node byKeys =
        new Node.Join(join.kind(), join.left(), join.right(), join.keys(), List.of(), List.of());
    double share =
        estimator.rows(byKeys) / (estimator.rows(join.left()) * estimator.rows(join.right()));
    return left * right * share > Math.max(MANY_PAIRS, SMALL_TABLE_ROWS * (left + right));
  }

  /** Whether it is a join, under filters and projections. */
  private static boolean isNested(Node node) {
    return switch (node) {
      case Node.Join join -> join.kind() != JoinKind.FULL;
      case Node.Filter filter -> isNested(filter.input());
      case Node.Project project -> isNested(project.input());
      default -> false;
    };
  }

  private Node inNests(Node node) {
    if (!(node instanceof Node.Join join)) {
      return Nodes.mapInputs(node, this::apply);
    }
    if (join.kind() == JoinKind.FULL) {
      var full =
          new Pair(join.kind(), apply(join.left()), apply(join.right()), Joins.conditions(join));
      return Nodes.select(made(full, candidate(full)), join.outputs());
    }
    Nest nest = new Nest(false);
    nest.add(join);
    return Nodes.select(nest.order(), join.outputs());
  }

  /** Two sides, and their conditions in the order in which they guard each other. */
  private record Pair(JoinKind kind, Node left, Node right, List<Expr> on) {}

  private Node.Join candidate(Pair pair) {
    return Joins.of(pair.kind(), pair.left(), pair.right(), pair.on(), ids);
  }

  /** The candidate that was chosen, in a form that honours every guard of its keys. */
  private Node made(Pair pair, Node.Join candidate) {
    if (!hasAllKeys(pair, candidate)
        || !RejectedKeys.needChecks(pair.on(), pair.left(), pair.right())) {
      return candidate;
    }
    Node checked = RejectedKeys.join(pair.kind(), pair.left(), pair.right(), pair.on(), ids);
    estimator.learn(checked);
    return checked;
  }

  private static boolean hasAllKeys(Pair pair, Node.Join candidate) {
    return pair.on().stream()
            .filter(each -> !Joins.equatedSides(each, pair.left(), pair.right()).isEmpty())
            .count()
        == candidate.keys().size();
  }

  /**
   * The right side of an outer, semi or anti join. It can join any tree that has what it needs.
   *
   * @param earlier the nest's conditions that are written before it
   */
  private record Attachment(
      JoinKind kind, Node node, List<Expr> conditions, Set<Symbol> needs, List<Expr> earlier) {}

  /**
   * A possible next join, and what it uses up.
   *
   * @param mayReject whether it should come after the joins that may remove the rows on which it
   *     would fail
   */
  private record Move(
      Pair pair,
      Node.Join join,
      List<Node> trees,
      @Nullable Attachment attachment,
      List<Expr> conditions,
      boolean cross,
      boolean mayReject,
      double bytes) {}

  private final class Nest {
    private final List<Node> trees = new ArrayList<>();
    private final List<Attachment> attachments = new ArrayList<>();
    private final List<Expr> conditions = new ArrayList<>();

    /** By tree, then by the tree or attachment to join it to. A move holds until either is used. */
    private final IdentityHashMap<Node, IdentityHashMap<Object, Move>> known =
        new IdentityHashMap<>();

    /**
     * Whether it reaches through projections, whose columns are computed as soon as they can be.
     */
    private final boolean deep;

    private final Map<Symbol, Expr> computed = new LinkedHashMap<>();

    /** The columns that may fail. They are computed last, and written out in what reads them. */
    private final Map<Symbol, Expr> computedLast = new LinkedHashMap<>();

    Nest(boolean deep) {
      this.deep = deep;
    }

    void add(Node node) {
      switch (node) {
        case Node.Join join when join.kind() == JoinKind.INNER -> {
          add(join.left());
          add(join.right());
          conditions.addAll(writtenOut(Joins.conditions(join)));
        }
        case Node.Join join when join.kind().mayCopyRight() -> {
          add(join.left());
          List<Expr> on = writtenOut(Joins.conditions(join));
          Set<Symbol> needs = Exprs.symbols(on);
          needs.removeAll(join.right().outputs());
          attachments.add(
              new Attachment(join.kind(), apply(join.right()), on, needs, List.copyOf(conditions)));
        }
        case Node.Join join when join.kind() != JoinKind.FULL -> add(Joins.flipped(join));
        case Node.Project project when deep && isNested(project) -> {
          add(project.input());
          List<Expr> values = writtenOut(project.exprs());
          for (int i = 0; i < values.size(); i++) {
            if (!project.outputs().get(i).equals(project.exprs().get(i))) {
              (Failures.mayReject(values.get(i)) ? computedLast : computed)
                  .put(project.outputs().get(i), values.get(i));
            }
          }
        }
        case Node.Filter filter
            when filter.input() instanceof Node.Join || (deep && isNested(filter)) -> {
          add(filter.input());
          conditions.addAll(writtenOut(filter.conjuncts()));
        }
        default -> trees.add(apply(node));
      }
    }

    private List<Expr> writtenOut(List<Expr> exprs) {
      return exprs.stream().map(each -> Raises.inline(each, computedLast)).toList();
    }

    Node order() {
      // An equality with a padded column holds only above the outer join, so it joins no class.
      Set<Symbol> plain = new HashSet<>();
      trees.forEach(tree -> plain.addAll(tree.outputs()));
      List<Expr> equated =
          conditions.stream()
              .filter(
                  each -> Equalities.equatesColumns(each) && plain.containsAll(Exprs.symbols(each)))
              .toList();
      conditions.removeAll(equated);
      Equalities equalities = new Equalities(equated);
      trees.replaceAll(tree -> filtered(Nodes.filter(tree, equalities.among(tree.outputs()))));
      while (trees.size() > 1 || !attachments.isEmpty()) {
        Move best = best(moves(equalities));
        best.trees().forEach(known::remove);
        known.values().forEach(moves -> best.trees().forEach(moves::remove));
        trees.removeIf(tree -> best.trees().stream().anyMatch(used -> isSame(used, tree)));
        attachments.removeIf(attachment -> isSame(attachment, best.attachment()));
        Optional<Node> linked = throughSubquery(best);
        trees.add(filtered(linked.isPresent() ? linked.get() : make(best)));
      }
      return Nodes.extend(trees.getFirst(), computedLast);
    }

    /** A key that may reject a value waits for other joins, unless those would make many pairs. */
    private Move best(List<Move> moves) {
      Comparator<Move> linked = Comparator.comparing(Move::cross);
      Move safest =
          Collections.min(
              moves, linked.thenComparing(Move::mayReject).thenComparingDouble(Move::bytes));
      Move smallest = Collections.min(moves, linked.thenComparingDouble(Move::bytes));
      return smallest.mayReject() && safest.attachment() == null && triesManyPairs(safest.join())
          ? smallest
          : safest;
    }

    /**
     * In place of a join that would try many pairs, of all rows or of those with a bad key. This
     * uses the subquery up, and leaves the move's conditions to be tested.
     */
    private Optional<Node> throughSubquery(Move move) {
      Node left = move.trees().getFirst();
      Node right = move.trees().getLast();
      if (move.attachment() != null
          || move.pair().on().stream()
              .anyMatch(
                  each ->
                      !Failures.mayReject(each)
                          && !Joins.equatedSides(each, left, right).isEmpty())) {
        return Optional.empty();
      }
      var links = new SubqueryLinks(estimator, ids, JoinOrder.this::triesManyPairs);
      Node.Join all = Joins.of(JoinKind.INNER, left, right, List.of(), ids);
      for (Attachment each : attachments) {
        if (each.kind() == JoinKind.SEMI
            && all.outputs().containsAll(each.needs())
            && triesManyPairs(all)
            && links.join(left, right, each.node(), each.conditions()).orElse(null)
                instanceof Node pairs) {
          attachments.removeIf(other -> isSame(other, each));
          return Optional.of(pairs);
        }
      }
      return Optional.empty();
    }

    /** Uses the move's conditions up, but for a key whose guards have yet to come. */
    private Node make(Move move) {
      Pair pair = move.pair();
      List<Expr> keys = RejectedKeys.among(pair.on(), pair.left(), pair.right());
      if (move.attachment() != null
          || !hasAllKeys(pair, move.join())
          || keys.stream().noneMatch(key -> awaitsGuard(key, move))) {
        conditions.removeAll(move.conditions());
        return made(pair, move.join());
      }
      conditions.removeIf(each -> move.conditions().contains(each) && !keys.contains(each));
      Node pairs = RejectedKeys.withRejectedPairs(pair.left(), pair.right(), pair.on(), ids);
      estimator.learn(pairs);
      return pairs;
    }

    /** Whether a subquery that reads both sides is written before the key. */
    private boolean awaitsGuard(Expr key, Move move) {
      return attachments.stream()
          .filter(attachment -> !attachment.earlier().contains(key))
          .anyMatch(
              attachment ->
                  move.trees().stream()
                      .noneMatch(tree -> Collections.disjoint(tree.outputs(), attachment.needs())));
    }

    /** The tree under every waiting condition that it has the columns for. */
    private Node filtered(Node joined) {
      Node tree = extended(joined);
      boolean isLast = trees.isEmpty() && attachments.isEmpty();
      List<Expr> ready =
          conditions.stream()
              .filter(each -> Exprs.within(each, tree) && (isLast || !Failures.mayReject(each)))
              .toList();
      conditions.removeAll(ready);
      return Nodes.filter(tree, ready);
    }

    private Node extended(Node tree) {
      Map<Symbol, Expr> ready = new LinkedHashMap<>(computed);
      ready.values().removeIf(value -> !Exprs.within(value, tree));
      computed.keySet().removeAll(ready.keySet());
      return ready.isEmpty() ? tree : extended(Nodes.extend(tree, ready));
    }

    /**
     * A key is computed for every row of its side. So against a small table, whose other keys leave
     * few pairs, a condition that may reject a value is tested on those pairs only.
     */
    private Node.Join inner(Node left, Node right, List<Expr> on) {
      List<Expr> risky = on.stream().filter(Failures::mayReject).toList();
      if (!risky.isEmpty()
          && Math.min(estimator.of(left).rows(), estimator.of(right).rows()) <= SMALL_TABLE_ROWS) {
        Node.Join safe =
            Joins.of(
                JoinKind.INNER,
                left,
                right,
                on.stream().filter(each -> !risky.contains(each)).toList(),
                ids);
        if (!safe.keys().isEmpty()) {
          return new Node.Join(
              safe.kind(),
              safe.left(),
              safe.right(),
              safe.keys(),
              Nodes.concat(safe.residual(), risky),
              safe.outputs());
        }
      }
      return Joins.of(JoinKind.INNER, left, right, on, ids);
    }

    private List<Move> moves(Equalities equalities) {
      List<Move> moves = new ArrayList<>();
      for (int i = 0; i < trees.size(); i++) {
        Node left = trees.get(i);
        var ofLeft = known.computeIfAbsent(left, _ -> new IdentityHashMap<>());
        for (Node right : trees.subList(i + 1, trees.size())) {
          moves.add(ofLeft.computeIfAbsent(right, _ -> joining(left, right, equalities)));
        }
        boolean isFirst = true;
        for (Attachment attachment : attachments) {
          if (left.outputs().containsAll(attachment.needs())) {
            Move move = ofLeft.computeIfAbsent(attachment, _ -> attaching(left, attachment));
            // Those that are written before it may guard it.
            if (isFirst || !move.mayReject()) {
              moves.add(move);
            }
            isFirst = false;
          }
        }
      }
      moves.removeIf(move -> deep && attachments.stream().anyMatch(each -> guards(each, move)));
      return moves.stream()
          .filter(
              move ->
                  move.attachment() == null
                      || moves.stream().noneMatch(other -> mustFollow(move, other)))
          .toList();
    }

    /** Whether it is a subquery's join that may reject a row which an earlier join drops. */
    private static boolean mustFollow(Move move, Move other) {
      return move.attachment() instanceof Attachment attachment
          && move.mayReject()
          && other.attachment() == null
          && other.mayReject()
          && other.trees().stream().anyMatch(tree -> isSame(tree, move.trees().getFirst()))
          && attachment.earlier().containsAll(other.conditions());
    }

    /** Whether it may drop rows of one side, and is written before a key that may reject them. */
    private static boolean guards(Attachment attachment, Move move) {
      return move.trees().stream().anyMatch(tree -> tree.outputs().containsAll(attachment.needs()))
          && move.conditions().stream()
              .anyMatch(each -> Failures.mayReject(each) && !attachment.earlier().contains(each));
    }

    /** The waiting conditions on one side that are written before one that may reject its rows. */
    private List<Expr> guardsOn(Node side, List<Expr> used) {
      int last =
          used.stream().filter(Failures::mayReject).mapToInt(conditions::indexOf).max().orElse(0);
      return conditions.subList(0, last).stream().filter(each -> Exprs.within(each, side)).toList();
    }

    /**
     * A condition that raises an error of its own waits for all joins, if they can do without it.
     */
    private Move joining(Node left, Node right, Equalities equalities) {
      List<Symbol> columns = Nodes.concat(left.outputs(), right.outputs());
      List<Expr> between =
          conditions.stream()
              .filter(
                  each ->
                      columns.containsAll(Exprs.symbols(each))
                          && !Exprs.within(each, left)
                          && !Exprs.within(each, right))
              .toList();
      List<Expr> quiet =
          between.stream().filter(each -> !Exprs.calls(each, Function.ERROR)).toList();
      Move usual = joining(left, right, equalities, quiet, deep);
      List<Expr> withKeys =
          between.stream().filter(each -> quiet.contains(each) || isComparison(each)).toList();
      return withKeys.size() > quiet.size() && triesManyPairs(usual.join())
          ? joining(left, right, equalities, withKeys, true)
          : usual;
    }

    private Move joining(
        Node left, Node right, Equalities equalities, List<Expr> used, boolean guarded) {
      List<Expr> on = Nodes.concat(equalities.between(left.outputs(), right.outputs()), used);
      List<Expr> onLeft = guarded ? guardsOn(left, used) : List.of();
      List<Expr> onRight = guarded ? guardsOn(right, used) : List.of();
      var pair =
          new Pair(JoinKind.INNER, Nodes.filter(left, onLeft), Nodes.filter(right, onRight), on);
      Node.Join join = inner(pair.left(), pair.right(), on);
      return new Move(
          pair,
          join,
          List.of(left, right),
          null,
          Nodes.concat(used, Nodes.concat(onLeft, onRight)),
          on.isEmpty(),
          used.stream().anyMatch(Failures::mayReject),
          estimator.bytesOfCandidate(join));
    }

    private Move attaching(Node left, Attachment attachment) {
      boolean mayReject = attachment.conditions().stream().anyMatch(Failures::mayReject);
      List<Expr> guards =
          attachment.earlier().stream()
              .filter(each -> mayReject && conditions.contains(each) && Exprs.within(each, left))
              .map(Failures::lenient)
              .toList();
      var pair =
          new Pair(
              attachment.kind(),
              Nodes.filter(left, guards),
              attachment.node(),
              attachment.conditions());
      Node.Join join = candidate(pair);
      return new Move(
          pair,
          join,
          List.of(left),
          attachment,
          List.of(),
          false,
          mayReject,
          estimator.bytesOfCandidate(join));
    }
  }

  @SuppressWarnings("ReferenceEquality") // Two relations without columns can be equal records.
  private static boolean isSame(Object one, @Nullable Object other) {
    return one == other;
  }
}
