package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.engine.sort.SortedRows;
import dev.daybreak.engine.sort.Sorter;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts its input by partition and order, and emits it with a column for each window call. */
public final class WindowOperator implements BatchStream {
  private record Prepared(
      Outline outline, RowReader columns, List<WindowKernel> kernels, int batchRows) {}

  private final Node.Window node;
  private final List<Symbol> kept;
  private final BatchStream input;
  private final TaskContext task;
  private final Sorter sorter;
  private final Reservation memory;
  private final BatchGatherer slicer;
  private @Nullable Prepared prepared;
  private long emitted;

  public WindowOperator(Node.Window node, BatchStream input, TaskContext task) {
    this(node, node.input().outputs(), input, task);
  }

  /** Gives only some of the input's columns, before those of the calls. */
  public WindowOperator(Node.Window node, List<Symbol> kept, BatchStream input, TaskContext task) {
    this.kept = kept;
    this.node = node;
    this.input = input;
    this.task = task;
    List<Symbol> layout = node.input().outputs();
    List<SortKey> keys = RowOrder.grouped(node.partition(), node.order());
    RowOrder order =
        node.calls().stream().anyMatch(WindowOperator::seesTies)
            ? RowOrder.total(keys, layout)
            : RowOrder.of(keys, layout);
    sorter = new Sorter(node, Columns.types(layout), order, node.partition().size(), task);
    memory = task.newReservation();
    slicer = new BatchGatherer(kept.size() + node.calls().size());
  }

  /** The window over one piece of its input. */
  public static WindowOperator ofPiece(Node.WindowPiece node, BatchStream input, TaskContext task) {
    Node.Window window = task.once(node, Node.Window.class, node.pieces()::window);
    return new WindowOperator(window, new PieceInput(node, input), task);
  }

  /** Whether a call's values can depend on the order among peers. */
  private static boolean seesTies(WindowCall call) {

    return switch (call.function()) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
      case AGGREGATE -> call.frame().rows() && !call.seesWholePartition();
      default -> true;
    };
  }

  @Override
  public @Nullable Batch next() {
    if (prepared == null) {
      prepared = prepare();
    }
    // Neighbours are computed like any rows, and then left out.
    Surroundings around = prepared.outline.surroundings();
    long end = prepared.outline.rows().count() - around.after().neighbours();
    while (emitted < end) {
      int skipped = Math.clamp(around.before().neighbours() - emitted, 0, Batch.MAX_ROWS);
      Batch batch = compute(prepared, (int) Math.min(prepared.batchRows, end - emitted));
      if (skipped < batch.rows()) {
        return slicer.slice(batch.columns(), skipped, batch.rows() - skipped);
      }
    }
    return null;
  }

  private Batch compute(Prepared prepared, int count) {
    task.checkCancelled();

    prepared.outline.advance(emitted, count);
    Column[] computed = new Column[prepared.kernels.size()];
    long retained = 0;
    for (int i = 0; i < computed.length; i++) {
      computed[i] = prepared.kernels.get(i).compute(emitted, count);
      retained += prepared.kernels.get(i).retainedBytes();
    }
    memory.resize(retained);
    Column[] columns = Columns.concat(prepared.columns.range(emitted, count), computed);
    emitted += count;
    return new Batch(count, columns);
  }

  @Override
  public void close() {
    if (prepared != null) {
      prepared.outline.rows().close();
    }
    sorter.close();
    memory.close();
    input.close();
  }

  private Prepared prepare() {
    List<Symbol> layout = node.input().outputs();
    int[] copied = Columns.positions(copiedStrings(), layout);
    int longest = 1;
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      sorter.add(batch);
      for (int position : copied) {
        longest = Math.max(longest, LongTextSplitter.longest(batch.column(position), batch.rows()));
      }
    }
    SortedRows sorted = sorter.sort();
    OrderedRows rows = new OrderedRows(layout, sorter, sorted, task);
    if (sorted instanceof SortedRows.Merged) {
      sorter.close();
    }
    Outline outline =
        new Outline(
            node,
            rows,
            input instanceof PieceInput piece ? piece.surroundings() : Surroundings.none());
    List<WindowKernel> kernels =
        node.calls().stream().map(call -> WindowKernel.of(call, outline)).toList();
    int batchRows = Math.clamp(LongTextSplitter.MAX_BATCH_BYTES / longest, 1, rows.batchRows());
    return new Prepared(outline, rows.reader(kept), kernels, batchRows);
  }

  /** The columns of strings that a call such as LAG copies, a batch at a time. */
  private List<Symbol> copiedStrings() {
    return node.calls().stream()
        .filter(call -> call.function() != WindowFunction.AGGREGATE)
        .flatMap(call -> Exprs.symbols(call.args()).stream())
        .filter(symbol -> symbol.type().bytes())
        .toList();
  }
}
