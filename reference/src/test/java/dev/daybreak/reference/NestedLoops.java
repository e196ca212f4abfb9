package dev.daybreak.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Pieces of SQL, each with its meaning by nested loops. Every table has the columns k, v and z.
 *
 * <p>An error is a value that spreads to all that depends on it. So one run tells whether a loop in
 * written order meets an error, and whether the answer depends on one.
 */
final class NestedLoops {
  enum Special {
    NULL,
    ERROR
  }

  static final List<String> COLUMNS = List.of("k", "v", "z");

  /**
   * @param values by alias and column
   * @param doubtful whether an error decides if the row is there
   */
  record Row(Map<String, Object> values, boolean doubtful) {
    Object get(String name) {
      return Objects.requireNonNull(values.get(name));
    }

    List<Object> of(String alias) {
      return COLUMNS.stream().map(column -> get(alias + "." + column)).toList();
    }

    Row with(String alias, List<Object> columns, boolean inDoubt) {
      Map<String, Object> more = new HashMap<>(values);
      COLUMNS.forEach(name -> more.put(alias + "." + name, columns.get(COLUMNS.indexOf(name))));
      return new Row(more, doubtful || inDoubt);
    }
  }

  record Value(String sql, Function<Row, Object> in) {}

  /** What follows FROM. It extends an outer row. */
  record Rows(String sql, List<String> aliases, Function<Row, List<Row>> extend) {
    List<Row> of(Row outer) {
      return extend.apply(new Row(outer.values, false));
    }
  }

  private static final List<Object> NULLS = Collections.nCopies(3, Special.NULL);
  private static final List<Object> ERRORS = Collections.nCopies(3, Special.ERROR);

  boolean metError;

  /** A function that gives null for null, and fails by throwing. */
  Value call(String form, Value a, Value b, BiFunction<Object, Object, Object> function) {
    return new Value(
        form.formatted(a.sql, b.sql), row -> apply(function, a.in.apply(row), b.in.apply(row)));
  }

  private Object apply(BiFunction<Object, Object, Object> function, Object a, Object b) {
    if (a instanceof Special || b instanceof Special) {
      return a == Special.ERROR || b == Special.ERROR ? Special.ERROR : Special.NULL;
    }
    try {
      return function.apply(a, b);
    } catch (NumberFormatException | ArithmeticException _) {
      metError = true;
      return Special.ERROR;
    }
  }

  static Value or(Value a, Value b) {
    return new Value(
        "(%s OR %s)".formatted(a.sql, b.sql),
        row -> {
          Object first = a.in.apply(row);
          return first.equals(true) ? first : any(List.of(first, b.in.apply(row)));
        });
  }

  private static Object any(List<Object> truths) {
    return Stream.<Object>of(true, Special.ERROR, Special.NULL)
        .filter(truths::contains)
        .findFirst()
        .orElse(false);
  }

  /** For a place where false and null are alike. */
  static Value all(List<Value> conditions) {
    return new Value(
        String.join(" AND ", conditions.stream().map(Value::sql).toList()),
        row -> {
          Object result = true;
          for (Value condition : conditions) {
            Object truth = condition.in.apply(row);
            if (truth == Special.ERROR) {
              result = truth;
            } else if (!truth.equals(true)) {
              return false;
            }
          }
          return result;
        });
  }

  static Value choice(Value test, Value then, Value otherwise) {
    return new Value(
        "CASE WHEN %s THEN %s ELSE %s END".formatted(test.sql, then.sql, otherwise.sql),
        row -> {
          Object truth = test.in.apply(row);
          return truth == Special.ERROR
              ? truth
              : (truth.equals(true) ? then : otherwise).in.apply(row);
        });
  }

  static Value exists(Rows rows) {
    return new Value(
        "EXISTS (SELECT 1 FROM %s)".formatted(rows.sql),
        outer -> any(column(rows.of(outer), _ -> true)));
  }

  /** For a place where false and null are alike, so IN needs only the rows that may match. */
  Value in(Value sought, boolean negated, Value item, Rows rows) {
    String sql = "%s IN (SELECT %s FROM %s)".formatted(sought.sql, item.sql, rows.sql);
    Value test =
        new Value(
            sql,
            outer -> {
              Object left = sought.in.apply(outer);
              Value matches = call("", new Value("", _ -> left), item, Object::equals);
              List<Row> all = rows.of(outer);
              return any(column(negated ? all : filter(all, matches), matches.in));
            });
    return negated ? not(test) : test;
  }

  static Value not(Value test) {
    return new Value(
        "NOT (%s)".formatted(test.sql),
        test.in.andThen(truth -> truth instanceof Boolean known ? !known : truth));
  }

  static Value total(String function, Value item, Rows rows) {
    return new Value(
        "(SELECT %s(%s) FROM %s)".formatted(function, item.sql, rows.sql),
        outer -> total(function, column(rows.of(outer), item.in)));
  }

  private static Object total(String function, List<Object> values) {
    if (values.contains(Special.ERROR)) {
      return Special.ERROR;
    }
    Stream<Object> known = values.stream().filter(Long.class::isInstance);
    return function.equals("count")
        ? known.count()
        : known.max(Comparator.comparing(Long.class::cast)).orElse(Special.NULL);
  }

  private static List<Object> column(List<Row> rows, Function<Row, Object> value) {
    return rows.stream().map(row -> row.doubtful ? Special.ERROR : value.apply(row)).toList();
  }

  static Rows table(String name, String alias, List<List<Object>> content) {
    return new Rows(
        name + " " + alias,
        List.of(alias),
        outer -> content.stream().map(row -> outer.with(alias, row, false)).toList());
  }

  static Rows where(Rows rows, Value condition) {
    return new Rows(
        rows.sql + " WHERE " + condition.sql,
        rows.aliases,
        outer -> filter(rows.extend.apply(outer), condition));
  }

  private static List<Row> filter(List<Row> rows, Value condition) {
    List<Row> kept = new ArrayList<>();
    for (Row row : rows) {
      Object truth = condition.in.apply(row);
      if (truth.equals(true) || truth == Special.ERROR) {
        kept.add(new Row(row.values, row.doubtful || truth == Special.ERROR));
      }
    }
    return kept;
  }

  static Rows join(Rows left, String kind, Rows right, Value on) {
    return new Rows(
        "%s %s %s ON %s".formatted(left.sql, kind, right.sql, on.sql),
        Stream.concat(left.aliases.stream(), right.aliases.stream()).toList(),
        outer -> {
          List<Row> joined = new ArrayList<>();
          for (Row row : left.extend.apply(outer)) {
            List<Row> pairs = filter(right.extend.apply(row), on);
            joined.addAll(pairs);
            if (kind.startsWith("LEFT")
                && filter(right.of(row), on).stream().allMatch(Row::doubtful)) {
              joined.add(row.with(right.aliases.getFirst(), NULLS, !pairs.isEmpty()));
            }
          }
          return joined;
        });
  }

  /** The first table's k and z, with another v. */
  static Rows project(Rows rows, Value v, String alias) {
    String first = rows.aliases.getFirst();
    return derived(
        "SELECT %1$s.k, %2$s AS v, %1$s.z FROM %3$s".formatted(first, v.sql, rows.sql),
        alias,
        outer ->
            rows.of(outer).stream()
                .map(
                    row -> outer.with(alias, withV(row.of(first), v.in.apply(row)), row.doubtful)));
  }

  private static List<Object> withV(List<Object> columns, Object v) {
    return List.of(columns.getFirst(), v, columns.getLast());
  }

  /** This and the next two take rows of one alias. */
  static Rows union(Rows a, Rows b, String alias) {
    return derived(
        "SELECT * FROM %s UNION ALL SELECT * FROM %s".formatted(a.sql, b.sql),
        alias,
        outer ->
            Stream.of(a, b).flatMap(side -> renamed(side.of(outer).stream(), side, outer, alias)));
  }

  static Rows firstTwo(Rows rows, String alias) {
    String own = rows.aliases.getFirst();
    // Numbers and texts are short and not negative, so their padded forms sort as they do.
    Comparator<Row> order =
        Comparator.comparing(row -> "%9s%9s%-9s".formatted(nullsAsTildes(row.of(own))));
    return derived(
        "SELECT * FROM %s ORDER BY k NULLS LAST, v NULLS LAST, z NULLS LAST LIMIT 2"
            .formatted(rows.sql),
        alias,
        outer -> {
          List<Row> all = rows.of(outer);
          return all.stream().anyMatch(row -> row.doubtful || row.of(own).contains(Special.ERROR))
              ? Stream.of(outer.with(alias, ERRORS, all.stream().allMatch(Row::doubtful)))
              : renamed(all.stream().sorted(order).limit(2), rows, outer, alias);
        });
  }

  private static Object[] nullsAsTildes(List<Object> values) {
    return values.stream().map(value -> value == Special.NULL ? "~".repeat(9) : value).toArray();
  }

  /** The greatest v of each k and z, once or in each row. */
  static Rows greatest(Rows rows, boolean groups, String alias) {
    String own = rows.aliases.getFirst();
    Function<Row, List<Object>> key = row -> withV(row.of(own), 0);
    return derived(
        groups
            ? "SELECT k, max(v) AS v, z FROM %s GROUP BY k, z".formatted(rows.sql)
            : "SELECT k, max(v) OVER (PARTITION BY k, z) AS v, z FROM " + rows.sql,
        alias,
        outer -> {
          List<Row> all = rows.of(outer);
          List<Row> result = new ArrayList<>();
          for (Row row : all) {
            List<Row> peers =
                all.stream().filter(each -> key.apply(each).equals(key.apply(row))).toList();
            Object v = total("max", column(peers, peer -> peer.get(own + ".v")));
            boolean doubtful = groups ? peers.stream().allMatch(Row::doubtful) : row.doubtful;
            result.add(outer.with(alias, withV(row.of(own), v), doubtful));
          }
          return groups ? result.stream().distinct() : result.stream();
        });
  }

  private static Stream<Row> renamed(Stream<Row> rows, Rows from, Row outer, String alias) {
    return rows.map(row -> outer.with(alias, row.of(from.aliases.getFirst()), row.doubtful));
  }

  private static Rows derived(String sql, String alias, Function<Row, Stream<Row>> rows) {
    return new Rows(
        "(%s) %s".formatted(sql, alias), List.of(alias), outer -> rows.apply(outer).toList());
  }
}
