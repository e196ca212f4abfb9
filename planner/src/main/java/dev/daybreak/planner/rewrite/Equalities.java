package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The classes of columns that some conjuncts make equal. */
final class Equalities {
  private final List<Set<Symbol>> classes = new ArrayList<>();

  Equalities(List<Expr> conjuncts) {
    for (Expr conjunct : conjuncts) {
      if (equatesColumns(conjunct)) {
        Set<Symbol> merged = new LinkedHashSet<>();
        for (Symbol column : Exprs.symbols(conjunct)) {
          merged.addAll(equalTo(column));
        }
        classes.removeIf(merged::containsAll);
        classes.add(merged);
      }
    }
  }

  static boolean equatesColumns(Expr conjunct) {
    return conjunct instanceof Call(var function, var args, _)
        && function == Function.EQUAL
        && args.stream().allMatch(Symbol.class::isInstance)
        && !args.getFirst().equals(args.getLast());
  }

  /** The column's class, which includes it. */
  Set<Symbol> equalTo(Symbol column) {
    return classes.stream()
        .filter(members -> members.contains(column))
        .findFirst()
        .orElse(Set.of(column));
  }

  /** One equality for each class that has columns on both sides. */
  List<Expr> between(Collection<Symbol> left, Collection<Symbol> right) {
    List<Expr> found = new ArrayList<>();
    for (Set<Symbol> members : classes) {
      Optional<Symbol> first = members.stream().filter(left::contains).findFirst();
      Optional<Symbol> second = members.stream().filter(right::contains).findFirst();
      if (first.isPresent() && second.isPresent()) {
        found.add(Exprs.test(Function.EQUAL, first.get(), second.get()));
      }
    }
    return found;
  }

  /** The equalities that hold among these columns. */
  List<Expr> among(Collection<Symbol> columns) {
    List<Expr> found = new ArrayList<>();
    for (Set<Symbol> members : classes) {
      List<Symbol> here = members.stream().filter(columns::contains).toList();
      here.stream()
          .skip(1)
          .forEach(other -> found.add(Exprs.test(Function.EQUAL, here.getFirst(), other)));
    }
    return found;
  }
}
