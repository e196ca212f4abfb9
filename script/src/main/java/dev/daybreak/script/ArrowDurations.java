package dev.daybreak.script;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Type;
import java.util.List;

/**
 * Parquet's interval has no sign and no microseconds. So for a client that makes Arrow's durations,
 * each travels as a struct, which the client knows by the name of its one field.
 */
public final class ArrowDurations {
  private static final String FIELD = "daybreak:microseconds";

  private ArrowDurations() {}

  public static Query of(Query query) {
    return ResultColumns.converted(query, column -> carried(column, carrierOf(column.type())));
  }

  private static Type carrierOf(Type type) {
    if (type.nested()) {
      return type.holding(type.children().stream().map(part -> carrierOf(part.type())).toList());
    }
    return type.interval() ? Type.struct(List.of(new Field(FIELD, Type.BIGINT))) : type;
  }

  private static Expr carried(Expr value, Type carrier) {
    if (value.type().equals(carrier)) {
      return value;
    }
    return value.type().interval()
        ? NestedExprs.struct(
            List.of(FIELD), List.of(Call.of(Function.REINTERPRET, Type.BIGINT, value)))
        : NestedExprs.convert(value, carrier, ArrowDurations::carried);
  }
}
