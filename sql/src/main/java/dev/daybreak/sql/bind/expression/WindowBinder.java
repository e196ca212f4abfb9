package dev.daybreak.sql.bind.expression;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.sql.scalar.Accumulator;
import dev.daybreak.sql.scalar.Aggregates;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.scalar.Intervals;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.scalar.TimeParameters;
import dev.daybreak.sql.scalar.Timestamps;
import dev.daybreak.sql.scalar.Unrounded;
import dev.daybreak.sql.scalar.spark.FrameAggregates;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Truth;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Window;
import dev.daybreak.sql.tree.Windows;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the calls with OVER of one SELECT. */
public final class WindowBinder {
  public static final Set<String> FUNCTIONS =
      EnumSet.complementOf(EnumSet.of(WindowFunction.AGGREGATE)).stream()
          .map(function -> Names.fold(function.name()))
          .collect(Collectors.toUnmodifiableSet());

  private static final Set<String> RANK_PEERS =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

  private final SqlText text;
  private final Windows windows;
  private final ExprBinder exprs;
  private final Map<String, Window> declarations = new HashMap<>();
  private final Map<String, Windows.Spec> named = new HashMap<>();

  WindowBinder(SqlText text, Windows windows, ExprBinder exprs) {
    this.text = text;
    this.windows = windows;
    this.exprs = exprs;
  }

  /** Takes in one definition of the WINDOW clause. */
  public void declare(Window.Declaration declared) {
    Name name = declared.name();
    if (named.put(Names.fold(name.last()), text.at(name, () -> spec(declared.window()))) != null) {
      throw text.error(ErrorCode.SYNTAX_ERROR, name, "There is already a window of that name.");
    }
    declarations.put(Names.fold(name.last()), declared.window());
  }

  /** A window as it is written, here or in the WINDOW clause. */
  public @Nullable Window written(@Nullable Window window) {
    return window instanceof Window.Reference name
        ? written(declarations.get(Names.fold(name.name())))
        : window;
  }

  Expr bind(Invocation call, Window window) {
    // Spark's form of IGNORE NULLS.
    if (call.name().matches("(first|last)(_value)?")
        && call.args().size() == 2
        && call.args().getLast() instanceof Truth skip) {
      Invocation plain = call.with(call.name(), call.args().subList(0, 1));
      return bind(skip.value() ? plain.ignoringNulls() : plain, window);
    }

    Windows.Spec written = spec(window);
    if (exprs.context.spark && written.order().isEmpty() && needsOrderInSpark(call.name())) {
      throw text.error(
          ErrorCode.SYNTAX_ERROR,
          call,
          "%s needs an ORDER BY in its window, as in Spark.".formatted(call.name()));
    }
    Windows.Spec spec = inRowOrder(written, call.name());
    List<Expr> args = call.args().stream().map(exprs::bindWindowInput).toList();
    if (isAggregate(call.name())) {
      Expr filter =
          call.filter() == null
              ? null
              : exprs.context.dialect.condition(exprs.bindWindowInput(call.filter()));
      return aggregate(call, args, filter, spec);
    }
    if (!FUNCTIONS.contains(call.name())) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME, call.name() + " is neither an aggregate nor a window function.");
    }
    call.requireNoAggregateClauses();
    WindowFunction function = WindowFunction.valueOf(call.name().toUpperCase(Locale.ROOT));
    if (exprs.context.spark && args.size() == 3 && !Literals.isUntypedNull(args.getFirst())) {
      args = List.of(args.get(0), args.get(1), exprs.context.cast(args.get(2), args.get(0).type()));
    }
    if (exprs.context.spark && call.name().endsWith("rank")) {
      // Hive's rank(x) ranks by the window's order all the same.
      args = List.of();
    }
    Expr result = bind(function, new Arguments(call.name(), args), spec, call.ignoreNulls());
    if (exprs.context.spark && call.name().matches("row_number|rank|dense_rank|ntile")) {
      return Coercion.to(Type.INTEGER, result);
    }
    // A function that picks one of its values does not give a NULL a type.
    return !args.isEmpty()
            && Literals.isKeywordNull(args.getFirst())
            && (args.size() < 3 || Literals.isKeywordNull(args.getLast()))
        ? Literals.NULL
        : result;
  }

  /** To Spark, first_value and last_value are aggregates. */
  private static boolean needsOrderInSpark(String name) {
    return FUNCTIONS.contains(name) && !name.matches("(first|last)_value");
  }

  private boolean isAggregate(String name) {
    return exprs.context.dialect.aggregates().contains(name) && !FUNCTIONS.contains(name);
  }

  /** A window without an ORDER BY counts rows in the order that a subquery gave them. */
  private Windows.Spec inRowOrder(Windows.Spec spec, String function) {
    boolean seesOrder =
        isAggregate(function)
            ? Aggregates.seesOrder(function)
                || (spec.frame().rows() && !spec.frame().equals(Windows.WHOLE_PARTITION))
            : !RANK_PEERS.contains(function);
    // Spark demands an order, so its users write a constant for none.
    boolean unordered =
        spec.order().isEmpty()
            || (exprs.context.spark
                && (spec.frame().rows() || spec.frame().equals(Windows.UP_TO_PEERS))
                && spec.order().stream().allMatch(key -> key.value() instanceof Literal));
    if (!seesOrder || !unordered || exprs.rowOrder.isEmpty()) {
      return spec;
    }
    return new Windows.Spec(
        spec.partition(),
        exprs.rowOrder,
        spec.frame().rows() ? spec.frame() : Windows.WHOLE_PARTITION);
  }

  /** An aggregate that has no ORDER BY of its own meets its frame's rows in the window's order. */
  private Expr aggregate(
      Invocation call, List<Expr> args, @Nullable Expr filter, Windows.Spec spec) {
    if (call.name().equals("collect_set") && !startsWithPartition(spec.frame())) {
      Expr list = aggregate(call.with("collect_list", call.args()), args, filter, spec);
      return NestedExprs.rearranged(
          Function.ARRAY_SORT,
          NestedExprs.rearranged(Function.ARRAY_DISTINCT, list),
          Exprs.FALSE,
          Exprs.TRUE);
    }
    if (exprs.context.dialect instanceof SparkDialect spark
        && FrameAggregates.NAMES.contains(call.name())
        && !args.isEmpty()
        && !call.distinct()
        && !(Aggregates.isDistinct(call) ? startsWithPartition(spec.frame()) : isWhole(spec))) {
      Expr list =
          aggregate(call.with("collect_list", call.args()), args.subList(0, 1), filter, spec);
      return FrameAggregates.call(
          spark, call.name(), Nodes.concat(List.of(list), args.subList(1, args.size())));
    }
    boolean isEnd = call.name().equals("first") || call.name().equals("last");
    if (isEnd && filter == null && call.order().isEmpty()) {
      WindowFunction end =
          call.name().equals("first") ? WindowFunction.FIRST_VALUE : WindowFunction.LAST_VALUE;
      return bind(end, new Arguments(call.name(), args), spec, call.ignoreNulls());
    }
    if (call.ignoreNulls()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "IGNORE NULLS is not supported in this call.");
    }
    List<Ordering> order =
        call.order().isEmpty() && !args.isEmpty() && Aggregates.seesOrder(call.name())
            ? spec.order()
            : order(call.order());
    return exprs.context.dialect.aggregate(
        call.name(), args, order, filter, new Frames(spec, call));
  }

  private static boolean isWhole(Windows.Spec spec) {
    return spec.frame().equals(Windows.WHOLE_PARTITION)
        || (spec.order().isEmpty() && !spec.frame().rows());
  }

  /** Whether a frame is its whole partition, or a RANGE from the start. */
  private static boolean startsWithPartition(WindowCall.Frame frame) {
    return frame.start().side() == WindowCall.Side.UNBOUNDED_PRECEDING
        && (!frame.rows() || frame.equals(Windows.WHOLE_PARTITION));
  }

  private List<Ordering> order(List<OrderItem> items) {
    return items.stream()
        .map(
            item ->
                new Ordering(
                    exprs.sortKey(exprs.bindWindowInput(item.value())),
                    item.descending(),
                    item.nullsFirst()))
        .toList();
  }

  private Expr bind(
      WindowFunction function, Arguments args, Windows.Spec spec, boolean ignoreNulls) {
    Windows.Spec unframed = new Windows.Spec(spec.partition(), spec.order(), Windows.UP_TO_PEERS);
    return switch (function) {
      case NTILE -> {
        args.expect(1, 1);
        yield windows.add(Windows.Request.of(function, positive(args, 0)), unframed, Type.BIGINT);
      }
      case LAG, LEAD -> {
        args.expect(1, 3);
        Expr given = args.size() > 2 ? typedBeside(args.get(0), args.get(2)) : Literals.NULL;
        Expr value =
            args.size() > 2
                    && (Literals.isUntypedNull(args.get(0))
                        || wouldChange(args.get(0).type(), given))
                ? Coercion.unify(List.of(args.get(0), given)).getFirst()
                : args.get(0);
        Type type = TimeParameters.passedOn(value.type(), List.of(given));
        long offset = args.size() > 1 ? args.constantWhole(1) : 1;
        Expr otherwise = Constants.fold(Unrounded.to(type, given));
        WindowFunction direction =
            (function == WindowFunction.LAG) == (offset >= 0)
                ? WindowFunction.LAG
                : WindowFunction.LEAD;
        List<Expr> all =
            List.of(value, Build.bigint(Math.abs(Math.max(offset, -Long.MAX_VALUE))), otherwise);
        yield windows.add(new Windows.Request(direction, null, all, ignoreNulls), unframed, type);
      }
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> {
        int count = function == WindowFunction.NTH_VALUE ? 2 : 1;
        args.expect(count, count);
        List<Expr> all = count == 1 ? args.all() : List.of(args.get(0), positive(args, 1));
        yield windows.add(
            new Windows.Request(function, null, all, ignoreNulls), spec, args.get(0).type());
      }
      default -> {
        args.expect(0, 0);
        boolean share =
            function == WindowFunction.PERCENT_RANK || function == WindowFunction.CUME_DIST;
        yield windows.add(
            Windows.Request.of(function), unframed, share ? Type.DOUBLE : Type.BIGINT);
      }
    };
  }

  /** A default that is written as text keeps its fraction, or its time of day. */
  private static Expr typedBeside(Expr value, Expr otherwise) {
    if (value.type().equals(Type.DATE)
        && otherwise instanceof Literal.Text text
        && Timestamps.hasTimeOfDay(text)) {
      return typedBeside(Coercion.to(Type.TIMESTAMP, value), otherwise);
    }
    return otherwise instanceof Literal.Text
            && !Literals.isUntypedNull(value)
            && (value.type().exact() || value.type().moment())
        ? Coercion.unify(List.of(value, otherwise)).getLast()
        : otherwise;
  }

  /** Whether a default would be rounded in the value's type, or divided as its intervals are. */
  private static boolean wouldChange(Type type, Expr otherwise) {
    Type own = otherwise.type();
    boolean finer =
        (type.exact() && (own.floating() || (own.exact() && own.scale() > type.scale())))
            || (type.moment() && own.moment() && !own.equals(type) && !own.equals(Type.DATE))
            || (type.equals(Type.FLOAT) && own.equals(Type.DOUBLE))
            || ((type.exact() || type.equals(Type.DATE)) && own.equals(Type.VARCHAR));
    return type.interval()
        || (finer
            && !Constants.fold(Comparisons.equal(Coercion.to(type, otherwise), otherwise))
                .equals(Exprs.TRUE));
  }

  private static Literal positive(Arguments args, int index) {
    long value = args.constantWhole(index);
    if (value < 1) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "%s needs a number above 0, not %d.".formatted(args.function(), value));
    }
    return Build.bigint(value);
  }

  private Windows.Spec spec(Window node) {
    if (node instanceof Window.Reference name) {
      return Optional.ofNullable(named.get(Names.fold(name.name())))
          .orElseThrow(() -> text.unknown(name, "window", name.name(), named.keySet()));
    }
    var window = (Window.Specification) node;
    List<Expr> partition = new ArrayList<>();
    List<Ordering> order = new ArrayList<>();
    if (window.base() != null) {
      Windows.Spec inherited = spec(window.base());
      if (!window.partition().isEmpty()
          || (!window.order().isEmpty() && !inherited.order().isEmpty())
          || !inherited.frame().equals(Windows.UP_TO_PEERS)) {
        throw text.error(
            ErrorCode.SYNTAX_ERROR,
            window,
            "A window can only add to the one that it names, which must have no frame.");
      }
      partition.addAll(inherited.partition());
      order.addAll(inherited.order());
    }
    window.partition().stream()
        .flatMap(key -> Row.itemsOf(key).stream())
        .forEach(key -> partition.add(exprs.bindWindowInput(key)));
    order.addAll(order(window.order()));
    Window.Frame frame = window.frame();
    if (frame == null) {
      return new Windows.Spec(partition, order, Windows.UP_TO_PEERS);
    }
    boolean months =
        exprs.context.spark
            && !frame.rows()
            && order.size() == 1
            && Stream.of(frame.start(), frame.end())
                .anyMatch(
                    bound ->
                        bound.offset() != null
                            && Intervals.hasMonths(exprs.bindOperand(bound.offset())));
    if (months) {
      order.replaceAll(
          key -> key.by(MonthFrames.key(key.value(), (SparkDialect) exprs.context.dialect)));
    }
    WindowCall.Bound start = bound(frame.start(), frame.rows(), months, order);
    WindowCall.Bound end = bound(frame.end(), frame.rows(), months, order);
    if (start.side() == WindowCall.Side.UNBOUNDED_FOLLOWING
        || end.side() == WindowCall.Side.UNBOUNDED_PRECEDING
        || start.side().compareTo(end.side()) > 0) {
      throw text.error(ErrorCode.SYNTAX_ERROR, window, "This frame starts after it ends.");
    }
    if (!frame.rows() && start.offset() != null) {
      start =
          new WindowCall.Bound(
              start.side(), inUnitOf(order.getFirst().value().type(), start.offset()));
    }
    return new Windows.Spec(partition, order, new WindowCall.Frame(frame.rows(), start, end));
  }

  /** The offset of a frame's start, for a key that the offset of its end may have widened since. */
  private static Literal inUnitOf(Type key, Literal offset) {
    if (Coercion.isNumber(key) && !key.integral()) {
      return Literals.constant(Coercion.to(key, offset), "A frame's offset");
    }
    return key.kind() == Type.Kind.TIMESTAMP && offset.type().integral()
        ? Literals.constant(
            Coercion.to(Type.INTERVAL, Functions.call("to_days", List.of(offset))),
            "A frame's offset")
        : offset;
  }

  private WindowCall.Bound bound(
      Window.Bound bound, boolean rows, boolean months, List<Ordering> order) {
    Expression written = bound.offset();
    if (written == null) {
      return new WindowCall.Bound(bound.side(), null);
    }
    Expr amount = exprs.bindOperand(written);
    if (!months && Intervals.hasMonths(amount)) {
      throw text.error(
          ErrorCode.NOT_SUPPORTED,
          written,
          "A frame cannot be measured in months. Give days, or order by year(x) * 12 + month(x) and give a number.");
    }
    Literal offset =
        rows
            ? Build.bigint(Literals.whole(amount, "A frame's offset"))
            : months
                ? MonthFrames.offset(amount)
                : rangeOffset(
                    order.size() == 1
                        ? asSparkTakesIt(amount, order.getFirst().value().type())
                        : amount,
                    order);
    if (!(offset instanceof Literal.Exact exact && exact.value().signum() >= 0)
        && !(offset instanceof Literal.Real real && real.value() >= 0)) {
      throw text.error(ErrorCode.INVALID_ARGUMENT, written, "A frame's offset must be 0 or more.");
    }
    return new WindowCall.Bound(bound.side(), offset);
  }

  /** Spark casts an offset to its key's type, and counts its days on the session's clocks. */
  private Expr asSparkTakesIt(Expr offset, Type key) {
    if (!(exprs.context.dialect instanceof SparkDialect spark)) {
      return offset;
    }
    if (key.zoned()
        && !spark.zone().getRules().isFixedOffset()
        && offset.type().interval()
        && Literals.constant(Coercion.to(Type.INTERVAL, offset), "A frame's offset")
            instanceof Literal.Exact micros
        && micros.value().longValue() >= TimeUnit.DAYS.toMicros(1)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A frame of a day or more is not supported over instants in a zone whose clocks change. Order by a TIMESTAMP_NTZ.");
    }
    return Coercion.isNumber(key) && Coercion.isNumber(offset.type())
        ? exprs.context.cast(offset, key)
        : offset;
  }

  /** Widens the one order key, if it must be, so that it and the offset are held alike. */
  private static Literal rangeOffset(Expr amount, List<Ordering> order) {
    if (order.size() != 1) {
      throw new JobException(
          ErrorCode.SYNTAX_ERROR, "A RANGE frame with an offset needs exactly one ORDER BY key.");
    }
    Ordering key = order.getFirst();
    Type type = Arithmetic.add(key.value(), amount).type();
    if (Coercion.isNumber(type) && !type.integral()) {
      order.set(0, key.by(Coercion.to(type, key.value())));
      return Literals.constant(Coercion.to(type, amount), "A frame's offset");
    }
    if (type.nanos()) {
      return Literals.constant(Timestamps.lengthInNanos(amount), "A frame's offset");
    }
    order.set(0, key.by(type.integral() ? key.value() : Coercion.to(type, key.value())));
    return Literals.constant(
        Coercion.to(
            type.integral() || type.equals(Type.DATE) ? Type.BIGINT : Type.INTERVAL, amount),
        "A frame's offset");
  }

  /** Computes an aggregate's kernels over each row's frame. */
  private final class Frames implements Accumulator {
    private final Windows.Spec spec;
    private final Invocation call;

    Frames(Windows.Spec spec, Invocation call) {
      this.spec = spec;
      this.call = call;
    }

    @Override
    public Expr aggregate(AggregateFunction function, List<Expr> args) {
      List<Expr> values = new ArrayList<>(args);
      if (Aggregates.isDistinct(call) && !args.isEmpty()) {
        // The other arguments of STRING_AGG are its separator and its order.
        values.set(0, firstOccurrence(function.joinsStrings() ? args.subList(0, 1) : args));
      }
      return windows.add(
          Windows.Request.of(function, values), spec, Accumulator.resultType(function, args));
    }

    /**
     * The first argument, in only the first row that has these arguments. Every frame from the
     * partition's start sees that row.
     */
    private Expr firstOccurrence(List<Expr> args) {
      if (!startsWithPartition(spec.frame())) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "DISTINCT is supported over a whole partition, or a RANGE from its start.");
      }
      Symbol number = windows.rank(Nodes.concat(spec.partition(), args), spec.order());
      return Build.onlyIf(Comparisons.equal(number, Build.bigint(1)), args.getFirst());
    }

    @Override
    public Expr choose(AggregateFunction function, List<Expr> args) {
      return Aggregates.isDistinct(call) && function.joinsStrings()
          ? aggregate(function, args)
          : windows.ties(spec).add(function, args);
    }

    @Override
    public boolean mayHoldNumberParameters() {
      return !exprs.context.numberParameters.isEmpty();
    }

    @Override
    public void follow(Expr value, Expr place) {
      windows.ties(spec).follow(value, place);
    }

    @Override
    public Expr rank(List<Ordering> order) {
      return windows.rank(spec.partition(), order);
    }

    @Override
    public Places placesOfPeers(Expr value, Ordering order) {
      return windows.placesOfPeers(wholePartition(), value, order);
    }

    @Override
    public Expr countAmong(List<Expr> keys, Expr value) {
      Windows.Spec among =
          new Windows.Spec(
              Nodes.concat(wholePartition(), keys), List.of(), Windows.WHOLE_PARTITION);
      return windows.add(
          Windows.Request.of(AggregateFunction.COUNT, List.of(value)), among, Type.BIGINT);
    }

    @Override
    public Expr sumUpTo(List<Ordering> order, Expr value) {
      return windows.add(
          Windows.Request.of(AggregateFunction.SUM, List.of(value)),
          new Windows.Spec(wholePartition(), order, Windows.UP_TO_PEERS),
          Accumulator.resultType(AggregateFunction.SUM, List.of(value)));
    }

    @Override
    public Expr meanOfGroup(Expr value) {
      Expr count = countAmong(List.of(), value);
      return Arithmetic.divide(aggregate(AggregateFunction.SUM, List.of(value)), count);
    }

    private List<Expr> wholePartition() {
      if (!isWhole(spec) || call.distinct()) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            call.name() + " is supported over whole partitions only, and without DISTINCT.");
      }
      return spec.partition();
    }
  }
}
