package dev.daybreak.script;

import dev.daybreak.plan.Literal;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Change;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Statement;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows a session through a script that has not run, as far as the text alone tells. */
final class Foresight {
  /** Stands for a variable's value that only running can tell. It can be part of a name. */
  private static final String UNKNOWN = "daybreak_unknown_value";

  private static final int MAX_NAME_CHARS = 4096;

  private Foresight() {}

  /** Settings, the namespace and the variables that may spell names are as they will be. */
  static SessionState after(Statement statement, SessionState session, Environment environment) {
    return switch (statement) {
      case Statement.Setting setting -> Settings.after(setting, session, environment);
      case Statement.Reset reset -> Settings.after(reset, session);
      case Statement.Use use -> session.using(use.namespace().toString());
      case Statement.Variable variable ->
          session.withVariable(variable.name(), Literal.of(textOf(variable.value(), session)));
      case Statement.SetVariables several -> {
        SessionState next = session;
        for (Name name : several.names()) {
          next = next.withVariable(name.last(), Literal.of(UNKNOWN));
        }
        yield next;
      }
      default -> session;
    };
  }

  private static String textOf(Expression value, SessionState session) {
    String text =
        switch (value) {
          case Expression.Text written -> written.value();
          case Expression.Numeral number when number.isInteger() -> number.written();
          case Name name -> Variables.textOf(session, Names.fold(name.toString())).orElse(UNKNOWN);
          case Invocation call when call.name().equals("||") || call.name().equals("concat") ->
              call.args().stream().map(part -> textOf(part, session)).collect(Collectors.joining());
          default -> UNKNOWN;
        };
    return text.length() > MAX_NAME_CHARS ? UNKNOWN : text;
  }

  /** The tables that a statement changes. After a restore, they show whether it has run. */
  static List<Name> targetsOf(Statement statement) {
    return switch (statement) {
      case RowChange change -> change.changes().stream().map(Change::table).toList();
      case CatalogStatement.CreateTable create -> List.of(create.name());
      case CatalogStatement.Alter alter when alter.kind() == CatalogStatement.Kind.TABLE ->
          List.of(alter.name());
      case CatalogStatement.Rename rename -> List.of(rename.name(), rename.to());
      case CatalogStatement.Drop drop when drop.kind() == CatalogStatement.Kind.TABLE ->
          List.of(drop.name());
      default -> List.of();
    };
  }

  /** What a statement may take away or overwrite without leaving a trace in a table. */
  record Undone(CatalogStatement.Kind kind, Name name) {
    boolean isKnown() {
      return !name.toString().contains(UNKNOWN);
    }
  }

  static @Nullable Undone undoneBy(Statement statement) {
    return switch (statement) {
      case CatalogStatement.Drop drop -> new Undone(drop.kind(), drop.name());
      case Statement.DropView drop ->
          new Undone(CatalogStatement.Kind.VIEW, new Name(drop.at(), drop.name()));
      case CatalogStatement.Rename rename -> new Undone(CatalogStatement.Kind.TABLE, rename.name());
      case CatalogStatement.Alter alter ->
          // ALTER TABLE may also name a view.
          new Undone(
              alter.kind() == CatalogStatement.Kind.SCHEMA
                  ? alter.kind()
                  : CatalogStatement.Kind.VIEW,
              alter.name());
      case CatalogStatement.CreateView view
          when view.ifTaken() == CatalogStatement.IfTaken.REPLACE ->
          new Undone(CatalogStatement.Kind.VIEW, view.name());
      case CatalogStatement.CreateFunction function
          when function.ifTaken() == CatalogStatement.IfTaken.REPLACE ->
          new Undone(CatalogStatement.Kind.FUNCTION, function.name());
      default -> null;
    };
  }

  /** Refuses a statement whose target only running could tell. */
  static void requireKnownTargets(Statement statement, SqlText text) {
    for (Name name :
        statement instanceof Statement.Use use ? List.of(use.namespace()) : targetsOf(statement)) {
      if (name.toString().contains(UNKNOWN)) {
        throw text.unsupported(
            name, "In the name of what is changed, a variable that is more than joined strings");
      }
    }
  }
}
