package dev.daybreak.sql.bind;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import java.util.List;
import java.util.Set;

/**
 * A nested JSON string such as {@code 2026-01-31T08:00:00Z} is text, so that it keeps its spelling.
 * Yet {@code p.seen < '2026-01-31 12:00:00'} must hold for it, as in DuckDB. So it is compared with
 * constants as a time, wherever both are times.
 */
public final class TimeComparisons {
  private TimeComparisons() {}

  /** Takes the query's comparisons of such text. */
  public static Select apply(Select select, Set<Call> comparisons) {
    if (comparisons.isEmpty()) {
      return select;
    }
    Node root =
        Nodes.rewrite(
            select.root(), node -> Trees.mapExprs(node, expr -> apply(expr, comparisons)));
    return new Select(root, select.columns(), select.names(), select.order(), select.nextId());
  }

  private static Expr apply(Expr expr, Set<Call> comparisons) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    List<Expr> args = call.args().stream().map(arg -> apply(arg, comparisons)).toList();
    var asText = new Call(call.function(), args, call.type());
    return comparisons.contains(call) ? asTimes(asText) : asText;
  }

  private static Expr asTimes(Call asText) {
    for (Type type : List.of(Type.TIMESTAMPTZ, Type.TIME)) {
      List<Expr> times =
          asText.args().stream()
              .map(arg -> Constants.fold(Call.of(Function.TRY_CAST, type, arg)))
              .toList();
      long constants =
          times.stream()
              .filter(time -> time instanceof Literal && !(time instanceof Literal.Null))
              .count();
      if (constants == times.size() - 1) {
        return Build.coalesce(new Call(asText.function(), times, Type.BOOLEAN), asText);
      }
    }
    return asText;
  }
}
