package dev.daybreak.sql.syntax;

import com.google.common.base.Ascii;
import dev.daybreak.sql.grammar.SqlParser.CreateFunctionContext;
import dev.daybreak.sql.grammar.SqlParser.CreateSchemaContext;
import dev.daybreak.sql.grammar.SqlParser.CreateTableContext;
import dev.daybreak.sql.grammar.SqlParser.CreateViewContext;
import dev.daybreak.sql.grammar.SqlParser.SetVariableContext;
import dev.daybreak.sql.grammar.SqlParser.SimpleQueryContext;
import dev.daybreak.sql.grammar.SqlParser.StatementContext;
import org.antlr.v4.runtime.ParserRuleContext;

/** Reads the grammar's statements. */
final class StatementReader {
  private final QueryReader queries;

  StatementReader(Terminals terminals) {
    this.queries = new QueryReader(terminals);
  }

  Statement statement(StatementContext rule) {
    Position at = Position.of(rule);
    if (rule.queryTerm() != null) {
      SimpleQueryContext simple = rule.queryTerm().simpleQuery();
      return simple != null && !simple.insert().isEmpty()
          ? new Statement.Command(at, "INSERT")
          : queries.with(
              rule.with(), queries.rest(queries.term(rule.queryTerm()), rule.queryRest()));
    }
    ParserRuleContext command = rule.change() == null ? rule.command() : rule.change();
    return new Statement.Command(
        at,
        switch (command) {
          case CreateTableContext _ -> "CREATE TABLE";
          case CreateViewContext _ -> "CREATE VIEW";
          case CreateFunctionContext _ -> "CREATE FUNCTION";
          case CreateSchemaContext _ -> "CREATE SCHEMA";
          case SetVariableContext _ -> "SET VARIABLE";
          default -> Ascii.toUpperCase(command.getStart().getText());
        });
  }
}
