package dev.daybreak.sql.bind;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.syntax.Names;

/**
 * A name for a value.
 *
 * @param table the alias that may qualify the name, or empty
 * @param value a symbol, or the NULL that has no type yet
 * @param qualifiedOnly whether USING has merged it with another, so that it needs its table's name
 */
record Column(String table, String name, Expr value, boolean qualifiedOnly) {
  static Column of(String name, Expr value) {
    return new Column("", name, value, false);
  }

  Column with(Expr other) {
    return new Column(table, name, other, qualifiedOnly);
  }

  Column hidden() {
    return new Column(table, name, value, true);
  }

  /** A table's name may be given with or without its namespace. */
  boolean isIn(String qualifier) {
    return NameCase.same(table, qualifier)
        || Names.fold(table).endsWith("." + Names.fold(qualifier));
  }
}
