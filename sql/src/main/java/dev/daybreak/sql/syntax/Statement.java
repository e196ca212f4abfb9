package dev.daybreak.sql.syntax;

/** What stands between two semicolons. */
public sealed interface Statement extends Syntax permits Query, Statement.Command {
  /**
   * A statement whose syntax is checked, but which no job can run.
   *
   * @param name such as MERGE or CREATE TABLE
   */
  record Command(Position at, String name) implements Statement {}
}
