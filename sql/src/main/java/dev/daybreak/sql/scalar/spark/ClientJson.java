package dev.daybreak.sql.scalar.spark;

import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.Map;

/**
 * A nested value as a SQL client gets it. Unlike to_json, it takes every type and rounds nothing.
 */
public final class ClientJson {
  private ClientJson() {}

  public static Expr of(Expr value, SparkDialect spark) {
    Type printable = printable(value.type());
    return SparkCall.kernel(
        false,
        "to_json",
        Type.VARCHAR,
        printable.equals(value.type()) ? value : spark.cast(Function.CAST, value, printable),
        Literal.of(false),
        Literal.of(spark.zone().getId()),
        Literal.of(DocumentOptions.pack(Map.of(DocumentOptions.EXACT_TIMES, "true"))));
  }

  private static Type printable(Type type) {
    if (type.interval() || type.equals(Type.TIME)) {
      return Type.VARCHAR;
    }
    return type.nested()
        ? type.holding(type.children().stream().map(child -> printable(child.type())).toList())
        : type;
  }
}
