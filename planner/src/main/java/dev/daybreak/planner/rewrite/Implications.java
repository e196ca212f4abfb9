package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds what a set of conditions on a join's rows says about one of its sides. */
final class Implications {
  private Implications() {}

  /** Conditions on the side alone, stated or implied, that hold wherever all the conjuncts do. */
  static List<Expr> on(Node side, List<Expr> conjuncts) {
    Set<Expr> found = new LinkedHashSet<>();
    Equalities equalities = new Equalities(conjuncts);
    for (Expr conjunct : conjuncts) {
      if (Exprs.calls(conjunct, Function.ERROR)) {
        continue; // It must see only the rows that have joined.
      }
      if (Exprs.within(conjunct, side)) {
        found.add(conjunct);
      } else if (conjunct instanceof Call call && call.function() == Function.OR) {
        found.addAll(ofEveryBranch(side, call.args()));
      } else if (testedColumn(conjunct) instanceof Symbol column) {
        equalities.equalTo(column).stream()
            .filter(other -> other.type().equals(column.type()) && side.outputs().contains(other))
            .forEach(
                other -> found.add(Exprs.substitute(conjunct, List.of(column), List.of(other))));
      }
    }
    return List.copyOf(found);
  }

  /** If each branch of an OR says something about the side, one of those things is true. */
  private static List<Expr> ofEveryBranch(Node side, List<Expr> branches) {
    List<Expr> parts = new ArrayList<>();
    for (Expr branch : branches) {
      List<Expr> tests =
          Exprs.operands(Function.AND, branch).stream()
              .filter(term -> testedColumn(term) != null && Exprs.within(term, side))
              .toList();
      if (tests.isEmpty()) {
        return List.of();
      }
      parts.add(Exprs.connect(Function.AND, tests));
    }
    return List.of(Exprs.connect(Function.OR, parts));
  }

  /** The column that a condition compares with constants, which can never raise an error. */
  static @Nullable Symbol testedColumn(Expr condition) {
    return condition instanceof Call(var function, var args, _)
            && (function == Function.IN || Exprs.mirrored(function) != null)
            && args.getFirst() instanceof Symbol column
            && args.stream().skip(1).allMatch(Literal.class::isInstance)
        ? column
        : null;
  }
}
