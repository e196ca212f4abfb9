package dev.daybreak.sql.syntax;

import java.util.List;

/** A statement that changes a table's rows: INSERT, MERGE, UPDATE or DELETE. */
public sealed interface RowChange extends Statement {
  /** The names, values and queries in it, in written order. */
  List<Syntax> parts();

  /** One whose syntax is checked, but which no job can run. */
  record Unsupported(Position at, String name) implements RowChange {
    @Override
    public List<Syntax> parts() {
      return List.of();
    }
  }
}
