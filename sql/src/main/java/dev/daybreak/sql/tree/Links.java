package dev.daybreak.sql.tree;

import com.google.common.collect.Sets;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells which of a tree's tables a condition reads, and which of them conditions tie together. */
public final class Links {
  private Links() {}

  /** Whether it reads only columns of the tree, and those come through no join together. */
  public static boolean readsOneTable(Expr condition, Node tree) {
    return Exprs.within(condition, tree)
        && (Nodes.find(tree, Node.Join.class).isEmpty()
            || Nodes.inputs(tree).stream().anyMatch(input -> readsOneTable(condition, input)));
  }

  /** Whether it is an equality between two of the tree's tables. */
  public static boolean isKey(Expr condition, Node tree) {
    return Exprs.within(condition, tree) && isKeyOfAnyRows(condition, tree);
  }

  /** The same, or one with a column of an outer query. */
  public static boolean isKeyOfAnyRows(Expr condition, Node tree) {
    return isEquality(condition) && !readsOneTable(condition, tree);
  }

  public static boolean isEquality(Expr condition) {
    return condition instanceof Call(var function, var sides, _)
        && (function == Function.EQUAL || function == Function.NOT_DISTINCT)
        && sides.stream().noneMatch(side -> Exprs.symbols(side).isEmpty());
  }

  /** The columns of a join's right side that its conditions equate to values from elsewhere. */
  public static List<Expr> rightKeys(Node.Join join) {
    return join.residual().stream()
        .filter(Links::isEquality)
        .map(each -> ((Call) each).args())
        .flatMap(sides -> Stream.of(sides, sides.reversed()))
        .filter(
            sides -> Collections.disjoint(Exprs.symbols(sides.getFirst()), join.right().outputs()))
        .map(List::getLast)
        .toList();
  }

  /**
   * Whether finding the distinct values of some columns would try all pairs of a key's two tables:
   * the columns or a condition tie those together, and no other key does.
   */
  public static boolean needsPairs(Expr key, Node tree, Collection<Symbol> columns) {
    List<Collection<Symbol>> all = new ArrayList<>(List.of(columns));
    collect(tree, _ -> true, _ -> true, all);
    List<Collection<Symbol>> keys = new ArrayList<>();
    collect(tree, JoinKind.INNER::equals, Links::isEquality, keys);
    return ties(all, (Call) key) && !ties(keys, (Call) key);
  }

  /** Whether these equalities with an outer row read tables of the tree that no key of it ties. */
  public static boolean tieOnlyThroughOuterRow(List<Expr> conditions, Node tree) {
    List<Set<Symbol>> sides =
        conditions.stream()
            .filter(Links::isEquality)
            .<Set<Symbol>>map(
                each -> Sets.intersection(Exprs.symbols(each), Set.copyOf(tree.outputs())))
            .filter(side -> !side.isEmpty())
            .toList();
    if (sides.size() < 2) {
      return false;
    }
    List<Collection<Symbol>> keys = new ArrayList<>(sides);
    collect(tree, JoinKind::emitsRight, Links::isEquality, keys);
    Set<Symbol> tied = reachedFrom(sides.getFirst(), keys);
    return !sides.stream().allMatch(tied::containsAll);
  }

  private static boolean ties(List<Collection<Symbol>> links, Call key) {
    return !Collections.disjoint(
        reachedFrom(Exprs.symbols(key.args().getFirst()), links),
        Exprs.symbols(key.args().getLast()));
  }

  /** The symbols, and those that a chain of overlapping links ties to them. */
  public static Set<Symbol> reachedFrom(Set<Symbol> symbols, List<Collection<Symbol>> links) {
    Set<Symbol> reached = new HashSet<>(symbols);
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Collection<Symbol> link : links) {
        grew |= !Collections.disjoint(reached, link) && reached.addAll(link);
      }
    }
    return reached;
  }

  private static void collect(
      Node node,
      Predicate<JoinKind> joins,
      Predicate<Expr> conditions,
      List<Collection<Symbol>> links) {
    switch (node) {
      case Node.Join join when !joins.test(join.kind()) -> {}
      case Node.Join _, Node.Filter _ ->
          Trees.exprs(node).stream()
              .filter(conditions)
              .forEach(each -> links.add(Exprs.symbols(each)));
      case Node.Project project -> {
        for (int i = 0; i < project.outputs().size(); i++) {
          links.add(Exprs.symbols(List.of(project.outputs().get(i), project.exprs().get(i))));
        }
      }
      case Node.Unnest unnest ->
          links.add(List.of(unnest.text(), unnest.part(), unnest.position()));
      default -> {
        links.add(node.outputs());
        return;
      }
    }
    Nodes.inputs(node).forEach(input -> collect(input, joins, conditions, links));
  }

  /** Whether the condition drops each row in which an outer join has padded this side. */
  public static boolean failsNulls(Expr condition, Node side) {
    List<Expr> nulls =
        side.outputs().stream().<Expr>map(column -> new Literal.Null(column.type())).toList();
    return Constants.fold(Exprs.substitute(condition, side.outputs(), nulls))
            instanceof Literal value
        && !value.equals(Exprs.TRUE);
  }
}
