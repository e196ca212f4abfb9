package dev.daybreak.sql.syntax;

import com.google.common.base.Ascii;
import dev.daybreak.sql.grammar.SqlParser.StatementContext;

/** Reads the grammar's statements that change a table's rows. */
record RowChangeReader(Terminals terminals, QueryReader queries) {
  /** Whether the statement is such a one. Hive's may start with FROM. */
  static boolean reads(StatementContext rule) {
    return rule.change() != null
        || (rule.queryTerm() != null
            && rule.queryTerm().simpleQuery() != null
            && !rule.queryTerm().simpleQuery().insert().isEmpty());
  }

  RowChange read(StatementContext rule) {
    return new RowChange.Unsupported(
        Position.of(rule),
        rule.change() == null ? "INSERT" : Ascii.toUpperCase(rule.change().getStart().getText()));
  }
}
