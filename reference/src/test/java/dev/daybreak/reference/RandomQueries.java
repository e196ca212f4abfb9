package dev.daybreak.reference;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import dev.daybreak.plan.Field;
import dev.daybreak.sql.SqlCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes a random query over the sample tables. Its answer does not depend on the order of rows:
 * whatever picks rows by order sorts on every column, and a rounded aggregate goes straight out.
 */
final class RandomQueries {
  private static final Map<String, Integer> TABLE_ROWS =
      ImmutableMap.of("big", 3000 * Warehouse.SCALE, "mid", 120, "few", 9, "zero", 1);
  private static final int MAX_ROWS = 40_000 * Warehouse.SCALE;
  private static final int GROUPED_SHAPES = 35;
  private static final Pattern HOLE = Pattern.compile("<([a-z]+)>");
  private static final Pattern LINK = Pattern.compile("\\{link}");
  private static final List<String> KINDS =
      List.of("int", "int", "int", "dec", "dec", "real", "text", "text", "date", "stamp", "bool");

  /** For each symbol of the grammar, its alternatives. */
  private static final ListMultimap<String, String> GRAMMAR = readGrammar();

  private record Column(String name, String kind) {}

  /** A query, or an item of FROM, with a bound on its rows. */
  private record Rows(String sql, List<Column> columns, int count) {}

  /** The columns in reach, and the number of rows that an expression is computed for. */
  private record Scope(List<Column> columns, int rows, int subqueryDepth) {}

  private final SplittableRandom random;
  private final List<Rows> withQueries = new ArrayList<>();
  private int names;

  private RandomQueries(long seed) {
    this.random = new SplittableRandom(seed);
  }

  static String generate(long seed) {
    return new RandomQueries(seed).statement();
  }

  /** A query of one of the grammar's forms, in which keys, names and orders are easily confused. */
  static String generateForm(long seed) {
    return new RandomQueries(seed).form();
  }

  /** The columns of a sample table, with one type for each kind. */
  static List<Field> fields() {
    Map<String, String> types = Map.of("dec", "DECIMAL", "real", "DOUBLE", "stamp", "TIMESTAMP");
    return tableColumns().stream()
        .map(
            column ->
                new Field(
                    column.name, SqlCompiler.type(types.getOrDefault(column.kind, column.kind))))
        .toList();
  }

  private static List<Column> tableColumns() {
    return KINDS.stream()
        .distinct()
        .flatMap(kind -> GRAMMAR.get("column " + kind).stream().map(name -> new Column(name, kind)))
        .toList();
  }

  private String statement() {
    String with = "";
    if (chance(15)) {
      Rows named = query(1, TABLE_ROWS.get("big"), kinds(), List.of(), false);
      with = "WITH shared AS (" + named.sql + ")\n";
      withQueries.add(new Rows("shared", named.columns, named.count));
    }
    Rows query = query(random.nextInt(3), MAX_ROWS, kinds(), List.of(), true);
    boolean sortable = !query.sql.contains("/* rounded */") && chance(25);
    return with
        + query.sql
        + (sortable
            ? "\nORDER BY "
                + pick(query.columns).name
                + pick(GRAMMAR.get("direction"))
                + (chance(50) ? " LIMIT " + random.nextInt(40) : "")
            : "");
  }

  private String form() {
    Scope scope = new Scope(tableColumns(), TABLE_ROWS.get("mid"), 0);
    return expand(pick(GRAMMAR.get("form")), scope, random.nextInt(2))
        .replace(
            "{int}",
            "coalesce(%s, %s)".formatted(pick(List.of("k", "g", "i")), expression("int", scope, 1)))
        .replace("{text}", pick(GRAMMAR.get("column text")))
        .replace("{value}", expression(pick(KINDS), scope, random.nextInt(2)));
  }

  private Rows query(int depth, int maxRows, List<String> kinds, List<Column> outer, boolean last) {
    if (depth == 0 || !chance(15)) {
      return select(depth, maxRows, kinds, outer, last, false);
    }
    // Under a set operation, DuckDB 1.5 loses the row of a correlated aggregate over no rows.
    boolean needsKey = !outer.isEmpty();
    Rows left = select(depth - 1, maxRows, kinds, outer, false, needsKey);
    Rows right = select(depth - 1, maxRows, kinds, outer, false, needsKey);
    // DuckDB 1.5 cannot run INTERSECT ALL or EXCEPT ALL for each outer row.
    String operation =
        outer.isEmpty()
            ? pick(GRAMMAR.get("setop"))
            : pick(List.of("UNION", "UNION ALL", "INTERSECT", "EXCEPT"));
    return new Rows(
        "(%s)\n%s (%s)".formatted(left.sql, operation, right.sql),
        left.columns,
        left.count + right.count);
  }

  private Rows select(
      int depth,
      int maxRows,
      List<String> kinds,
      List<Column> outer,
      boolean last,
      boolean needsKey) {
    Rows from = from(depth, maxRows);
    Scope local = new Scope(from.columns, from.count, depth);
    Scope scope =
        new Scope(Stream.concat(from.columns.stream(), outer.stream()).toList(), from.count, depth);
    List<String> conditions = new ArrayList<>();
    if (!outer.isEmpty() && chance(80)) {
      conditions.add(link(from.columns, outer));
    }
    while (chance(35)) {
      conditions.add(expression("bool", scope, 2));
    }
    List<String> values = new ArrayList<>();
    String tail = "";
    int shape = random.nextInt(100);
    if (shape < GROUPED_SHAPES) {
      tail = grouped(kinds, local, values, last);
    } else {
      String window = shape < 55 ? window(local) : null;
      for (String kind : kinds) {
        values.add(
            window != null && chance(60)
                ? expand(pick(GRAMMAR.get("window " + kind)), local, 1)
                    .replace("{w}", window)
                    .replace("{column}", pick(local.columns).name)
                    .replace("{frame}", pick(GRAMMAR.get("frame")))
                    .replace("{peers}", peers(local))
                : expression(kind, chance(80) ? local : scope, random.nextInt(3)));
      }
      tail =
          window != null && chance(20)
              ? " QUALIFY %s OVER (%s) <= %d"
                  .formatted(pick(List.of("row_number()", "rank()")), window, random.nextInt(4))
              : "";
    }
    boolean keyless = shape < GROUPED_SHAPES && !tail.startsWith("\nGROUP BY");
    if (needsKey && keyless) {
      return select(depth, maxRows, kinds, outer, last, true);
    }
    List<Column> columns = kinds.stream().map(kind -> new Column("c" + names++, kind)).toList();
    String list =
        Streams.zip(
                values.stream(), columns.stream(), (value, column) -> value + " AS " + column.name)
            .collect(Collectors.joining(", "));
    // Under DISTINCT, DuckDB 1.5 loses the row of a correlated aggregate over no rows.
    boolean distinct =
        chance(10) && !list.contains("/* rounded */") && (outer.isEmpty() || !keyless);
    String on = columns.getFirst().name;
    boolean firstOfEach = !distinct && !last && outer.isEmpty() && chance(6);
    String sql =
        (firstOfEach ? "FROM (SELECT %s%s\nFROM %s%s%s ORDER BY ALL)" : "SELECT %s%s\nFROM %s%s%s")
            .formatted(
                distinct ? "DISTINCT " : firstOfEach ? "DISTINCT ON (" + on + ") " : "",
                list,
                from.sql,
                conditions.isEmpty() ? "" : "\nWHERE " + String.join(" AND ", conditions),
                tail);
    return new Rows(sql, columns, from.count);
  }

  /** Fills in the select list, and gives the clauses after WHERE. */
  private String grouped(List<String> kinds, Scope scope, List<String> values, boolean last) {
    Set<String> keys = new LinkedHashSet<>();
    boolean hasWindow = false;
    for (String kind : kinds) {
      Optional<Column> column = column(scope.columns, kind);
      if (column.isPresent() && chance(40)) {
        values.add(
            chance(75)
                ? column.get().name
                : "nullif(%s, %s)"
                    .formatted(
                        column.get().name, expression(kind, new Scope(scope.columns, 1, 0), 1)));
        keys.add(values.getLast());
      } else if (kind.equals("int") && !keys.isEmpty() && chance(15)) {
        values.add("grouping(" + String.join(", ", keys) + ")");
      } else if (kind.equals("int") && !keys.isEmpty() && chance(15)) {
        values.add("sum(count(*)) OVER (ORDER BY " + pick(List.copyOf(keys)) + ")");
        hasWindow = true;
      } else {
        values.add(
            last && kind.equals("real") && chance(70)
                ? aggregate("rounded", scope) + " /* rounded */"
                : aggregate(kind, scope));
      }
    }
    String groupBy =
        keys.isEmpty()
            ? ""
            : "\nGROUP BY "
                + pick(GRAMMAR.get("grouping"))
                    .replace("ALL", hasWindow ? "{keys}" : "ALL")
                    .replace("{keys}", String.join(", ", keys))
                    .replace("{key}", pick(List.copyOf(keys)));
    return groupBy
        + (chance(20)
            ? "\nHAVING %s %s %s"
                .formatted(
                    aggregate("int", scope),
                    pick(GRAMMAR.get("compare")),
                    pick(GRAMMAR.get("literal int")))
            : "");
  }

  private String aggregate(String kind, Scope scope) {
    String value =
        column(scope.columns, kind)
            .map(Column::name)
            .orElse(
                "("
                    + pick(GRAMMAR.get("literal " + (kind.equals("rounded") ? "real" : kind)))
                    + ")::"
                    + kind);
    return expand(pick(GRAMMAR.get("aggregate " + kind)), scope, 1)
            .replace("{" + kind + "}", value)
            .replace("{all}", everyColumn(scope))
        + (chance(15) ? " FILTER (WHERE " + expression("bool", scope, 1) + ")" : "");
  }

  /** A window in which only equal rows tie. */
  private String window(Scope scope) {
    return peers(scope) + ", " + everyColumn(scope);
  }

  private String everyColumn(Scope scope) {
    return pick(scope.columns).name
        + pick(GRAMMAR.get("direction"))
        + ", "
        + scope.columns.stream().map(Column::name).collect(Collectors.joining(", "));
  }

  private String peers(Scope scope) {
    return (chance(70) ? "PARTITION BY " + pick(scope.columns).name : "")
        + " ORDER BY "
        + pick(scope.columns).name
        + pick(GRAMMAR.get("direction"));
  }

  private Rows from(int depth, int maxRows) {
    Rows left = source(depth, maxRows);
    for (int joins = 0; joins < 3 && chance(depth == 0 ? 15 : 40); joins++) {
      if (depth > 0 && chance(8)) {
        left = lateral(left, depth, maxRows);
        continue;
      }
      Rows right = source(depth, Math.max(1, maxRows / left.count));
      List<Column> both = Stream.concat(left.columns.stream(), right.columns.stream()).toList();
      String kind = pick(GRAMMAR.get("join"));
      String on =
          condition(left.columns, right.columns)
              + (chance(35) ? " AND " + expression("bool", new Scope(both, 1, 0), 1) : "");
      left =
          new Rows(
              "%s\n%s JOIN %s ON %s".formatted(left.sql, kind, right.sql, on),
              kind.equals("SEMI") || kind.equals("ANTI") ? left.columns : both,
              left.count * right.count);
    }
    return left;
  }

  private Rows lateral(Rows left, int depth, int maxRows) {
    Rows inner =
        select(depth - 1, Math.max(1, maxRows / left.count), kinds(), left.columns, false, false);
    Rows right =
        aliased(
            new Rows(
                "(" + inner.sql + (chance(40) ? " ORDER BY ALL LIMIT 2)" : ")"),
                inner.columns,
                inner.count));
    return new Rows(
        "%s\n%s JOIN LATERAL %s ON true"
            .formatted(left.sql, pick(List.of("INNER", "LEFT")), right.sql),
        Stream.concat(left.columns.stream(), right.columns.stream()).toList(),
        left.count * right.count);
  }

  private String condition(List<Column> left, List<Column> right) {
    String template = expand(pick(GRAMMAR.get("condition")), new Scope(left, 1, 0), 0);
    return LINK.matcher(template)
        .replaceAll(_ -> link(left, right))
        .replace("{left}", column(left, "int").map(Column::name).orElse("1"))
        .replace("{right}", column(right, "int").map(Column::name).orElse("1"));
  }

  private Rows source(int depth, int maxRows) {
    Rows rows;
    if (!withQueries.isEmpty() && withQueries.getFirst().count <= maxRows && chance(60)) {
      rows = withQueries.getFirst();
    } else if (depth > 0 && chance(35)) {
      Rows inner =
          query(
              depth - 1,
              maxRows,
              Stream.concat(Stream.of("int"), kinds().stream()).toList(),
              List.of(),
              false);
      String limit =
          chance(15)
              ? " ORDER BY ALL LIMIT %d OFFSET %d".formatted(random.nextInt(50), random.nextInt(3))
              : "";
      rows = new Rows("(" + inner.sql + limit + ")", inner.columns, inner.count);
    } else if (chance(6)) {
      String name = "c" + names++;
      rows =
          chance(50)
              ? new Rows(
                  "(FROM %s t(%s))".formatted(pick(GRAMMAR.get("table int")), name),
                  List.of(new Column(name, "int")),
                  12)
              : new Rows(
                  "(FROM (SELECT s, k, g, i FROM few) UNPIVOT (%s FOR n IN (k, g, i)))"
                      .formatted(name),
                  List.of(
                      new Column(name, "int"), new Column("s", "text"), new Column("n", "text")),
                  27);
    } else {
      String table =
          chance(3)
              ? "zero"
              : pick(
                  Stream.of("big", "mid", "few")
                      .filter(name -> TABLE_ROWS.get(name) <= Math.max(9, maxRows))
                      .toList());
      rows = new Rows(table, tableColumns(), TABLE_ROWS.get(table));
    }
    return aliased(rows);
  }

  private Rows aliased(Rows rows) {
    String alias = "t" + names++;
    return new Rows(
        rows.sql + " " + alias,
        rows.columns.stream()
            .map(column -> new Column(alias + "." + column.name, column.kind))
            .toList(),
        rows.count);
  }

  /** A comparison between the two sides, mostly an equality. */
  private String link(List<Column> left, List<Column> right) {
    Column column = pick(left);
    return column(right, column.kind)
        .map(
            other ->
                column.name
                    + (chance(70)
                        ? " = "
                        : chance(30)
                            ? " IS NOT DISTINCT FROM "
                            : " " + pick(GRAMMAR.get("compare")) + " ")
                    + other.name)
        .orElse(column.name + " IS NOT NULL");
  }

  private String expression(String kind, Scope scope, int depth) {
    if (depth == 0 || chance(15)) {
      Optional<Column> column = column(scope.columns, kind);
      return column.isPresent() && chance(80)
          ? column.get().name
          : pick(GRAMMAR.get("literal " + kind));
    }
    if (scope.subqueryDepth > 0 && chance(kind.equals("bool") ? 30 : 6)) {
      return subquery(kind, scope);
    }
    return "("
        + expand(
            chance(20)
                ? pick(GRAMMAR.get("any")).replace("<same>", "<" + kind + ">")
                : pick(GRAMMAR.get(kind)),
            scope,
            depth - 1)
        + ")";
  }

  private String subquery(String kind, Scope scope) {
    boolean test = kind.equals("bool");
    String valueKind = test ? pick(KINDS) : kind;
    Rows rows =
        query(
            scope.subqueryDepth - 1,
            10 * MAX_ROWS / scope.rows / 4,
            List.of(valueKind),
            chance(65) ? scope.columns : List.of(),
            false);
    String form = pick(GRAMMAR.get(test ? "subquery test" : "subquery value"));
    return "("
        + form.replace("{value}", expression(valueKind, scope, 0))
            .replace("{compare}", pick(GRAMMAR.get("compare")))
            .replace("{column}", rows.columns.getFirst().name)
            .replace("{query}", rows.sql)
        + ")";
  }

  private String expand(String template, Scope scope, int depth) {
    String same = pick(KINDS);
    return HOLE.matcher(template)
        .replaceAll(
            hole -> {
              String symbol =
                  hole.group(1).equals("value")
                      ? same
                      : hole.group(1).equals("exact") ? pick(List.of("int", "dec")) : hole.group(1);
              return Matcher.quoteReplacement(
                  KINDS.contains(symbol)
                      ? expression(symbol, scope, depth)
                      : expand(pick(GRAMMAR.get(symbol)), scope, 0));
            });
  }

  private Optional<Column> column(List<Column> columns, String kind) {
    List<Column> fitting = columns.stream().filter(column -> column.kind.equals(kind)).toList();
    return fitting.isEmpty() ? Optional.empty() : Optional.of(pick(fitting));
  }

  private List<String> kinds() {
    return Stream.generate(() -> pick(KINDS)).limit(random.nextInt(1, 5)).toList();
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static ListMultimap<String, String> readGrammar() {
    ListMultimap<String, String> grammar = ArrayListMultimap.create();
    try {
      Warehouse.resource("dev/daybreak/reference/grammar.txt")
          .lines()
          .filter(line -> line.contains(" ::= "))
          .forEach(
              line -> {
                List<String> sides = Splitter.on(" ::= ").splitToList(line);
                grammar.putAll(sides.getFirst(), Splitter.on(" ; ").split(sides.getLast()));
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return grammar;
  }
}
