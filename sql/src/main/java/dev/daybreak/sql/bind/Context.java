package dev.daybreak.sql.bind;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.bind.expression.NamingColumns;
import dev.daybreak.sql.bind.expression.RandomFunctions;
import dev.daybreak.sql.bind.expression.RowValues;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.LateColumns;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.TableColumn;
import dev.daybreak.sql.bind.select.RowBounds;
import dev.daybreak.sql.bind.subquery.Laterals;
import dev.daybreak.sql.bind.subquery.Subqueries;
import dev.daybreak.sql.rewrite.flags.FlagBarriers;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Nested;
import dev.daybreak.sql.scalar.TimeFunctions;
import dev.daybreak.sql.scalar.Unrounded;
import dev.daybreak.sql.scalar.spark.JsonFieldOrder;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.sql.syntax.ViewRows;
import dev.daybreak.sql.tree.TreeContext;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all parts of one statement share while it is bound. */
public final class Context extends TreeContext {
  public final Map<String, TableSchema> tables;

  /** The values of the variables that earlier statements of the script have set. */
  public final Map<String, Literal> variables;

  /** Of the statement, or of the view or function that is being bound. So are the next three. */
  public Origin origin;

  public SqlText text;
  public Dialect dialect;

  /** Whether names and clauses follow Spark's rules. Those of values are the dialect's. */
  public boolean spark;

  public final Subqueries subqueries = new Subqueries(this);
  public final RowValues rowValues = new RowValues(this);
  public final RandomFunctions random;
  public final FlagBarriers flags = new FlagBarriers();

  /** For the columns with no value that are not bound as the keyword NULL. */
  public final Map<TableColumn, Type> valuelessTypes;

  /** Whether the query is bound only to see which outputs follow those types. Views do too. */
  public boolean seeksGuesses;

  /** Each column of an outer query that a subquery has named outside an aggregate. */
  public final List<Column> outerColumnsNamed = new ArrayList<>();

  public final RowBounds rowBounds = new RowBounds();

  public final LateColumns lateColumns = new LateColumns();
  public final Laterals laterals = new Laterals(this);

  /** The calls that {@code TimeWindows} has made a column for. */
  public final Set<Invocation> timeWindows = Sets.newIdentityHashSet();

  /** The parameters whose values are written as numbers are, by identity. */
  public final Set<Expr> numberParameters = Sets.newIdentityHashSet();

  public Session session = Session.EMPTY;
  int definitionDepth;

  /** The statement's columns, once it is bound. */
  List<Column> outputs = List.of();

  ViewRows.@Nullable Naming outputNaming;

  /** Of the expression that is being bound, through any functions that the script defines. */
  public int expressionDepth;

  public int expressionsBound;

  public final NamingColumns naming = new NamingColumns();

  /** In Spark's dialect, the value of each node, since a column's name can depend on types. */
  public final IdentityHashMap<Expression, Expr> boundParts = new IdentityHashMap<>();

  /** The names of columns that stand in for Spark's, and so must not reach the output. */
  public final Map<String, Expression> unknownNames = new HashMap<>();

  /** Spark reads this setting as a query runs, so the statement's holds within views too. */
  private final boolean lastKeyWins;

  /** The same goes for timeParserPolicy. Null unless that is LEGACY. */
  private final @Nullable LocalDate legacyToday;

  /** Of the statement. Within a view too, the session's functions tell of that one. */
  private final Origin reader;

  private final String user;

  private ZonedDateTime now;

  Context(
      Script script,
      Map<String, TableSchema> tables,
      ZonedDateTime now,
      Map<TableColumn, Type> valuelessTypes) {
    this.valuelessTypes = valuelessTypes;
    this.tables = tables;
    this.variables = script.variables();
    this.now = now;
    this.lastKeyWins = script.origin().spark() instanceof SparkSettings own && own.lastKeyWins();
    this.legacyToday = script.origin().hasLegacyTimes() ? now.toLocalDate() : null;
    this.user = script.user();
    this.reader = script.origin();
    this.random = new RandomFunctions(script, this);
    enter(script.origin());
  }

  /** Binds what was written elsewhere in the script, under the settings that held there. */
  <T> T within(Origin other, Supplier<T> step) {
    Origin caller = origin;
    enter(other);
    try {
      return step.get();
    } finally {
      enter(caller);
    }
  }

  private void enter(Origin other) {
    SparkSettings settings = other.spark();
    origin = other;
    text = other.text();
    spark = settings != null;
    dialect =
        settings == null
            ? Dialect.DUCKDB
            : new SparkDialect(
                settings.ansi(),
                settings.zone(),
                lastKeyWins,
                legacyToday,
                new JsonFieldOrder(tables.values()));
    now = settings == null ? now : now.withZoneSameInstant(settings.zone());
  }

  /** The value of a function without arguments, if it reads the pinned clock or the session. */
  public Optional<Expr> clock(String name) {
    return ofStatement(name).map(naming::fleeting);
  }

  private Optional<Expr> ofStatement(String name) {
    if (!spark) {
      return TimeFunctions.clock(name, now.toLocalDateTime());
    }
    return switch (name) {
      case "current_date", "curdate" -> TimeFunctions.clock("current_date", now.toLocalDateTime());
      case "localtimestamp" -> TimeFunctions.clock(name, now.toLocalDateTime());
      case "current_timestamp", "now" ->
          TimeFunctions.clock(name, LocalDateTime.ofInstant(now.toInstant(), ZoneOffset.UTC));
      case "current_database", "current_schema" ->
          Optional.of(Literal.of(requireNonNullElse(reader.namespace(), "default")));
      case "current_timezone" ->
          Optional.ofNullable(reader.spark())
              .map(own -> new SparkDialect(own.ansi(), own.zone()).call(name, List.of()));
      case "current_user", "session_user", "user" -> Optional.of(Literal.of(user));
      case "current_catalog" -> Optional.of(Literal.of(TableNames.CATALOG));
      case "unix_timestamp" -> Optional.of(Build.bigint(now.toEpochSecond()));
      default -> Optional.empty();
    };
  }

  public Expr cast(Expr value, Type type) {
    return dialect.cast(Function.CAST, value, type);
  }

  public Expr equal(Expr left, Expr right) {
    return dialect.call("=", List.of(left, right));
  }

  /**
   * The values of one column, cast to one type.
   *
   * @param ofSets whether they are the sides of a set operation, and not rows of VALUES
   */
  List<Expr> unify(List<Expr> values, boolean ofSets) {
    if (spark && !values.stream().allMatch(Literals::isKeywordNull)) {
      return ofSets
          ? unifyInTurn(values, (first, second) -> dialect.unify(List.of(first, second)).getLast())
          : dialect.unify(values);
    }
    Type type = Coercion.common(values, ofSets);
    return values.stream().map(value -> Unrounded.to(type, value)).toList();
  }

  /** As {@link #unify}, for the sides of a UNION. */
  List<Expr> unite(List<Expr> values) {
    return dialect instanceof SparkDialect session
            && !values.stream().allMatch(Literals::isKeywordNull)
        ? unifyInTurn(values, session::unitedWith)
        : unify(values, true);
  }

  /** Spark widens one UNION after another, so 1, 2.50 and 'x' meet as '1.00', '2.50' and 'x'. */
  private List<Expr> unifyInTurn(List<Expr> values, BinaryOperator<Expr> widen) {
    List<Expr> done = new ArrayList<>(List.of(Nested.part(values.getFirst())));
    for (Expr value : values.subList(1, values.size())) {
      Expr next = widen.apply(done.getLast(), value);
      done.replaceAll(
          earlier -> earlier.type().equals(next.type()) ? earlier : cast(earlier, next.type()));
      done.add(next);
    }
    return done;
  }

  /** Notes a name that is resolved in the scope. */
  public void resolving(Name name, Scope scope) {
    lateColumns.note(scope.tablesPassedBy(name), name.last(), scope.isOuter(name));
  }

  /** A table's column as a query sees it. To Spark's dialect, a stored HUGEINT is a decimal. */
  public Expr asWritten(Symbol column, TableSchema table) {
    return !spark && table.fieldIds() instanceof FieldIds ids
        ? Coercion.to(ids.writtenType(new Field(column.name(), column.type())), column)
        : column;
  }
}
