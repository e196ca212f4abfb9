package dev.daybreak.sql.bind;

import com.google.common.collect.Sets;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import java.util.HashSet;
import java.util.Set;

/**
 * In DuckDB's dialect, the lists that a function of Spark's has made. Their subscripts count from
 * 0, also under a name, and in the lists that are made of them.
 */
final class SparkLists {
  /** A marked list is a COALESCE of it and one of these nulls, which are known by identity. */
  private final Set<Expr> marks = Sets.newIdentityHashSet();

  private final Set<Symbol> columns = new HashSet<>();

  Expr marked(Expr list) {
    Literal mark = new Literal.Null(list.type());
    marks.add(mark);
    return Build.coalesce(list, mark);
  }

  /** Notes that a new column has this value. */
  void pass(Expr value, Symbol column) {
    if (has(value)) {
      columns.add(column);
    }
  }

  /** A list in brackets is DuckDB's, whatever it holds. */
  boolean has(Expr value) {
    return !marks.isEmpty()
        && value.type().nested()
        && switch (value) {
          case Symbol column -> columns.contains(column);
          case Literal _ -> marks.contains(value);
          case Call call -> !isWrittenList(call) && call.args().stream().anyMatch(this::has);
        };
  }

  private static boolean isWrittenList(Call call) {
    return call.function() == Function.MAKE_NESTED && call.type().kind() == Type.Kind.ARRAY;
  }
}
