package dev.daybreak.sql.syntax;

import dev.daybreak.plan.WindowCall;
import dev.daybreak.sql.syntax.Expression.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What follows OVER. */
public sealed interface Window extends Syntax {
  record Reference(Position at, String name) implements Window {}

  /** A window in parentheses, which may add to a named base. */
  record Specification(
      Position at,
      @Nullable Reference base,
      List<Expression> partition,
      List<OrderItem> order,
      @Nullable Frame frame)
      implements Window {}

  record Frame(boolean rows, Bound start, Bound end) {}

  record Bound(WindowCall.Side side, @Nullable Expression offset) {}

  /** An item of the WINDOW clause. */
  record Declaration(Name name, Specification window) {}
}
