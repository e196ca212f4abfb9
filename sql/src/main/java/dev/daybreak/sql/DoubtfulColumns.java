package dev.daybreak.sql;

import static dev.daybreak.plan.table.Doubt.Extent.NESTING;
import static dev.daybreak.plan.table.Doubt.Extent.NULLS;
import static dev.daybreak.plan.table.Doubt.Extent.ORDER;
import static dev.daybreak.plan.table.Doubt.Extent.READING;
import static dev.daybreak.plan.table.Doubt.Extent.VALUES;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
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
 * order, and a list or a struct keeps those of its texts. A value of any other type ends the doubt:
 * the query has then said how to read it.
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

  private static final Set<Function> SETS =
      Set.of(Function.ARRAY_DISTINCT, Function.ARRAY_INTERSECT, Function.ARRAY_EXCEPT);

  private final Map<String, TableSchema> tables;

  /** Of columns, and of the parameters of lambdas. */
  private final Map<Expr, DoubtTree> doubts = new HashMap<>();

  /** Text that the query itself makes, and that spells a date with its year first. */
  private final Set<Symbol> dates = new HashSet<>();

  private final Spellings spellings = new Spellings(this::isDate, part -> treeOf(part).own());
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
        scan.columns()
            .forEach(
                column -> give(column, DoubtTree.ofColumn(column.name(), column.type(), known)));
        scan.columns().forEach(column -> spellings.scan(column, known.get(column.name())));
        scan.filters().forEach(this::doubtOf);
      }
      case Node.Values values -> values.rows().forEach(row -> flow(row, values.outputs()));
      case Node.Filter filter -> filter.conjuncts().forEach(this::doubtOf);
      case Node.Project project -> flow(project.exprs(), project.outputs());
      case Node.Expand expand -> expand.projections().forEach(row -> flow(row, expand.outputs()));
      case Node.Unnest unnest -> {
        if (unnest.text().type().nested()) {
          give(unnest.part(), treeOf(unnest.text()).part(0));
          spellings.scan(unnest.part(), treeOf(unnest.part()).own());
        } else if (doubtOf(unnest.text()) instanceof Doubt doubt && doubt.extent() != NESTING) {
          give(unnest.part(), DoubtTree.of(new Doubt(ORDER, doubt.reason())));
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
        groupedBy(aggregate.keys());
        aggregate.calls().stream()
            .filter(AggregateCall::distinct)
            .forEach(call -> groupedBy(call.args()));
        aggregate.calls().forEach(call -> aggregate(call.function(), call.args(), call.output()));
      }
      case Node.Window window -> {
        groupedBy(window.partition());
        sortedBy(window.order());
        window.calls().forEach(this::window);
      }
      case Node.TopPerGroup top -> {
        groupedBy(top.partition());
        sortedBy(top.order());
      }
      default -> {}
    }
  }

  private void window(WindowCall call) {
    if (call.aggregate() != null) {
      aggregate(call.aggregate(), call.args(), call.output());
    } else {
      testedForNull(call.ignoreNulls() ? call.args() : List.of());
      call.args().forEach(arg -> give(call.output(), treeOf(arg)));
      call.args().forEach(arg -> spellings.flow(arg, call.output()));
    }
  }

  private void aggregate(AggregateFunction function, List<? extends Expr> args, Symbol output) {
    testedForNull(args);
    switch (function) {
      case MIN, MAX -> {
        use(args, ORDER);
        give(output, treeOf(args.getFirst()));
        spellings.flow(args.getFirst(), output);
      }
      case ARG_MIN, ARG_MAX -> {
        use(args.subList(1, 2), ORDER);
        give(output, treeOf(args.getFirst()));
        spellings.flow(args.getFirst(), output);
      }
      case STRING_AGG, STRING_AGG_DESC -> {
        use(args.size() > 2 ? args.subList(2, args.size()) : args, ORDER);
        if (args.getFirst().type().equals(Type.BINARY)) {
          give(output, treeOf(args.getFirst()));
        }
      }
      default -> {}
    }
  }

  private @Nullable Doubt doubtOf(Expr expr) {
    return treeOf(expr).greatest();
  }

  private DoubtTree treeOf(Expr expr) {
    if (!(expr instanceof Call call) || call.function() == Function.VARIABLE) {
      return doubts.getOrDefault(expr, DoubtTree.NONE);
    }
    if (EQUALITIES.contains(call.function()) || ORDERS.contains(call.function())) {
      spellings.compare(call.args(), ORDERS.contains(call.function()));
    }
    if (!call.args().isEmpty() && Lambdas.isLambda(call.args().getLast())) {
      return throughLambda(call);
    }
    List<DoubtTree> args = call.args().stream().map(this::treeOf).toList();
    Doubt ofTexts = null;
    DoubtTree ofNested = DoubtTree.NONE;
    for (int i = 0; i < args.size(); i++) {
      Expr arg = call.args().get(i);
      if (arg.type().equals(Type.VARCHAR)) {
        ofTexts = DoubtTree.greater(ofTexts, args.get(i).greatest());
      } else {
        ofNested = ofNested.and(args.get(i));
      }
      if (EQUALITIES.contains(call.function())
          && Failures.withoutTry(arg) instanceof Call(var function, var inner, var type)
          && function == Function.CAST
          && type.floating()
          && inner.getFirst() instanceof Symbol text) {
        refuse(doubtOf(text), READING);
      }
    }
    Doubt any = DoubtTree.greater(ofTexts, ofNested.greatest());
    if (EQUALITIES.contains(call.function()) || call.function() == Function.ARRAY_POSITION) {
      equality(call.args(), any);
    } else if (ORDERS.contains(call.function()) || sortsNested(call)) {
      refuse(any, ORDER);
    } else if (SETS.contains(call.function())) {
      refuse(any, NULLS);
    }
    return switch (call.function()) {
      case TRY -> args.getFirst();
      case FAULT -> DoubtTree.NONE;
      case FIELD -> ofNested.part(NestedExprs.fieldPosition(call));
      case ELEMENT, ARRAY_FLATTEN -> ofNested.part(0);
      case MAP_VALUE -> args.getFirst().part(0).part(1);
      case ARRAY_ZIP -> DoubtTree.holding(args.stream().map(arg -> arg.part(0)).toList()).inArray();
      case ENCODED -> args.getFirst().inArray();
      case MAKE_NESTED ->
          call.type().kind() == Type.Kind.STRUCT
              ? DoubtTree.holding(args)
              : args.stream().reduce(DoubtTree.NONE, DoubtTree::and).inArray();
      case ARRAY_JOIN -> madeOf(call, any);
      default ->
          ofTexts != null
              ? ofText(call, ofTexts).and(call.type().nested() ? ofNested : DoubtTree.NONE)
              : call.type().nested() || call.type().equals(Type.BINARY) ? ofNested : DoubtTree.NONE;
    };
  }

  private static boolean sortsNested(Call call) {
    return call.function() == Function.ARRAY_SORT
        || call.function() == Function.NULLS_LAST_KEY
        || (call.function() == Function.REINTERPRET
            && call.type().equals(Type.BINARY)
            && call.args().getFirst().type().nested());
  }

  /** A lambda's parameters have the doubts of what they stand for. */
  private DoubtTree throughLambda(Call call) {
    DoubtTree first = treeOf(call.args().getFirst());
    DoubtTree element = first.part(0);
    Call lambda = (Call) call.args().getLast();
    return switch (call.function()) {
      case LET -> apply(lambda, first);
      case TRANSFORM -> apply(lambda, element, DoubtTree.NONE).inArray();
      case REDUCE -> {
        DoubtTree initial = treeOf(call.args().get(1));
        DoubtTree later = initial.and(apply(lambda, initial, element));
        yield later.equals(initial) ? later : later.and(apply(lambda, later, element));
      }
      default -> {
        var _ =
            apply(lambda, element, call.function() == Function.FILTER ? DoubtTree.NONE : element);
        yield first;
      }
    };
  }

  private DoubtTree apply(Call lambda, DoubtTree... values) {
    Map<Expr, DoubtTree> outer = new HashMap<>();
    for (int i = 0; i < lambda.args().size() - 1; i++) {
      Expr variable = lambda.args().get(i);
      outer.put(variable, treeOf(variable));
      doubts.put(variable, values[i]);
    }
    DoubtTree result = treeOf(lambda.args().getLast());
    doubts.putAll(outer);
    return result;
  }

  /** Judges a call that takes doubtful text. */
  private DoubtTree ofText(Call call, Doubt doubt) {
    if (onlyTidies(call)) {
      return doubt.extent() == NESTING ? DoubtTree.NONE : DoubtTree.of(doubt);
    }
    switch (call.function()) {
      case IS_NULL, IS_NOT_NULL, COALESCE -> refuse(doubt, NULLS);
      case LENGTH, CONTAINS -> refuse(doubt, NESTING);
      case SUBSTRING -> {
        // As a subscript is bound. A slice takes the length.
        if (call.args().size() == 3 && call.args().getLast().equals(Literal.of(Type.BIGINT, 1))) {
          refuse(doubt, NESTING);
        }
      }
      case CAST -> {
        if (isOfAComparison(call)) {
          refuse(doubt, READING);
        }
      }
      case CASE -> {
        if (call.type().equals(Type.VARCHAR) && !testsDoubtfulText(call)) {
          return DoubtTree.of(doubt);
        }
      }
      default -> {}
    }
    return madeOf(call, doubt);
  }

  /** Text that is made of doubtful text may be out of order too, unless that was JSON. */
  private static DoubtTree madeOf(Call call, @Nullable Doubt doubt) {
    if (doubt == null || doubt.extent() != NESTING) {
      return doubt == null
          ? DoubtTree.NONE
          : DoubtTree.throughout(call.type(), new Doubt(ORDER, doubt.reason()));
    }
    boolean picks = call.function() == Function.CASE || call.function() == Function.COALESCE;
    return picks ? DoubtTree.throughout(call.type(), doubt) : DoubtTree.NONE;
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
    return expr instanceof Call call && !Spellings.isPart(call)
        ? call.args().stream().anyMatch(this::readsDoubtfulText)
        : doubtOf(expr) != null;
  }

  private boolean isDate(Expr expr) {
    return switch (Failures.withoutTry(expr)) {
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
      give(outputs.get(i), treeOf(sources.get(i)));
      spellings.flow(sources.get(i), outputs.get(i));
      if (isDate(sources.get(i)) && !readsDoubtfulText(sources.get(i))) {
        dates.add(outputs.get(i));
      }
    }
  }

  private void give(Symbol symbol, DoubtTree tree) {
    if (symbol.type().bytes()) {
      doubts.merge(symbol, tree, DoubtTree::and);
    }
  }

  /** Whether even the column's own order is in doubt. */
  static boolean mayBeNoText(Doubt doubt) {
    return doubt.extent().compareTo(ORDER) >= 0;
  }

  private void groupedBy(List<Symbol> keys) {
    for (Symbol key : keys) {
      refuse(doubtOf(key), NULLS);
      refuse(doubtOf(key), NESTING);
    }
  }

  /** A list is no null, whatever its elements are. */
  private void testedForNull(List<? extends Expr> values) {
    values.forEach(value -> refuse(treeOf(value).own(), NULLS));
  }

  private void sortedBy(List<SortKey> order) {
    use(order.stream().map(SortKey::symbol).toList(), ORDER);
  }

  /** Values that are collected as bytes are ordered only to fix an order that SQL leaves open. */
  private void use(List<? extends Expr> exprs, Doubt.Extent needed) {
    exprs.stream()
        .filter(expr -> !expr.type().equals(Type.BINARY))
        .forEach(expr -> refuse(doubtOf(expr), needed));
  }

  private static void refuse(@Nullable Doubt doubt, Doubt.Extent needed) {
    if (doubt != null && doubt.covers(needed)) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, doubt.reason());
    }
  }
}
