package dev.daybreak.task;

import dev.daybreak.engine.aggregate.Aggregation;
import dev.daybreak.engine.block.BlockReader;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.KeyStretches;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.column.Sieve;
import dev.daybreak.engine.column.StreamSequence;
import dev.daybreak.engine.expr.ExpandOperator;
import dev.daybreak.engine.expr.FilterOperator;
import dev.daybreak.engine.expr.ProjectOperator;
import dev.daybreak.engine.expr.UnnestOperator;
import dev.daybreak.engine.expr.ValuesOperator;
import dev.daybreak.engine.join.JoinTable;
import dev.daybreak.engine.join.Joins;
import dev.daybreak.engine.join.KeyFilter;
import dev.daybreak.engine.join.NumberSet;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.memory.TaskScratch;
import dev.daybreak.engine.sort.SortOperator;
import dev.daybreak.engine.sort.TopPerGroupOperator;
import dev.daybreak.engine.window.CutWindowOperator;
import dev.daybreak.engine.window.WindowOperator;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.scan.Scanner;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.task.python.ForeignOperator;
import dev.daybreak.task.python.Interpreters;
import dev.daybreak.task.python.Lease;
import dev.daybreak.task.python.UploadedCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds a task's operators: afresh for each lane, under those that combine rows across lanes. */
final class Pipelines {
  /** Few enough for a core's own cache, and enough to pay for an operator. */
  private static final int STRETCH_ROWS = 14 << 10;

  private final Task task;
  private final TaskContext context;
  private final Inputs inputs;
  private final Scanner scanner;
  private final BroadcastTables broadcasts;
  private final Interpreters interpreters;
  private final ObjectStore store;
  private final Lease sharedPython;
  private final Map<Integer, BroadcastTables.Loan> loans = new HashMap<>();

  Pipelines(
      Task task,
      TaskContext context,
      Inputs inputs,
      Scanner scanner,
      BroadcastTables broadcasts,
      Interpreters interpreters,
      ObjectStore store) {
    this.store = store;
    this.interpreters = interpreters;
    sharedPython = new Lease(interpreters, task.job());
    this.task = task;
    this.context = context;
    this.inputs = inputs;
    this.scanner = scanner;
    this.broadcasts = broadcasts;
  }

  static TableSchema schema(Task task, Node.Scan scan) {
    return Objects.requireNonNull(task.program().tables().get(scan.table()));
  }

  BatchStream open() {
    List<Lane> lanes = Lane.of(task.splits());
    return new StreamSequence(
        1,
        _ -> acrossLanes(task.program().root(), lanes),
        () -> loans.values().forEach(BroadcastTables.Loan::close));
  }

  /**
   * Builds the operators down to the lowest one that combines just once. One that began afresh in
   * each lane would find few repeats, and would hide them from the next.
   */
  private BatchStream acrossLanes(Node node, List<Lane> lanes) {
    if (!combines(node) && !isOverCombining(node)) {
      return new StreamSequence(lanes.size(), index -> open(node, lanes.get(index)), () -> {});
    }
    BatchStream input = acrossLanes(Nodes.inputs(node).getFirst(), lanes);
    return inFittingBatches(
        node.outputs(),
        node instanceof Node.Join join
            ? join(join, () -> input, lanes.getFirst())
            : unary((Node.Unary) node, input));
  }

  /** An encoder's lanes are ranges of the order, so each is sorted by itself. */
  private boolean combines(Node node) {
    return switch (node) {
      case Node.Aggregate aggregate -> aggregate.partial();
      case Node.TopPerGroup top -> top.partial();
      case Node.Foreign _ -> true;
      case Node.Sort _ ->
          node.equals(task.program().root()) && task.splits().getFirst().rows() == null;
      default -> false;
    };
  }

  /** Whether it treats each row by itself, as does all between it and a partial aggregate. */
  private static boolean isOverCombining(Node node) {
    Node input =
        switch (node) {
          case Node.Project n -> n.input();
          case Node.Filter n -> n.input();
          case Node.Join n when copyOf(n) != null && n.kind().mayCopyRight() -> n.left();
          default -> null;
        };
    return input instanceof Node.Aggregate aggregate
        ? aggregate.partial()
        : input instanceof Node.Foreign || (input != null && isOverCombining(input));
  }

  private BatchStream open(Node node, Lane lane) {
    return inFittingBatches(node.outputs(), operator(node, lane));
  }

  private BatchStream inFittingBatches(List<Symbol> columns, BatchStream rows) {
    return LongTextSplitter.over(columns, rows, TaskScratch.of(context).batchRows());
  }

  private BatchStream operator(Node node, Lane lane) {
    return switch (node) {
      case Node.Scan scan -> scan(scan, List.of(), lane);
      case Node.Read read -> read(read, read.outputs(), lane);
      case Node.Filter filter when filter.input() instanceof Node.Read read ->
          overSomeColumns(filter, Nodes.concat(filter.conjuncts(), filter.outputs()), read, lane);
      case Node.Project project when project.input() instanceof Node.Read read ->
          overSomeColumns(project, project.exprs(), read, lane);
      case Node.Project project when project.input() instanceof Node.Window window ->
          overSomeColumns(project, window, lane);
      case Node.Values values -> new ValuesOperator(values);
      case Node.Unary unary -> unary(unary, open(unary.input(), lane));
      case Node.Join join when join.left() instanceof Node.Scan scan && isByNumbers(join) ->
          numbered(join, scan, lane);
      case Node.Join join -> join(join, () -> open(join.left(), lane), lane);
      case Node.KeyFilter filter -> keyFilter(filter, lane);
      case Node.Union union -> {
        List<Node> branches = union.inputs().stream().filter(lane::runs).toList();
        yield new StreamSequence(
            branches.size(), index -> open(branches.get(index), lane), () -> {});
      }
      case Node.Let _, Node.Use _, Node.Recursion _ -> throw unstaged(node);
    };
  }

  private BatchStream read(Node.Read read, List<Symbol> columns, Lane lane) {
    Slice slice = Objects.requireNonNull(lane.slices().get(read.id()));
    if (read.except().isEmpty()) {
      return read(read, columns, slice);
    }
    List<Slice> kept =
        read.keptOf(slice.fromBucket(), slice.toBucket()).stream()
            .map(buckets -> slice.withBuckets(buckets.from(), buckets.to()))
            .toList();
    return kept.size() == 1
        ? read(read, columns, kept.getFirst())
        : new StreamSequence(kept.size(), index -> read(read, columns, kept.get(index)), () -> {});
  }

  private BatchStream read(Node.Read read, List<Symbol> columns, Slice slice) {
    return new BlockReader(
        Columns.types(read.outputs()),
        Columns.positions(columns, read.outputs()),
        inputs.open(slice),
        context);
  }

  /** An operator over a read, of which only the columns that it uses are unpacked. */
  private BatchStream overSomeColumns(
      Node.Unary node, List<Expr> exprs, Node.Read read, Lane lane) {
    List<Symbol> used = read.outputs().stream().filter(Exprs.symbols(exprs)::contains).toList();
    Node narrowed = new Node.Read(read.id(), read.stage(), read.whole(), used);
    BatchStream rows = read(read, used, lane);
    // A filter copies no text, and cuts its own work short.
    return unary(
        (Node.Unary) Nodes.withInput(node, narrowed),
        node instanceof Node.Filter ? rows : inFittingBatches(used, rows));
  }

  /** A projection over a window, which puts in order only the columns that it uses. */
  private BatchStream overSomeColumns(Node.Project project, Node.Window window, Lane lane) {
    List<Symbol> kept =
        window.input().outputs().stream().filter(Exprs.symbols(project.exprs())::contains).toList();
    List<Symbol> given =
        Nodes.concat(kept, window.calls().stream().map(WindowCall::output).toList());
    BatchStream rows = window(window, kept, open(window.input(), lane));
    return unary(
        (Node.Unary) Nodes.withInput(project, new Node.Values(given, List.of())),
        inFittingBatches(given, rows));
  }

  private BatchStream window(Node.Window node, List<Symbol> kept, BatchStream input) {
    return inStretches(
        node, node.partition(), input, rows -> new WindowOperator(node, kept, rows, context));
  }

  private BatchStream unary(Node.Unary node, BatchStream input) {
    return switch (node) {
      case Node.Filter n -> new FilterOperator(n, input, context);
      case Node.Project n -> new ProjectOperator(n, input, context);
      case Node.Expand n -> new ExpandOperator(n, input);
      case Node.Unnest n -> new UnnestOperator(n, input);
      case Node.Aggregate n when !n.partial() && n.keys().size() > 1 ->
          inStretches(n, n.keys(), input, rows -> Aggregation.open(n, rows, context));
      case Node.Aggregate n -> Aggregation.open(n, input, context);
      case Node.Foreign n ->
          new ForeignOperator(
              n,
              input,
              context,
              n.goesByBatches() ? sharedPython : new Lease(interpreters, task.job()),
              new UploadedCode(store, ((Sink.Store) task.program().sink()).rows().state()));
      case Node.CutWindow n -> new CutWindowOperator(n, input, context);
      case Node.WindowPiece n -> WindowOperator.ofPiece(n, input, context);
      case Node.Window n -> window(n, n.input().outputs(), input);
      case Node.TopPerGroup n -> new TopPerGroupOperator(n, input, context);
      case Node.Sort n -> new SortOperator(n, input, context);
      case Node.BuildKeyFilter n -> KeyFilter.build(n, input, context);
      case Node.Shared _ -> throw unstaged(node);
    };
  }

  private static BatchStream inStretches(
      Node.Unary node, List<Symbol> keys, BatchStream input, UnaryOperator<BatchStream> operator) {
    return KeyStretches.over(
        input, Columns.positions(keys, node.input().outputs()), STRETCH_ROWS, operator);
  }

  /** The copied rows that a join's right side is a projection of, if it is. */
  private static Node.@Nullable Read copyOf(Node.Join join) {
    Node right = join.right();
    while (right instanceof Node.Project project) {
      right = project.input();
    }
    return right instanceof Node.Read read && read.whole() ? read : null;
  }

  private BatchStream join(Node.Join join, Supplier<BatchStream> left, Lane lane) {
    if (copyOf(join) instanceof Node.Read read) {
      JoinTable table =
          borrow(
              read,
              JoinTable.class,
              memory -> {
                try (BatchStream rows = open(join.right(), lane)) {
                  return JoinTable.tryBuild(join, rows, memory);
                }
              });
      if (table != null) {
        return Joins.probe(join, left.get(), table, context);
      }
    }
    return Joins.open(join, left.get(), open(join.right(), lane), context);
  }

  private static boolean isByNumbers(Node.Join join) {
    return join.keys().stream().anyMatch(key -> key.left().name().equals(RowPlace.NUMBER));
  }

  /** A semi join by rows' numbers, which runs inside the scan. */
  private BatchStream numbered(Node.Join join, Node.Scan scan, Lane lane) {
    try (BatchStream numbers = open(join.right(), lane)) {
      return scan(
          scan.with(scan.id(), scan.columns(), scan.filters(), join.outputs()),
          List.of(new NumberSet(join.keys().getFirst().left(), numbers, context)),
          lane);
    }
  }

  private BatchStream scan(Node.Scan scan, List<Sieve> keyFilters, Lane lane) {
    return scanner.open(
        task.job(), scan, keyFilters, schema(task, scan), lane.pieces(scan), context);
  }

  /** Filters that stand right above a scan run inside it, before it decodes the other columns. */
  private BatchStream keyFilter(Node.KeyFilter top, Lane lane) {
    List<Sieve> sieves = new ArrayList<>();
    Node input = top;
    while (input instanceof Node.KeyFilter node) {
      KeyFilter filter = filterOf(node, lane);
      if (filter != null) {
        sieves.addFirst(filter.sieve(node.keys()));
      }
      input = node.input();
    }
    if (input instanceof Node.Scan scan) {
      return scan(scan, sieves, lane);
    }
    BatchStream rows = open(input, lane);
    for (Sieve sieve : sieves) {
      rows = new FilterOperator(sieve, top.outputs(), top.outputs(), rows);
    }
    return rows;
  }

  private @Nullable KeyFilter filterOf(Node.KeyFilter node, Lane lane) {
    return borrow(
        Nodes.find(node.filter(), Node.Read.class).getFirst(),
        KeyFilter.class,
        memory -> {
          try (BatchStream rows = open(node.filter(), lane)) {
            KeyFilter built = KeyFilter.read(rows);
            return memory.tryResize(built.retainedBytes()) ? built : null;
          }
        });
  }

  /**
   * What the worker has made of a copied input, kept until the task ends; null if it does not fit.
   */
  private <T> @Nullable T borrow(Node.Read copied, Class<T> type, BroadcastTables.Maker<T> maker) {
    BroadcastTables.Loan loan = loans.get(copied.id());
    if (loan == null) {
      loan = context.withoutPause(() -> broadcasts.borrow(task, copied.id(), maker));
      loans.put(copied.id(), loan);
    }
    return type.cast(loan.value());
  }

  private static IllegalStateException unstaged(Node node) {
    return new IllegalStateException(
        "The stager leaves no " + node.getClass().getSimpleName() + " in a stage");
  }
}
