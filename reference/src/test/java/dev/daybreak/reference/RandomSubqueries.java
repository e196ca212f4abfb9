package dev.daybreak.reference;

import dev.daybreak.plan.Nodes;
import dev.daybreak.reference.NestedLoops.Rows;
import dev.daybreak.reference.NestedLoops.Value;
import dev.daybreak.sql.syntax.Language;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Writes a query with correlated subqueries that may fail. A scope lists the aliases in sight. */
final class RandomSubqueries {
  private static final int MAX_LENGTH = 1500;
  private static final Value TRUE = new Value("true", _ -> true);

  final NestedLoops loops = new NestedLoops();
  private final Random random;
  private final Language dialect;
  private final List<List<List<Object>>> tables;
  private int aliases;

  RandomSubqueries(Random random, Language dialect, List<List<List<Object>>> tables) {
    this.random = random;
    this.dialect = dialect;
    this.tables = tables;
  }

  Rows query() {
    return Stream.generate(this::anyQuery)
        .filter(each -> each.sql().length() <= MAX_LENGTH)
        .findFirst()
        .orElseThrow();
  }

  private Rows anyQuery() {
    int depth = 1 + random.nextInt(2);
    Rows from = table();
    if (oneIn(4)) {
      from = lateral(from, List.of(), depth - 1);
    } else if (oneIn(4)) {
      Rows other = table();
      Value key = equal(column(from.aliases(), "k"), column(other.aliases(), "k"));
      Value test = condition((oneIn(2) ? from : other).aliases(), List.of(), depth);
      from = NestedLoops.join(from, joinKind(), other, NestedLoops.all(List.of(key, test)));
    }
    List<String> own = from.aliases();
    Rows kept = oneIn(4) ? from : NestedLoops.where(from, among(guard(own), own, List.of(), depth));
    return NestedLoops.project(kept, number(own, List.of(), depth), "answer");
  }

  private Rows correlated(List<String> outer, int depth) {
    Rows from = oneIn(4) ? derived(outer, depth) : table();
    boolean readsOuter = from.sql().startsWith("(");
    if (oneIn(10)) {
      from = lateral(from, outer, 0);
    } else if (oneIn(4)) {
      Rows other = table();
      List<String> both = Nodes.concat(from.aliases(), other.aliases());
      Value on =
          readsOuter || oneIn(2)
              ? among(link(other.aliases(), from.aliases()), both, outer, 0)
              : oneIn(3) ? TRUE : equal(column(from.aliases(), "k"), column(other.aliases(), "v"));
      from = NestedLoops.join(from, joinKind(), other, on);
    }
    return NestedLoops.where(
        from, among(link(from.aliases(), outer), from.aliases(), outer, depth));
  }

  private Rows lateral(Rows left, List<String> outer, int depth) {
    Rows item = derived(left.aliases(), depth);
    Value on = oneIn(3) ? condition(item.aliases(), Nodes.concat(outer, left.aliases()), 0) : TRUE;
    return NestedLoops.join(left, joinKind() + " LATERAL", item, on);
  }

  private Rows derived(List<String> outer, int depth) {
    Rows inner = correlated(outer, depth);
    Rows rows = NestedLoops.project(inner, number(inner.aliases(), outer, depth), alias());
    return switch (random.nextInt(7)) {
      case 0 -> NestedLoops.firstTwo(rows, alias());
      case 1, 2 -> NestedLoops.greatest(rows, oneIn(2), alias());
      case 3 -> NestedLoops.union(rows, derived(outer, 0), alias());
      default -> rows;
    };
  }

  /** The condition, mostly as the first of up to three. */
  private Value among(Value condition, List<String> own, List<String> outer, int depth) {
    List<Value> all = new ArrayList<>();
    for (int more = random.nextInt(3); more > 0; more--) {
      all.add(condition(own, outer, depth));
    }
    all.add(oneIn(4) ? all.size() : 0, condition);
    return NestedLoops.all(all);
  }

  private Value link(List<String> own, List<String> outer) {
    return oneIn(2)
        ? equal(column(own, "k"), column(outer, "k"))
        : comparison(plain(own), plain(outer));
  }

  private Value guard(List<String> own) {
    return oneIn(2)
        ? loops.call(
            "%s <> %s", column(own, "z"), new Value("'x'", _ -> "x"), (a, b) -> !a.equals(b))
        : comparison(column(own, "k"), constant());
  }

  private Value condition(List<String> own, List<String> outer, int depth) {
    return switch (random.nextInt(depth > 0 ? 9 : 5)) {
      case 0 -> guard(own);
      case 1 -> outer.isEmpty() ? guard(own) : link(own, outer);
      case 2 -> comparison(number(own, outer, depth), constant());
      case 3 -> comparison(number(own, outer, depth), plain(own));
      case 4 -> NestedLoops.or(condition(own, outer, depth), condition(own, outer, depth));
      default -> {
        Rows rows = correlated(inSight(own, outer), depth - 1);
        if (oneIn(2)) {
          yield oneIn(3) ? NestedLoops.not(NestedLoops.exists(rows)) : NestedLoops.exists(rows);
        }
        Value sought = number(own, outer, depth);
        Value item = plain(rows.aliases());
        yield loops.in(sought, oneIn(3), item, rows);
      }
    };
  }

  private Value number(List<String> own, List<String> outer, int depth) {
    return switch (random.nextInt(depth > 0 ? 8 : 5)) {
      case 0, 1, 2 -> plain(own);
      case 3 ->
          loops.call(
              "(%s + %s)", plain(own), plain(inSight(own, outer)), (a, b) -> (long) a + (long) b);
      case 4 ->
          NestedLoops.choice(condition(own, outer, depth), number(own, outer, depth), constant());
      default -> {
        Rows rows = correlated(inSight(own, outer), depth - 1);
        yield NestedLoops.total(oneIn(2) ? "max" : "count", plain(rows.aliases()), rows);
      }
    };
  }

  private List<String> inSight(List<String> own, List<String> outer) {
    return oneIn(3) ? Nodes.concat(own, outer) : own;
  }

  private Value plain(List<String> scope) {
    if (!oneIn(3)) {
      return column(scope, oneIn(2) ? "k" : "v");
    }
    return dialect == Language.SPARK && oneIn(3)
        ? loops.call("(%s div %s)", constant(), column(scope, "v"), (a, b) -> (long) a / (long) b)
        : loops.call(
            "CAST(%s AS BIGINT)", column(scope, "z"), TRUE, (a, _) -> Long.valueOf((String) a));
  }

  private Value comparison(Value left, Value right) {
    return oneIn(2)
        ? equal(left, right)
        : loops.call("%s < %s", left, right, (a, b) -> (long) a < (long) b);
  }

  private Value equal(Value left, Value right) {
    return loops.call("%s = %s", left, right, Object::equals);
  }

  private Value column(List<String> scope, String column) {
    String name = scope.get(random.nextInt(scope.size())) + "." + column;
    return new Value(name, row -> row.get(name));
  }

  private Value constant() {
    long value = 1L + random.nextInt(4);
    return new Value(Long.toString(value), _ -> value);
  }

  private Rows table() {
    int number = random.nextInt(tables.size());
    return NestedLoops.table("t" + number, alias(), tables.get(number));
  }

  private String joinKind() {
    return oneIn(2) ? "JOIN" : "LEFT JOIN";
  }

  private String alias() {
    return "a" + aliases++;
  }

  private boolean oneIn(int cases) {
    return random.nextInt(cases) == 0;
  }
}
