package dev.daybreak.sql.syntax;

import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** One item of an ORDER BY. Nulls are last unless it says otherwise, in either direction. */
public record OrderItem(SqlNode value, boolean descending, boolean nullsFirst) {
  public static OrderItem of(SqlNode item) {
    return switch (item.getKind()) {
      case NULLS_FIRST, NULLS_LAST -> {
        OrderItem inner = of(((SqlCall) item).operand(0));
        yield new OrderItem(inner.value, inner.descending, item.getKind() == SqlKind.NULLS_FIRST);
      }
      case DESCENDING -> new OrderItem(((SqlCall) item).operand(0), true, false);
      default -> new OrderItem(item, false, false);
    };
  }
}
