package dev.daybreak.sql.bind.select;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.plan.Zeros;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.subquery.Relation;
import dev.daybreak.sql.rewrite.flags.FlagInlining;
import dev.daybreak.sql.rewrite.flags.Flags;
import dev.daybreak.sql.scalar.Accumulator;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.tree.Ties;
import dev.daybreak.sql.tree.Trees;
import dev.daybreak.sql.tree.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Collects the keys and aggregates of one SELECT, and then adds its grouping operators. */
public final class Aggregation {
  private record Request(AggregateFunction function, List<Expr> args, boolean distinct) {}

  private final Context context;
  private final Map<Request, Symbol> results = new HashMap<>();
  private final Map<Symbol, Request> calls = new LinkedHashMap<>();
  private final Ties ties;

  /** The arguments of each call of GROUPING. */
  private final Map<Symbol, List<Expr>> groupings = new LinkedHashMap<>();

  /** Ranks within groups, which some aggregates pick their values by. */
  private final Windows ranks;

  private Keys written = Keys.NONE;
  private List<Set<Expr>> sets = written.sets();
  private List<Expr> keys = List.of();
  private boolean grouped;

  public Aggregation(Context context) {
    this.context = context;
    this.ties = new Ties(context);
    this.ranks = new Windows(context);
  }

  void groupBy(Keys groupKeys) {
    written = groupKeys;
    sets = groupKeys.sets();
    keys = groupKeys.standIns();
    grouped = true;
  }

  public boolean isNeeded() {
    return grouped || !calls.isEmpty() || !ties.isEmpty() || !groupings.isEmpty();
  }

  public Keys keys() {
    return written;
  }

  public boolean isResult(Symbol symbol) {
    return calls.containsKey(symbol) || ties.isResult(symbol) || groupings.containsKey(symbol);
  }

  public Expr grouping(List<Expr> args) {
    Symbol result = context.ids.symbol("grouping", Type.BIGINT);
    groupings.put(result, args);
    return result;
  }

  /** The planner cannot see the zeros in a value that is collected as bytes. */
  private static Expr encodedKey(Expr value) {
    if (!(value instanceof Call call) || !value.type().equals(Type.BINARY)) {
      return value;
    }
    UnaryOperator<Expr> change =
        call.function() == Function.ENCODED ? Zeros::asOne : Aggregation::encodedKey;
    return new Call(call.function(), call.args().stream().map(change).toList(), call.type());
  }

  public Accumulator accumulator(boolean distinct) {
    return new Accumulator() {
      @Override
      public Expr aggregate(AggregateFunction function, List<Expr> args) {
        boolean matters =
            distinct && function != AggregateFunction.MIN && function != AggregateFunction.MAX;
        Request request =
            new Request(
                function,
                matters ? args.stream().map(Aggregation::encodedKey).toList() : args,
                matters);
        Symbol result =
            results.computeIfAbsent(
                request,
                _ ->
                    context.ids.symbol(
                        Names.fold(function.name()), Accumulator.resultType(function, args)));
        calls.put(result, request);
        context.sparkLists.passChosen(args, result);
        return result;
      }

      @Override
      public Expr choose(AggregateFunction function, List<Expr> args) {
        return distinct && function.joinsStrings()
            ? aggregate(function, args)
            : ties.add(function, args);
      }

      @Override
      public boolean mayHoldNumberParameters() {
        return !context.numberParameters.isEmpty();
      }

      @Override
      public void follow(Expr value, Expr place) {
        ties.follow(value, place);
      }

      @Override
      public Expr rank(List<Ordering> order) {
        return overGroup(
            Windows.Request.of(WindowFunction.ROW_NUMBER),
            new Windows.Spec(List.of(), order, Windows.UP_TO_PEERS));
      }

      @Override
      public Places placesOfPeers(Expr value, Ordering order) {
        requireAllRows();
        return ranks.placesOfPeers(List.of(), value, order);
      }

      @Override
      public Expr countAmong(List<Expr> among, Expr value) {
        return overGroup(
            Windows.Request.of(AggregateFunction.COUNT, List.of(value)),
            new Windows.Spec(among, List.of(), Windows.WHOLE_PARTITION));
      }

      @Override
      public Expr sumUpTo(List<Ordering> order, Expr value) {
        requireAllRows();
        return ranks.add(
            Windows.Request.of(AggregateFunction.SUM, List.of(value)),
            new Windows.Spec(
                List.of(), order, order.isEmpty() ? Windows.WHOLE_PARTITION : Windows.UP_TO_PEERS),
            Accumulator.resultType(AggregateFunction.SUM, List.of(value)));
      }

      @Override
      public Expr meanOfGroup(Expr value) {
        Expr count = countAmong(List.of(), value);
        return Arithmetic.divide(sumUpTo(List.of(), value), count);
      }

      private Expr overGroup(Windows.Request request, Windows.Spec spec) {
        requireAllRows();
        return ranks.add(request, spec, Type.BIGINT);
      }

      private void requireAllRows() {
        if (distinct) {
          throw new JobException(
              ErrorCode.NOT_SUPPORTED, "DISTINCT is not supported in this aggregate.");
        }
      }
    };
  }

  /** Groups the rows. Gives, for each key and each call of GROUPING, its value in a group. */
  Map<Expr, Expr> addTo(Relation rows) {
    ties.settle(accumulator(false)::rank)
        .forEach(
            (result, kernel) ->
                calls.put(result, new Request(kernel.function(), kernel.args(), false)));
    List<Symbol> keyColumns =
        rows.compute(
            context.spark
                ? written.values().stream().map(SortedMaps::in).toList()
                : written.values());
    Input input =
        sets.size() == 1
            ? new Input(keyColumns, withSortedMaps(keyColumns), List.of())
            : expand(rows, keyColumns);
    ranks.addTo(rows, input.keys, input.rewrite);
    List<Expr> args =
        calls.values().stream().flatMap(call -> call.args.stream()).distinct().toList();
    List<Symbol> argColumns = computeArguments(args.stream().map(input.rewrite).toList(), rows);
    List<AggregateCall> aggregateCalls = new ArrayList<>();
    calls.forEach(
        (result, call) ->
            aggregateCalls.add(
                AggregateCall.of(
                    result,
                    call.function,
                    call.args.isEmpty()
                        ? input.counted
                        : call.args.stream().map(arg -> argColumns.get(args.indexOf(arg))).toList(),
                    call.distinct)));
    if (input.keys.isEmpty() && aggregateCalls.isEmpty()) {
      rows.set(Trees.ONE_ROW);
    } else {
      rows.set(new Node.Aggregate(rows.node(), input.keys, aggregateCalls, false));
    }
    Map<Expr, Expr> values = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      if (!(keys.get(i) instanceof Literal)) {
        values.put(keys.get(i), input.keys.get(i));
      }
      // A key may be spelt in another way, as lcase for lower, so its value counts too.
      if (!Exprs.symbols(written.values().get(i)).isEmpty()) {
        values.putIfAbsent(written.values().get(i), input.keys.get(i));
      }
    }
    groupings.forEach(
        (result, groupingArgs) ->
            values.put(
                result,
                groupingValue(groupingArgs.isEmpty() ? keys : asKeys(groupingArgs), input.keys)));
    return values;
  }

  private List<Symbol> computeArguments(List<Expr> args, Relation rows) {
    List<Expr> values = new ArrayList<>(args);
    values.replaceAll(Flags::planned);
    if (context.flags.hasFlags(rows.node())) {
      values.replaceAll(
          arg -> FlagInlining.isOfCountIf(arg) ? rows.compute(List.of(arg)).getFirst() : arg);
      context.flags.stopLists(rows);
    }
    return rows.compute(values);
  }

  /**
   * In Spark, aggregates see a grouped column's maps sorted too, unless there are grouping sets.
   */
  private UnaryOperator<Expr> withSortedMaps(List<Symbol> keyColumns) {
    Map<Expr, Expr> sorted = new HashMap<>();
    for (int i = 0; i < keyColumns.size(); i++) {
      if (context.spark
          && written.values().get(i) instanceof Symbol key
          && SortedMaps.areIn(key.type())) {
        sorted.put(key, keyColumns.get(i));
      }
    }
    return sorted.isEmpty() ? UnaryOperator.identity() : arg -> Trees.replace(arg, sorted);
  }

  private List<Expr> asKeys(List<Expr> args) {
    List<Expr> values = written.values();
    return args.stream()
        .map(arg -> values.contains(arg) ? keys.get(values.indexOf(arg)) : arg)
        .toList();
  }

  /**
   * The rows that go into the groups.
   *
   * @param keys one for each key, and then the number of the grouping set if there are several
   * @param rewrite gives an aggregate's argument in terms of these rows
   * @param counted the arguments that COUNT(*) needs
   */
  private record Input(List<Symbol> keys, UnaryOperator<Expr> rewrite, List<Symbol> counted) {}

  /**
   * Repeats each row for every grouping set, with null for the keys that are not in the set. The
   * empty set has a group even if there are no rows, so it gets one more row, which no aggregate
   * sees.
   */
  private Input expand(Relation rows, List<Symbol> keyColumns) {
    List<Expr> read =
        Stream.concat(
                calls.values().stream().flatMap(call -> call.args.stream()),
                ranks.inputs().stream())
            .toList();
    List<Expr> guarded = read.stream().map(value -> withSubqueries(rows, value)).toList();
    List<Symbol> carried =
        Exprs.symbols(guarded).stream().filter(rows.node().outputs()::contains).toList();
    List<List<Expr>> projections = new ArrayList<>();
    List<List<Literal>> fillers = new ArrayList<>();
    for (Set<Expr> set : sets) {
      Literal number = Literal.of(Type.INTEGER, projections.size());
      List<Expr> row = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        row.add(
            set.contains(keys.get(i)) ? keyColumns.get(i) : new Literal.Null(keys.get(i).type()));
      }
      row.add(number);
      row.addAll(carried);
      row.add(Exprs.TRUE);
      projections.add(row);
      if (set.isEmpty()) {
        List<Literal> filler =
            new ArrayList<>(row.stream().map(value -> new Literal.Null(value.type())).toList());
        filler.set(keys.size(), number);
        fillers.add(filler);
      }
    }
    List<Expr> layout = projections.getFirst();
    context.count((long) layout.size() * projections.size());
    Node expanded = new Node.Expand(rows.node(), context.symbolsLike(layout), projections);
    if (!fillers.isEmpty()) {
      expanded =
          new Node.Union(
              List.of(expanded, new Node.Values(context.symbolsLike(layout), fillers)),
              context.symbolsLike(layout));
    }
    rows.set(expanded);
    List<Symbol> columns = expanded.outputs();
    List<Symbol> copies = columns.subList(keys.size() + 1, columns.size() - 1);
    Symbol real = columns.getLast();
    UnaryOperator<Expr> rewrite =
        arg -> {
          Expr copy =
              Exprs.substitute(
                  read.contains(arg) ? guarded.get(read.indexOf(arg)) : arg, carried, copies);
          return fillers.isEmpty() || (arg instanceof Symbol symbol && carried.contains(symbol))
              ? copy
              : Build.onlyIf(real, copy);
        };
    return new Input(
        columns.subList(0, keys.size() + 1),
        rewrite,
        fillers.isEmpty() ? List.of() : List.of(real));
  }

  /** Ranks come after the rows are repeated, so a condition on one can guard no subquery. */
  private Expr withSubqueries(Relation rows, Expr value) {
    return value instanceof Call call && Exprs.symbols(call).stream().anyMatch(ranks::isResult)
        ? new Call(
            call.function(),
            call.args().stream().map(arg -> withSubqueries(rows, arg)).toList(),
            call.type())
        : rows.withSubqueries(List.of(value)).getFirst();
  }

  /**
   * A bit for each argument, the first highest, which is set where the group leaves that key out.
   */
  private Expr groupingValue(List<Expr> args, List<Symbol> keyColumns) {
    if (args.isEmpty() || args.size() >= Long.SIZE || !keys.containsAll(args)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "GROUPING takes 1 to 63 of the keys of GROUP BY.");
    }
    List<Expr> choice = new ArrayList<>();
    for (int number = 0; number < sets.size(); number++) {
      long bits = 0;
      for (Expr arg : args) {
        bits = 2 * bits + (sets.get(number).contains(arg) ? 0 : 1);
      }
      if (bits != 0) {
        choice.addAll(
            List.of(
                Comparisons.equal(keyColumns.getLast(), Literal.of(Type.INTEGER, number)),
                Build.bigint(bits)));
      }
    }
    choice.add(Build.bigint(0));
    return choice.size() == 1 ? choice.getFirst() : new Call(Function.CASE, choice, Type.BIGINT);
  }
}
