package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Rows;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.sql.DatabaseMetaData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers JDBC's questions about the catalog with SHOW and DESCRIBE, so the same grants hold. */
record Metadata(StatementRun run, Connection connection) {
  private static final String CATALOG = "spark_catalog";

  /** Refuses the name of any catalog but the pool's one. */
  static void requireCatalog(@Nullable String pattern) {
    if (!like(pattern, CATALOG)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "There is no catalog %s. Name none, or %s.".formatted(pattern, CATALOG));
    }
  }

  Metadata in(@Nullable String catalog) {
    requireCatalog(catalog);
    return this;
  }

  /** Takes the columns' names, each with any type after a colon. */
  static Result rows(String columns, List<List<@Nullable String>> rows) {
    List<Rows.Column> described =
        Stream.of(columns.split(" ", -1))
            .map(column -> (column + ":VARCHAR").split(":", -1))
            .map(parts -> new Rows.Column(parts[0], parts[1]))
            .toList();
    return new Result(
        new Rows(
            described,
            rows.stream()
                .map(
                    row ->
                        Arrays.<@Nullable String>asList(
                            Arrays.copyOf(row.toArray(String[]::new), described.size())))
                .toList(),
            null),
        null);
  }

  /** Later values are null. */
  private static List<@Nullable String> row(@Nullable Object... values) {
    return Stream.of(values)
        .<@Nullable String>map(value -> value == null ? null : value.toString())
        .toList();
  }

  static Result catalogs() {
    return rows("TABLE_CAT", List.of());
  }

  static Result tableTypes() {
    return rows("TABLE_TYPE", List.of(row("TABLE"), row("VIEW")));
  }

  static Result primaryKeys() {
    return rows("TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME KEY_SEQ:INT PK_NAME", List.of());
  }

  static Result foreignKeys() {
    return rows(
        "PKTABLE_CAT PKTABLE_SCHEM PKTABLE_NAME PKCOLUMN_NAME FKTABLE_CAT FKTABLE_SCHEM FKTABLE_NAME FKCOLUMN_NAME"
            + " KEY_SEQ:INT UPDATE_RULE:INT DELETE_RULE:INT FK_NAME PK_NAME DEFERRABILITY:INT",
        List.of());
  }

  static Result types() {
    return rows(
        "TYPE_NAME DATA_TYPE:INT PRECISION:INT LITERAL_PREFIX LITERAL_SUFFIX CREATE_PARAMS NULLABLE:SMALLINT"
            + " CASE_SENSITIVE:BOOLEAN SEARCHABLE:SMALLINT UNSIGNED_ATTRIBUTE:BOOLEAN FIXED_PREC_SCALE:BOOLEAN"
            + " AUTO_INCREMENT:BOOLEAN LOCAL_TYPE_NAME MINIMUM_SCALE:SMALLINT MAXIMUM_SCALE:SMALLINT SQL_DATA_TYPE:INT"
            + " SQL_DATETIME_SUB:INT NUM_PREC_RADIX:INT",
        Stream.of(HiveType.values())
            .map(
                type ->
                    row(
                        type,
                        type.jdbc,
                        null,
                        null,
                        null,
                        null,
                        DatabaseMetaData.typeNullable,
                        type == HiveType.STRING,
                        DatabaseMetaData.typeSearchable,
                        false,
                        false,
                        false))
            .toList());
  }

  Result schemas(@Nullable String pattern) {
    return rows(
        "TABLE_SCHEM TABLE_CATALOG",
        schemasLike(pattern).stream().map(schema -> row(schema, "")).toList());
  }

  Result tables(@Nullable String schemas, @Nullable String tables, @Nullable List<String> types) {
    List<List<@Nullable String>> found = new ArrayList<>();
    for (String schema : schemasLike(schemas)) {
      List<String> views = namesIn(schema, "VIEWS", tables);
      for (String table : namesIn(schema, "TABLES", tables)) {
        String type = views.contains(table) ? "VIEW" : "TABLE";
        if (types == null || types.isEmpty() || types.contains(type)) {
          found.add(row("", schema, table, type, ""));
        }
      }
    }
    return rows(
        "TABLE_CAT TABLE_SCHEM TABLE_NAME TABLE_TYPE REMARKS TYPE_CAT TYPE_SCHEM TYPE_NAME SELF_REFERENCING_COL_NAME REF_GENERATION",
        found);
  }

  Result columns(@Nullable String schemas, @Nullable String tables, @Nullable String columns) {
    List<List<@Nullable String>> found = new ArrayList<>();
    for (String schema : schemasLike(schemas)) {
      for (String table : namesIn(schema, "TABLES", tables)) {
        int position = 0;
        for (Map<String, @Nullable String> column :
            ask("DESCRIBE " + quoted(schema) + "." + quoted(table))) {
          String name = requireNonNull(column.get("col_name"));
          String type = requireNonNull(column.get("data_type"));
          if (type.isEmpty()) {
            break;
          }
          position++;
          HiveType kind = HiveType.named(type);
          HiveType.Digits digits = kind == HiveType.DECIMAL ? HiveType.Digits.of(type) : null;
          if (like(columns, name)) {
            found.add(
                row(
                    null,
                    schema,
                    table,
                    name,
                    kind.jdbc,
                    type.toUpperCase(Locale.ROOT),
                    digits == null ? null : digits.precision(),
                    null,
                    digits == null ? null : digits.scale(),
                    null,
                    DatabaseMetaData.columnNullableUnknown,
                    column.get("comment"),
                    null,
                    null,
                    null,
                    null,
                    position,
                    "",
                    null,
                    null,
                    null,
                    null,
                    "NO"));
          }
        }
      }
    }
    return rows(
        "TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME DATA_TYPE:INT TYPE_NAME COLUMN_SIZE:INT BUFFER_LENGTH:TINYINT"
            + " DECIMAL_DIGITS:INT NUM_PREC_RADIX:INT NULLABLE:INT REMARKS COLUMN_DEF SQL_DATA_TYPE:INT SQL_DATETIME_SUB:INT"
            + " CHAR_OCTET_LENGTH:INT ORDINAL_POSITION:INT IS_NULLABLE SCOPE_CATALOG SCOPE_SCHEMA SCOPE_TABLE"
            + " SOURCE_DATA_TYPE:SMALLINT IS_AUTO_INCREMENT",
        found);
  }

  /** Those that are stored in a schema. */
  Result functions(@Nullable String schemas, @Nullable String functions) {
    List<List<@Nullable String>> found = new ArrayList<>();
    for (String schema : schemasLike(schemas)) {
      for (Map<String, @Nullable String> function :
          ask("SHOW USER FUNCTIONS IN " + quoted(schema))) {
        String whole = requireNonNull(function.get("function"));
        if (whole.startsWith(schema + ".")
            && like(functions, whole.substring(schema.length() + 1))) {
          found.add(
              row(
                  null,
                  schema,
                  whole.substring(schema.length() + 1),
                  "",
                  DatabaseMetaData.functionResultUnknown,
                  whole));
        }
      }
    }
    return rows(
        "FUNCTION_CAT FUNCTION_SCHEM FUNCTION_NAME REMARKS FUNCTION_TYPE:INT SPECIFIC_NAME", found);
  }

  private List<String> schemasLike(@Nullable String pattern) {
    return ask("SHOW SCHEMAS").stream()
        .map(row -> requireNonNull(row.get("namespace")))
        .filter(name -> like(pattern, name))
        .toList();
  }

  private List<String> namesIn(String schema, String kind, @Nullable String pattern) {
    return ask("SHOW %s IN %s".formatted(kind, quoted(schema))).stream()
        .filter(row -> "false".equals(row.get("isTemporary")))
        .map(row -> requireNonNull(row.get(kind.equals("VIEWS") ? "viewName" : "tableName")))
        .filter(name -> like(pattern, name))
        .toList();
  }

  private List<Map<String, @Nullable String>> ask(String sql) {
    Result result = run.execute(sql);
    List<Map<String, @Nullable String>> all = new ArrayList<>();
    var page = result.first();
    while (true) {
      for (List<@Nullable String> values : page.rows()) {
        Map<String, @Nullable String> row = new HashMap<>();
        for (int i = 0; i < values.size(); i++) {
          row.put(page.columns().get(i).name(), values.get(i));
        }
        all.add(row);
      }
      if (!(page.next() instanceof Long from)) {
        return all;
      }
      page = connection.login.client().rows(requireNonNull(result.job()), from);
    }
  }

  static String quoted(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /**
   * JDBC's patterns, without regard to case. No pattern takes more than the product of the lengths.
   */
  static boolean like(@Nullable String pattern, String name) {
    if (pattern == null || pattern.isEmpty()) {
      return true;
    }
    // Each bit is a length of the name's start that the pattern so far can match.
    var matched = new BitSet();
    matched.set(0);
    for (int at = 0; at < pattern.length() && !matched.isEmpty(); at++) {
      boolean escaped = pattern.charAt(at) == '\\' && at + 1 < pattern.length();
      at += escaped ? 1 : 0;
      char wanted = pattern.charAt(at);
      var next = new BitSet();
      if (wanted == '%' && !escaped) {
        next.set(matched.nextSetBit(0), name.length() + 1);
      } else {
        for (int n = matched.nextSetBit(0);
            n >= 0 && n < name.length();
            n = matched.nextSetBit(n + 1)) {
          next.set(
              n + 1, (wanted == '_' && !escaped) || name.regionMatches(true, n, pattern, at, 1));
        }
      }
      matched = next;
    }
    return matched.get(name.length());
  }
}
