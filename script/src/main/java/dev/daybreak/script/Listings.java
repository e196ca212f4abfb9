package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.read.ListedFile;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers SHOW, with Spark's columns. A list has what its team may read or write, whole or not at
 * all.
 */
final class Listings {
  /** A session's setting that puts the name first, where clients that were made for Hive look. */
  static final String NAMES_FIRST = "daybreak.show.namesFirst";

  private static final String CATALOG = TableNames.CATALOG;

  private static final Pattern PLAIN = Pattern.compile("[\\p{L}\\p{N}_*]*");

  private final Binding binding;
  private final CatalogLookup lookup;
  private final Spelling spelling;

  Listings(Binding binding) {
    this.binding = binding;
    lookup = CatalogNames.forShowing(binding.resources());
    spelling = Spelling.of(binding);
  }

  Bound show(CatalogStatement.Show show) {
    Predicate<String> wanted = matcher(show.pattern());
    return (switch (show.what()) {
          case CATALOGS -> column("catalog", Stream.of(CATALOG).filter(wanted));
          case CURRENT_SCHEMA ->
              TextRows.of("catalog", "namespace").add(CATALOG, binding.session().namespace());
          case SCHEMAS -> column("namespace", schemas(show.in()).stream().filter(wanted));
          case TABLES -> names(show.in(), wanted, true);
          case VIEWS -> names(show.in(), wanted, false);
          case TABLES_EXTENDED -> extended(CatalogNames.schema(show.in(), binding).name(), wanted);
          case FUNCTIONS ->
              column(
                  "function",
                  Stream.concat(
                      contents(show.in(), wanted).functionNames(),
                      temporary(SessionState.Kind.FUNCTION).filter(wanted)));
          case COLUMNS ->
              column(
                  "col_name",
                  new Descriptions(binding)
                      .subject(requireNonNull(show.in())).columns().stream()
                          .map(TableInfo.Column::name));
          case PROPERTIES -> properties(requireNonNull(show.in()), show.pattern());
          case PARTITIONS -> column("partition", partitions(requireNonNull(show.in())));
          case CREATE_TABLE ->
              column("createtab_stmt", Stream.of(creation(requireNonNull(show.in()))));
        })
        .done();
  }

  /**
   * As in Spark, bars separate regular expressions, in which a star stands for any text. Case is
   * ignored, and so is an expression that is malformed.
   */
  private Predicate<String> matcher(@Nullable String pattern) {
    if (pattern == null) {
      return _ -> true;
    }
    List<String> alternatives = List.of(pattern.strip().split("\\|", -1));
    return name ->
        alternatives.stream()
            .anyMatch(
                each ->
                    PLAIN.matcher(each).matches()
                        ? matches(NameCase.fold(each).split("\\*", -1), NameCase.fold(name))
                        : matchesExpression(each, name));
  }

  /** The kernel of RLIKE has bounds, and can be stopped. */
  private boolean matchesExpression(String pattern, String name) {
    String whole = "(?i)^" + pattern.replace("*", ".*") + "$";
    List<Expr> args = List.of(Literal.of(name), Literal.of(whole));
    var spark = new SparkDialect(true, ZoneOffset.UTC);
    try {
      return binding
          .resources()
          .withinBudget(List.of(), () -> Constants.evaluate(spark.call("rlike", args)))
          .equals(Exprs.TRUE);
    } catch (JobException e) {
      if (e.code() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      return false;
    }
  }

  private static boolean matches(String[] pieces, String name) {
    if (pieces.length == 1 || !name.startsWith(pieces[0])) {
      return name.equals(pieces[0]);
    }
    int at = pieces[0].length();
    for (int i = 1; i < pieces.length - 1; i++) {
      at = name.indexOf(pieces[i], at);
      if (at < 0) {
        return false;
      }
      at += pieces[i].length();
    }
    return name.substring(at).endsWith(pieces[pieces.length - 1]);
  }

  private static TextRows column(String name, Stream<String> values) {
    TextRows rows = TextRows.of(name);
    values.forEach(rows::add);
    return rows;
  }

  private List<String> schemas(@Nullable Name parent) {
    if (!binding.resources().catalog().exists()) {
      return List.of(SessionState.INITIAL.namespace());
    }
    return lookup.schemas(
        parent == null || NameCase.same(parent.toString(), CATALOG)
            ? null
            : CatalogNames.schema(parent, binding).name());
  }

  /** A session starts in {@code default}, which a REST catalog need not have. */
  private CatalogLookup.Contents contents(@Nullable Name schema, Predicate<String> wanted) {
    String name = schema == null ? binding.session().namespace() : TableNames.schema(schema);
    boolean none =
        name.equals(SessionState.INITIAL.namespace())
            && (!binding.resources().catalog().exists() || lookup.schema(name).isEmpty());
    return none
        ? CatalogLookup.Contents.NONE
        : lookup.contents(CatalogNames.schema(schema, binding).name(), true, wanted);
  }

  private Stream<String> temporary(SessionState.Kind kind) {
    return binding.session().definitions().stream()
        .filter(each -> each.kind() == kind)
        .map(SessionState.Definition::name)
        .sorted();
  }

  private TextRows names(@Nullable Name schema, Predicate<String> wanted, boolean withTables) {
    CatalogLookup.Contents held = contents(schema, wanted);
    Stream<String> stored =
        Stream.concat(
            withTables
                ? Stream.concat(
                    held.tables().stream().map(TableInfo::name), held.damaged().stream())
                : Stream.empty(),
            held.viewNames());
    Stream<String> temporary =
        Stream.concat(
            withTables ? binding.resources().tableNames().stream().sorted() : Stream.empty(),
            temporary(SessionState.Kind.VIEW));
    record Listed(String schema, String last) {}
    Stream<Listed> unusable =
        withTables && binding.resources().catalog().exists()
            ? lookup
                .schema(schema == null ? binding.session().namespace() : TableNames.schema(schema))
                .stream()
                .flatMap(
                    in ->
                        lookup.unusableTables(in.name()).stream()
                            .map(last -> new Listed(in.name(), last)))
            : Stream.empty();
    List<Listed> names =
        Stream.concat(
                Stream.concat(stored.sorted(), temporary)
                    .map(
                        each ->
                            new Listed(
                                each.substring(0, Math.max(0, each.lastIndexOf('.'))), last(each))),
                unusable)
            .filter(each -> wanted.test(each.last()))
            .toList();
    if (!spelling.spark()) {
      return column("name", names.stream().map(Listed::last));
    }
    boolean namesFirst = binding.setting(NAMES_FIRST).filter("true"::equals).isPresent();
    var name = new Field(withTables ? "tableName" : "viewName", Type.VARCHAR);
    var namespace = new Field("namespace", Type.VARCHAR);
    var rows =
        new TextRows(
            List.of(
                namesFirst ? name : namespace,
                namesFirst ? namespace : name,
                new Field("isTemporary", Type.BOOLEAN)));
    for (Listed each : names) {
      String in = each.schema();
      rows.add(namesFirst ? each.last() : in, namesFirst ? in : each.last(), in.isEmpty());
    }
    return rows;
  }

  private static String last(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /** dbt searches the last column for what it needs, so no comment or query is in it. */
  private TextRows extended(String schema, Predicate<String> wanted) {
    CatalogLookup.Contents held = lookup.contents(schema, true, wanted);
    Map<String, String> information = new TreeMap<>();
    for (TableInfo table : held.tables()) {
      information.put(
          last(table.name()),
          "Type: MANAGED\nProvider: iceberg\nLocation: %s\n%s"
              .formatted(table.folder(), tree(table.columns())));
    }
    held.damaged()
        .forEach(name -> information.put(last(name), "Type: MANAGED\nProvider: iceberg\n"));
    held.damagedViews().forEach(name -> information.putIfAbsent(last(name), "Type: VIEW\n"));
    for (CatalogLookup.Stored view : held.views()) {
      information.putIfAbsent(
          last(view.name()), "Type: VIEW\n" + tree(Descriptions.columnsOf(view, binding)));
    }
    var rows =
        new TextRows(
            List.of(
                new Field("namespace", Type.VARCHAR),
                new Field("tableName", Type.VARCHAR),
                new Field("isTemporary", Type.BOOLEAN),
                new Field("information", Type.VARCHAR)));
    // Spark's metastore has names in lower case, and dbt stops at any other spelling.
    Map<String, Long> twins =
        information.keySet().stream()
            .collect(Collectors.groupingBy(NameCase::fold, Collectors.counting()));
    String in = NameCase.fold(schema);
    information.forEach(
        (spelt, rest) -> {
          String name =
              twins.getOrDefault(NameCase.fold(spelt), 0L) > 1 ? spelt : NameCase.fold(spelt);
          rows.add(in, name, false, "Database: %s\nTable: %s\n%s".formatted(in, name, rest));
        });
    return rows;
  }

  private String tree(List<TableInfo.Column> columns) {
    return columns.stream()
        .map(
            column ->
                " |-- %s: %s (nullable = %b)\n"
                    .formatted(column.name(), spelling.type(column.type()), !column.required()))
        .collect(Collectors.joining("", "Schema: root\n", ""));
  }

  private TableInfo table(Name name) {
    String wanted = binding.tableName(name);
    return lookup.table(wanted).orElseThrow(() -> CatalogNames.missing("table", wanted));
  }

  private Stream<String> partitions(Name name) {
    return ExternalTable.named(name, binding).orElse(null) instanceof ExternalTable external
        ? external.partitions(name)
        : partitions(table(name));
  }

  private Stream<String> partitions(TableInfo table) {
    if (table.partitioning().isEmpty()) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, table.name() + " is not partitioned.");
    }
    return CatalogNames.forReading(binding.resources()).files(table).stream()
        .filter(ListedFile::isData)
        .map(ListedFile::folder)
        .distinct()
        .sorted();
  }

  private TextRows properties(Name name, @Nullable String key) {
    Map<String, String> all = new Descriptions(binding).subject(name).properties();
    TextRows rows = TextRows.of("key", "value");
    if (key != null) {
      return rows.add(
          key, all.getOrDefault(key, "Table %s does not have property: %s".formatted(name, key)));
    }
    all.forEach(rows::add);
    return rows;
  }

  private String creation(Name name) {
    return lookup.stored(StoredSql.Kind.VIEW, binding.tableName(name)).orElse(null)
            instanceof CatalogLookup.Stored view
        ? spelling.creation(Descriptions.readable(view, binding))
        : spelling.creation(table(name));
  }
}
