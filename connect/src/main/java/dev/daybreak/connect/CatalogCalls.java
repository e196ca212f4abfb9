package dev.daybreak.connect;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.Trees;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.bind.BuiltIns;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.sql.syntax.TypeName;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Catalog;
import org.apache.spark.connect.proto.CreateTable;
import org.jspecify.annotations.Nullable;

/** {@code spark.catalog}, in terms of SHOW and DESCRIBE. */
record CatalogCalls(Statements statements, String operation) {
  private static final Type NAMESPACE = Type.array(Type.VARCHAR);
  private static final List<Field> TABLE =
      List.of(
          text("name"),
          text("catalog"),
          new Field("namespace", NAMESPACE),
          text("description"),
          text("tableType"),
          flag("isTemporary"));
  private static final List<Field> FUNCTION =
      List.of(
          text("name"),
          text("catalog"),
          new Field("namespace", NAMESPACE),
          text("description"),
          text("className"),
          flag("isTemporary"));
  private static final List<Field> DATABASE =
      List.of(text("name"), text("catalog"), text("description"), text("locationUri"));
  private static final List<Field> COLUMN =
      List.of(
          text("name"),
          text("description"),
          text("dataType"),
          flag("nullable"),
          flag("isPartition"),
          flag("isBucket"),
          flag("isCluster"));

  LocalRows of(Catalog call) {
    return switch (call.getCatTypeCase()) {
      case CURRENT_CATALOG -> LocalRows.one("value", Type.VARCHAR, TableNames.CATALOG);
      case SET_CURRENT_CATALOG -> {
        if (!NameCase.same(call.getSetCurrentCatalog().getCatalogName(), TableNames.CATALOG)) {
          throw Failures.named(
              Failures.ANALYSIS,
              "CATALOG_NOT_FOUND",
              "The only catalog is " + TableNames.CATALOG + ".");
        }
        yield LocalRows.NONE;
      }
      case LIST_CATALOGS ->
          new LocalRows(
              List.of(text("name"), text("description")),
              statements.ask("SHOW CATALOGS" + like(call.getListCatalogs().getPattern())).stream()
                  .map(row -> Arrays.asList(row.getFirst(), null))
                  .toList());
      case CURRENT_DATABASE -> LocalRows.one("value", Type.VARCHAR, currentSchema());
      case SET_CURRENT_DATABASE -> run("USE " + Sql.name(call.getSetCurrentDatabase().getDbName()));
      case LIST_DATABASES ->
          new LocalRows(
              DATABASE,
              schemas(call.getListDatabases().getPattern()).stream().map(this::database).toList());
      case GET_DATABASE ->
          new LocalRows(DATABASE, List.of(database(call.getGetDatabase().getDbName())));
      case DATABASE_EXISTS ->
          truth(
              schemas("").stream()
                  .anyMatch(
                      NameCase.sameAs(
                          Trees.partsOf(call.getDatabaseExists().getDbName()).getLast())));
      case LIST_TABLES ->
          new LocalRows(
              TABLE, tables(call.getListTables().getDbName(), call.getListTables().getPattern()));
      case GET_TABLE ->
          new LocalRows(
              TABLE,
              List.of(
                  known(
                      within(call.getGetTable().getDbName(), call.getGetTable().getTableName()))));
      case TABLE_EXISTS ->
          truth(
              exists(
                  within(call.getTableExists().getDbName(), call.getTableExists().getTableName())));
      case LIST_COLUMNS ->
          columns(within(call.getListColumns().getDbName(), call.getListColumns().getTableName()));
      case LIST_FUNCTIONS ->
          new LocalRows(
              FUNCTION,
              functions(call.getListFunctions().getPattern()).stream()
                  .map(CatalogCalls::function)
                  .toList());
      case GET_FUNCTION ->
          new LocalRows(
              FUNCTION,
              List.of(
                  function(
                      functions("").stream()
                          .filter(
                              NameCase.sameAs(
                                  within(
                                      call.getGetFunction().getDbName(),
                                      call.getGetFunction().getFunctionName())))
                          .findFirst()
                          .orElseThrow(
                              () ->
                                  new JobException(
                                      ErrorCode.UNKNOWN_NAME,
                                      "There is no function %s."
                                          .formatted(call.getGetFunction().getFunctionName()))))));
      case FUNCTION_EXISTS ->
          truth(
              functions("").stream()
                  .anyMatch(
                      NameCase.sameAs(
                          within(
                              call.getFunctionExists().getDbName(),
                              call.getFunctionExists().getFunctionName()))));
      case DROP_TEMP_VIEW -> dropView(call.getDropTempView().getViewName());
      case DROP_GLOBAL_TEMP_VIEW ->
          dropView("global_temp." + call.getDropGlobalTempView().getViewName());
      case CREATE_TABLE -> create(call.getCreateTable());
      case IS_CACHED -> {
        var _ = known(call.getIsCached().getTableName());
        yield truth(
            statements
                .session
                .state()
                .cached
                .contains(Names.fold(Trees.partsOf(call.getIsCached().getTableName()).getLast())));
      }
      case CACHE_TABLE -> {
        var _ = known(call.getCacheTable().getTableName());
        yield run("CACHE LAZY TABLE " + Sql.name(call.getCacheTable().getTableName()));
      }
      case UNCACHE_TABLE -> {
        var _ = known(call.getUncacheTable().getTableName());
        yield run("UNCACHE TABLE " + Sql.name(call.getUncacheTable().getTableName()));
      }
      case CLEAR_CACHE -> run("CLEAR CACHE");
      case REFRESH_TABLE -> run("REFRESH TABLE " + Sql.name(call.getRefreshTable().getTableName()));
      case REFRESH_BY_PATH -> run("REFRESH " + Sql.text(call.getRefreshByPath().getPath()));
      case RECOVER_PARTITIONS ->
          run("REPAIR TABLE " + Sql.name(call.getRecoverPartitions().getTableName()));
      default -> throw Messages.unsupported(call.getCatTypeCase());
    };
  }

  boolean exists(String table) {
    return table(table).isPresent();
  }

  private List<@Nullable Object> known(String name) {
    return table(name)
        .orElseThrow(
            () ->
                new JobException(
                    ErrorCode.TABLE_NOT_FOUND, "There is no table %s.".formatted(name)));
  }

  private Optional<List<@Nullable Object>> table(String name) {
    List<String> parts = Trees.partsOf(name);
    String schema = parts.size() == 1 ? "" : parts.get(parts.size() - 2);
    if (!schema.matches("(?i)|global_temp")
        && schemas("").stream().noneMatch(NameCase.sameAs(schema))) {
      return Optional.empty();
    }
    return tables(
            schema.isEmpty() ? "" : Sql.word(schema),
            parts.getLast().matches("\\w+") ? parts.getLast() : "")
        .stream()
        .filter(
            row ->
                NameCase.same(String.valueOf(row.getFirst()), parts.getLast())
                    && (schema.matches("(?i)|global_temp") || Boolean.FALSE.equals(row.getLast())))
        .max(Comparator.comparing(row -> Boolean.TRUE.equals(row.getLast())));
  }

  private List<List<@Nullable Object>> tables(String schema, String pattern) {
    String in = (schema.isEmpty() ? "" : " IN " + Sql.name(schema)) + like(pattern);
    Set<List<@Nullable String>> views = new LinkedHashSet<>(statements.ask("SHOW VIEWS" + in));
    Set<List<@Nullable String>> all = new LinkedHashSet<>(statements.ask("SHOW TABLES" + in));
    all.addAll(views);
    return Views.withoutHidden(List.copyOf(all)).stream()
        .map(
            row -> {
              boolean temporary = "true".equals(row.get(2));
              String namespace = requireNonNullElse(row.get(0), "");
              return Arrays.<@Nullable Object>asList(
                  row.get(1),
                  temporary ? null : TableNames.CATALOG,
                  namespace.isEmpty() ? List.of() : List.of(namespace),
                  null,
                  temporary ? "TEMPORARY" : views.contains(row) ? "VIEW" : "MANAGED",
                  temporary);
            })
        .toList();
  }

  private LocalRows columns(String table) {
    List<List<@Nullable String>> all = statements.ask("DESCRIBE TABLE " + Sql.name(table));
    var own =
        all.stream()
            .takeWhile(row -> !requireNonNullElse(row.getFirst(), "").matches("|#.*"))
            .toList();
    var partitions =
        all.stream().skip(own.size()).map(row -> String.valueOf(row.getFirst())).toList();
    return new LocalRows(
        COLUMN,
        own.stream()
            .map(
                row ->
                    Arrays.<@Nullable Object>asList(
                        row.get(0),
                        row.get(2),
                        row.get(1),
                        true,
                        partitions.contains(row.get(0)),
                        false,
                        false))
            .toList());
  }

  private List<@Nullable Object> database(String name) {
    Map<String, @Nullable String> facts = new HashMap<>();
    statements
        .ask("DESCRIBE SCHEMA " + Sql.name(name))
        .forEach(row -> facts.put(String.valueOf(row.get(0)), row.get(1)));
    return Arrays.asList(
        facts.get("Namespace Name"),
        TableNames.CATALOG,
        facts.getOrDefault(
            "Comment",
            NameCase.same(String.valueOf(facts.get("Namespace Name")), "default")
                ? "default database"
                : ""),
        facts.get("Location"));
  }

  private List<String> schemas(String pattern) {
    return firstColumn("SHOW SCHEMAS" + like(pattern));
  }

  private List<String> functions(String pattern) {
    var spark = new SparkDialect(true, java.time.ZoneOffset.UTC);
    Stream<String> builtIn =
        Stream.of(spark.functions(), spark.aggregates(), BuiltIns.windowFunctions())
            .flatMap(Set::stream)
            .filter(name -> name.matches("\\w+"))
            .distinct()
            .sorted();
    return Stream.concat(
            builtIn.filter(
                name ->
                    pattern.isEmpty()
                        || Splitter.on('|')
                            .splitToStream(Names.fold(pattern))
                            .anyMatch(
                                each ->
                                    org.apache.commons.io.FilenameUtils.wildcardMatch(name, each))),
            firstColumn("SHOW USER FUNCTIONS" + like(pattern)).stream())
        .toList();
  }

  private static List<@Nullable Object> function(String name) {
    return Arrays.asList(name, null, null, null, "", !name.contains("."));
  }

  private String currentSchema() {
    return firstColumn("SELECT current_schema()").getFirst();
  }

  private List<String> firstColumn(String sql) {
    return statements.ask(sql).stream().map(row -> String.valueOf(row.getFirst())).toList();
  }

  private LocalRows dropView(String name) {
    Session.State state = statements.session.state();
    boolean found = state.views.containsKey(Names.fold(String.join(".", Trees.partsOf(name))));
    if (found) {
      var _ = run("DROP VIEW " + Sql.name(name));
    }
    return truth(found || state.operations.contains(operation));
  }

  private LocalRows create(CreateTable table) {
    return run(
        "CREATE TABLE "
            + Sql.name(table.getTableName())
            + (table.hasSchema()
                    && DataTypes.nameOf(table.getSchema()) instanceof TypeName.StructOf columns
                ? " (" + DataTypes.sqlOfFields(columns, " ") + ")"
                : "")
            + (table.hasSource() ? " USING " + Sql.keyword(table.getSource()) : "")
            + Sql.properties("OPTIONS", table.getOptionsMap())
            + (table.hasPath() ? " LOCATION " + Sql.text(table.getPath()) : "")
            + (table.hasDescription() ? " COMMENT " + Sql.text(table.getDescription()) : ""));
  }

  private LocalRows run(String sql) {
    var _ =
        statements.act(
            operation,
            true,
            () ->
                new Views(statements.session.state(), operation)
                    .around(new StatementText(sql, 1, 1).parse(Language.SPARK, Map.of()), sql));
    return LocalRows.NONE;
  }

  private static String within(String schema, String name) {
    return schema.isEmpty() ? name : schema + "." + name;
  }

  private static String like(String pattern) {
    return pattern.isEmpty() ? "" : " LIKE " + Sql.text(pattern);
  }

  private static LocalRows truth(boolean value) {
    return LocalRows.one("value", Type.BOOLEAN, value);
  }

  private static Field text(String name) {
    return new Field(name, Type.VARCHAR);
  }

  private static Field flag(String name) {
    return new Field(name, Type.BOOLEAN);
  }
}
