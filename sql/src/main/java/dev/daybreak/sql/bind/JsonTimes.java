package dev.daybreak.sql.bind;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Dialect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A definition that 0.4.0 stored gets dates and timestamps of JSON strings that are now text. So
 * does one in DuckDB's dialect, of a table that has been read for Spark's. Within nested values,
 * the first keeps every string as text, and the fields in the files' order.
 */
final class JsonTimes {
  private JsonTimes() {}

  /** The type in which the place that is being bound reads a column from the files. */
  static Type scannedType(Field column, TableSchema table, Context context) {
    return context.origin.lenient()
            && column.type().nested()
            && table.text().quotedTimes().get(column.name()) instanceof Type former
        ? former
        : column.type();
  }

  /** Null if the place that is being bound takes the column as it is. */
  static @Nullable Expr of(Symbol column, TableSchema table, Context context) {
    boolean readForSpark = !context.spark && table.text().options().readBySpark();
    if (!(context.origin.lenient() || readForSpark)
        || !(table.text().quotedTimes().get(column.name()) instanceof Type type)
        || type.nested()) {
      return null;
    }
    Expr trimmed = Dialect.DUCKDB.call("trim", List.of(column));
    Expr text = Dialect.DUCKDB.call("nullif", List.of(trimmed, Literal.of("")));
    Expr exact = Coercion.to(Type.TIMESTAMPTZ_NS, text);
    Expr value = Coercion.to(type, exact);
    return Build.unless(
        Build.not(Comparisons.equal(value, exact)),
        "Column \"%s\" was inferred as %s, which would change a later value. Declare its type."
            .formatted(column.name(), type),
        value);
  }
}
