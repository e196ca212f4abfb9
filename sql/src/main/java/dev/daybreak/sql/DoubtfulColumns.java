package dev.daybreak.sql;

import static dev.daybreak.plan.table.Doubt.Extent.NULLS;
import static dev.daybreak.plan.table.Doubt.Extent.ORDER;
import static dev.daybreak.plan.table.Doubt.Extent.READING;
import static dev.daybreak.plan.table.Doubt.Extent.VALUES;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.TableSchema;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows each column that has a {@link Doubt} through a query, and refuses the query where its
 * answer depends on whether the column is text. Text that is made of it keeps the doubt about its
 * order, and a value of any other type ends the doubt: the query has then said how to read it.
 */
final class DoubtfulColumns {
  /** A constant like this would equal the value that was meant, but not the file's spelling. */
  private static final Pattern ISO_DATE = Pattern.compile("(?s)(?!0000)\\d{4}-\\d\\d-\\d\\d.*");

  private static final Pattern NUMBER = Pattern.compile("-?[\\d.]*\\d");

  private static final Set<Function> EQUALITIES =
      Set.of(Function.EQUAL, Function.NOT_EQUAL, Function.NOT_DISTINCT, Function.IN);

  private static final Set<Function> ORDERS =
      Set.of(
          Function.LESS,
          Function.LESS_EQUAL,
          Function.GREATER,
          Function.GREATER_EQUAL,
          Function.LEAST,
          Function.GREATEST);

  private final Map<String, TableSchema> tables;
  private final Map<Symbol, Doubt> doubts = new HashMap<>();

  /** Text that the query itself makes, and that spells a date with its year first. */
  private final Set<Symbol> dates = new HashSet<>();

  private final Spellings spellings = new Spellings(this::isDate);
  private final Set<Node> visited = Collections.newSetFromMap(new IdentityHashMap<>());

  private DoubtfulColumns(Map<String, TableSchema> tables) {
    this.tables = tables;
  }

  static Select check(Select select, Map<String, TableSchema> tables) {
    if (tables.values().stream().anyMatch(table -> !table.text().doubts().isEmpty())) {
      DoubtfulColumns walk = new DoubtfulColumns(tables);
      walk.visit(select.root());
      walk.sortedBy(select.order());
    }
    return select;
  }

  private void visit(Node node) {
    if (!visited.add(node)) {
      return;
    }
    Nodes.inputs(node).forEach(this::visit);
    switch (node) {
      case Node.Scan scan -> {
        Map<String, Doubt> known = Objects.requireNonNull(tables.get(scan.table())).text().doubts();
        scan.columns().forEach(column -> give(column, known.get(column.name())));
        scan.columns().forEach(column -> spellings.scan(column, known.get(column.name())));
        scan.filters().forEach(this::doubtOf);
      }
      case Node.Values values -> values.rows().forEach(row -> flow(row, values.outputs()));
      case Node.Filter filter -> filter.conjuncts().forEach(this::doubtOf);
      case Node.Project project -> flow(project.exprs(), project.outputs());
      case Node.Expand expand -> expand.projections().forEach(row -> flow(row, expand.outputs()));
      case Node.Unnest unnest -> {
        if (doubtOf(unnest.text()) instanceof Doubt doubt) {
          give(unnest.part(), new Doubt(ORDER, doubt.reason()));
        }
      }
      case Node.Union union -> union.inputs().forEach(in -> flow(in.outputs(), union.outputs()));
      case Node.Recursion loop ->
          Nodes.inputs(loop).forEach(in -> flow(in.outputs(), loop.outputs()));
      case Node.Shared shared -> flow(shared.input().outputs(), shared.outputs());
      case Node.Sort sort -> sortedBy(sort.order());
      case Node.Join join -> {
        for (int i = 0; i < join.leftKeys().size(); i++) {
          List<Expr> sides = List.of(join.leftKeys().get(i), join.rightKeys().get(i));
          spellings.compare(sides, false);
          sides.forEach(side -> equality(sides, doubtOf(side)));
        }
        join.residual().forEach(this::doubtOf);
      }
      case Node.Aggregate aggregate -> {
        use(aggregate.keys(), NULLS);
        aggregate.calls().forEach(call -> aggregate(call.function(), call.args(), call.output()));
      }
      case Node.Window window -> {
        use(window.partition(), NULLS);
        sortedBy(window.order());
        window.calls().forEach(this::window);
      }
      case Node.TopPerGroup top -> {
        use(top.partition(), NULLS);
        sortedBy(top.order());
      }
      default -> {}
    }
  }

  private void window(WindowCall call) {
    if (call.aggregate() != null) {
      aggregate(call.aggregate(), call.args(), call.output());
    } else {
      use(call.ignoreNulls() ? call.args() : List.of(), NULLS);
      call.args().forEach(arg -> give(call.output(), doubtOf(arg)));
      call.args().forEach(arg -> spellings.flow(arg, call.output()));
    }
  }

  private void aggregate(AggregateFunction function, List<? extends Expr> args, Symbol output) {
    use(args, NULLS);
    switch (function) {
      case MIN, MAX -> {
        use(args, ORDER);
        spellings.flow(args.getFirst(), output);
      }
      case ARG_MIN, ARG_MAX -> {
        use(args.subList(1, 2), ORDER);
        give(output, doubtOf(args.getFirst()));
        spellings.flow(args.getFirst(), output);
      }
      case STRING_AGG, STRING_AGG_DESC ->
          use(args.size() > 2 ? args.subList(2, args.size()) : args, ORDER);
      default -> {}
    }
  }

  private @Nullable Doubt doubtOf(Expr expr) {
    return switch (expr) {
      case Symbol symbol -> doubts.get(symbol);
      case Literal _ -> null;
      case Call call -> doubtOf(call);
    };
  }

  private @Nullable Doubt doubtOf(Call call) {
    if (EQUALITIES.contains(call.function()) || ORDERS.contains(call.function())) {
      spellings.compare(call.args(), ORDERS.contains(call.function()));
    }
    Doubt doubt = null;
    for (Expr arg : call.args()) {
      doubt = greater(doubt, doubtOf(arg));
      if (EQUALITIES.contains(call.function())
          && arg instanceof Call(var function, var args, var type)
          && function == Function.CAST
          && type.floating()
          && args.getFirst() instanceof Symbol text) {
        refuse(doubts.get(text), READING);
      }
    }
    if (doubt == null || onlyTidies(call)) {
      return doubt;
    }
    switch (call.function()) {
      case IS_NULL, IS_NOT_NULL, COALESCE -> refuse(doubt, NULLS);
      case CAST -> {
        if (isOfAComparison(call)) {
          refuse(doubt, READING);
        }
      }
      case CASE -> {
        if (call.type().equals(Type.VARCHAR) && !testsDoubtfulText(call)) {
          return doubt;
        }
      }
      default -> {
        if (EQUALITIES.contains(call.function())) {
          equality(call.args(), doubt);
        } else if (ORDERS.contains(call.function())) {
          refuse(doubt, ORDER);
        }
      }
    }
    return call.type().equals(Type.VARCHAR) ? new Doubt(ORDER, doubt.reason()) : null;
  }

  /** After such a call a stand-in for null is still one, and a date has the shape that it had. */
  static boolean onlyTidies(Call call) {
    return switch (call.function()) {
      case TRIM, LTRIM, RTRIM, UPPER, LOWER ->
          call.args().size() == 1 || isBlank(call.args().getLast());
      default -> false;
    };
  }

  /** Text that is compared with a number is cast to the widest type, which queries seldom write. */
  private static boolean isOfAComparison(Call cast) {
    Type type = cast.type();
    return Exprs.isUnrounded(cast)
        || (type.kind() == Type.Kind.DECIMAL && type.precision() == Type.MAX_PRECISION);
  }

  /** As {@code NULLIF(x, 'N/A')} does, which so says what the odd values mean. */
  private boolean testsDoubtfulText(Call choice) {
    return IntStream.range(0, choice.args().size() / 2)
        .mapToObj(branch -> choice.args().get(2 * branch))
        .anyMatch(test -> readsDoubtfulText(test) && !looksForBlanks(test));
  }

  private static boolean looksForBlanks(Expr test) {
    return test instanceof Call call
        && EQUALITIES.contains(call.function())
        && call.args().stream().filter(arg -> !isBlank(arg)).count() == 1;
  }

  private static boolean isBlank(Expr value) {
    return value instanceof Literal.Text text && text.value().isBlank();
  }

  private boolean readsDoubtfulText(Expr expr) {
    return expr instanceof Call call
        ? call.args().stream().anyMatch(this::readsDoubtfulText)
        : expr instanceof Symbol symbol && doubts.containsKey(symbol);
  }

  private boolean isDate(Expr expr) {
    return switch (expr) {
      case Symbol symbol -> dates.contains(symbol);
      case Literal.Text text -> ISO_DATE.matcher(text.value()).matches();
      case Literal _ -> false;
      case Call call when call.function() == Function.CAST ->
          call.type().equals(Type.VARCHAR) && call.args().getFirst().type().moment();
      case Call call ->
          call.function() == Function.STRFTIME
              && call.args().stream()
                  .anyMatch(
                      arg ->
                          arg instanceof Literal.Text form && form.value().startsWith("%Y-%m-%d"));
    };
  }

  /** Looking for the file's own words, as in {@code x <> 'N/A'}, is a question about its text. */
  private void equality(List<? extends Expr> sides, @Nullable Doubt doubt) {
    int others = 0;
    for (Expr side : sides) {
      if (isDate(side) && !readsDoubtfulText(side)) {
        refuse(doubt, ORDER);
      } else if (!(side instanceof Literal.Text constant)) {
        others++;
      } else if (NUMBER.matcher(constant.value()).matches()) {
        refuse(doubt, VALUES);
      }
    }
    if (others > 1) {
      refuse(doubt, NULLS);
    }
  }

  private void flow(List<? extends Expr> sources, List<Symbol> outputs) {
    for (int i = 0; i < outputs.size(); i++) {
      give(outputs.get(i), doubtOf(sources.get(i)));
      spellings.flow(sources.get(i), outputs.get(i));
      if (isDate(sources.get(i)) && !readsDoubtfulText(sources.get(i))) {
        dates.add(outputs.get(i));
      }
    }
  }

  private void give(Symbol symbol, @Nullable Doubt doubt) {
    if (doubt != null && mayBeNoText(doubt) && symbol.type().equals(Type.VARCHAR)) {
      doubts.merge(symbol, doubt, DoubtfulColumns::greater);
    }
  }

  /** Whether even the column's own order is in doubt. */
  static boolean mayBeNoText(Doubt doubt) {
    return doubt.extent().compareTo(ORDER) >= 0;
  }

  private static @Nullable Doubt greater(@Nullable Doubt a, @Nullable Doubt b) {
    return a == null || (b != null && b.extent().compareTo(a.extent()) > 0) ? b : a;
  }

  private void sortedBy(List<SortKey> order) {
    use(order.stream().map(SortKey::symbol).toList(), ORDER);
  }

  private void use(List<? extends Expr> exprs, Doubt.Extent needed) {
    exprs.forEach(expr -> refuse(doubtOf(expr), needed));
  }

  private static void refuse(@Nullable Doubt doubt, Doubt.Extent needed) {
    if (doubt != null && doubt.extent().compareTo(needed) >= 0) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, doubt.reason());
    }
  }
}
