package dev.daybreak.script;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.CatalogStatement.Kind;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.TypeName;
import dev.daybreak.storage.iceberg.CatalogLookup;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;

/** Follows a session through a script that has not run, as far as the text alone tells. */
final class Foresight {
  /** Stands for a variable's value that only running can tell. It can be part of a name. */
  static final String UNKNOWN = "daybreak_unknown_value";

  /** Stands for a type that only running can tell: it counts as neither text nor an integer. */
  private static final Type UNKNOWN_TYPE = Type.DOUBLE;

  private static final int MAX_NAME_CHARS = 4096;

  private Foresight() {}

  /** Settings, the namespace and the variables that may spell names are as they will be. */
  static SessionState after(Statement statement, SessionState session, Environment environment) {
    return switch (statement) {
      case Statement.Setting setting -> Settings.after(setting, session, environment);
      case Statement.Reset reset -> Settings.after(reset, session);
      case Statement.Use use ->
          session.using(CatalogNames.used(use.namespace(), session, written -> written));
      case Statement.Variable variable ->
          session.withVariable(variable.name(), valueOf(variable, session, environment));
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

  /** Its text, with the type that later values are cast to. */
  private static Literal valueOf(
      Statement.Variable variable, SessionState session, Environment environment) {
    Type type =
        switch (variable.value()) {
          case Expression.Numeral number when number.isInteger() -> Type.BIGINT;
          case Expression.Text _ -> Type.VARCHAR;
          case Invocation call when joins(call) -> Type.VARCHAR;
          default -> UNKNOWN_TYPE;
        };
    if (variable.type() instanceof TypeName declared) {
      type =
          (environment.language() == Language.SPARK
                  ? new SparkDialect(true, ZoneOffset.UTC)
                  : Dialect.DUCKDB)
              .type(declared);
    } else if (!variable.declares()
        && environment.language() == Language.SPARK
        && session.variables().get(Names.fold(variable.name())) instanceof Literal old) {
      type = old.type();
    }
    String text = textOf(variable.value(), session);
    boolean isCast = variable.type() != null || !variable.declares();
    if (isCast && !type.string() && !asInteger(text).equals(text)) {
      text = type.integral() ? asInteger(text) : UNKNOWN;
    }
    return new Literal.Text(type, text);
  }

  private static boolean joins(Invocation call) {
    return call.name().equals("||") || call.name().equals("concat");
  }

  private static String asInteger(String text) {
    return text.strip().replaceFirst("^\\+?0*(?=\\d)", "");
  }

  private static String textOf(Expression value, SessionState session) {
    String text =
        switch (value) {
          case Expression.Text written -> written.value();
          case Expression.Numeral number when number.isInteger() -> asInteger(number.written());
          case Name name -> Variables.textOf(session, Names.fold(name.toString())).orElse(UNKNOWN);
          case Invocation call when joins(call) -> joined(call.args(), session);
          default -> UNKNOWN;
        };
    return text.length() > MAX_NAME_CHARS ? UNKNOWN : text;
  }

  /** Stops once the text is too long for a name. */
  private static String joined(List<Expression> parts, SessionState session) {
    var text = new StringBuilder();
    for (int i = 0; i < parts.size() && text.length() <= MAX_NAME_CHARS; i++) {
      text.append(textOf(parts.get(i), session));
    }
    return text.toString();
  }

  /** What a statement does to a name. */
  enum Effect {
    CHANGES,
    CREATES,
    /** It creates one only if there is none. */
    ENSURES,
    REMOVES,
    /** It removes a schema with all that it holds, whatever that is by then. */
    CASCADES
  }

  /** A name that a statement acts on. */
  record Target(Kind kind, Name name, Effect effect) {
    boolean isKnown() {
      return !name.toString().contains(UNKNOWN);
    }
  }

  static List<Target> targetsOf(Statement statement, SessionState session) {
    return switch (statement) {
      case RowChange rows ->
          rows.changes().stream()
              .map(change -> new Target(Kind.TABLE, change.table(), Effect.CHANGES))
              .toList();
      case CatalogStatement.CreateTable create ->
          creation(Kind.TABLE, create.name(), create.ifTaken());
      case CatalogStatement.CreateView create ->
          creation(Kind.VIEW, create.name(), create.ifTaken());
      case Statement.Export export
          when export.table() instanceof CatalogStatement.CreateView create ->
          targetsOf(create, session);
      case CatalogStatement.CreateFunction create ->
          creation(Kind.FUNCTION, create.name(), create.ifTaken());
      case CatalogStatement.CreateSchema create ->
          creation(Kind.SCHEMA, create.name(), create.ifTaken());
      case CatalogStatement.Alter alter ->
          // ALTER TABLE may also name a view.
          (alter.kind() == Kind.TABLE ? Stream.of(Kind.TABLE, Kind.VIEW) : Stream.of(alter.kind()))
              .map(kind -> new Target(kind, alter.name(), Effect.CHANGES))
              .toList();
      // A look at its new name could take the table out of there.
      case CatalogStatement.Rename rename
          when CatalogLookup.isInTransit(rename.name().toString()) ->
          List.of(new Target(rename.kind(), rename.name(), Effect.REMOVES));
      case CatalogStatement.Rename rename ->
          List.of(
              new Target(rename.kind(), rename.name(), Effect.REMOVES),
              new Target(rename.kind(), destinationOf(rename), Effect.CREATES));
      case CatalogStatement.Drop drop ->
          List.of(
              new Target(
                  drop.kind(),
                  drop.name(),
                  drop.kind() == Kind.SCHEMA && drop.cascade() ? Effect.CASCADES : Effect.REMOVES));
      case Statement.DropView drop ->
          List.of(new Target(Kind.VIEW, new Name(drop.at(), drop.name()), Effect.REMOVES));
      case CatalogStatement.Call call ->
          Procedures.tableArgument(call).stream()
              .map(
                  table ->
                      new Target(
                          Kind.TABLE, Procedures.nameOf(textOf(table, session)), Effect.CHANGES))
              .toList();
      default -> List.of();
    };
  }

  private static List<Target> creation(Kind kind, Name name, CatalogStatement.IfTaken ifTaken) {
    return List.of(
        new Target(
            kind,
            name,
            ifTaken == CatalogStatement.IfTaken.KEEP || ifTaken == CatalogStatement.IfTaken.APPEND
                ? Effect.ENSURES
                : Effect.CREATES));
  }

  /** A bare new name is in the schema of the old one. */
  private static Name destinationOf(CatalogStatement.Rename rename) {
    List<String> old = rename.name().parts();
    return rename.to().isSimple()
        ? new Name(
            rename.to().at(), Nodes.concat(old.subList(0, old.size() - 1), rename.to().parts()))
        : rename.to();
  }

  /** Refuses a statement whose table only running could tell. */
  static void requireKnownTargets(Statement statement, SessionState session, SqlText text) {
    List<Name> names =
        switch (statement) {
          case Statement.Use use -> List.of(use.namespace());
          case CatalogStatement.Call _ -> List.of();
          default ->
              targetsOf(statement, session).stream()
                  .filter(target -> target.kind == Kind.TABLE)
                  .map(Target::name)
                  .toList();
        };
    for (Name name : names) {
      if (name.toString().contains(UNKNOWN)) {
        throw text.unsupported(
            name, "In the name of what is changed, a variable that is more than joined strings");
      }
    }
  }
}
