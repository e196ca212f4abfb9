package dev.daybreak.task.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.ForeignCode;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.arrow.ArrowWriter;
import dev.daybreak.storage.arrow.Values;
import dev.daybreak.task.python.Interpreter.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Node.Foreign}. Python leads: it asks for each batch, and gives results when it has
 * them. So a function over an iterator may read ahead, and neither side can block on a full pipe.
 */
public final class ForeignOperator implements BatchStream {
  /** What a byte of Arrow may take as single values. */
  private static final int HEAP_PER_BYTE = 8;

  private static final int MAX_ERROR_CHARACTERS = 1200;

  /** Passed-on columns of rows whose results have yet to come. */
  private static final class Pending {
    final int rows;
    Column[] columns;
    int given;
    long heldBytes;
    boolean copied;

    Pending(int rows, Column[] columns) {
      this.rows = rows;
      this.columns = columns;
    }
  }

  private final Node.Foreign node;
  private final BatchStream input;
  private final TaskContext context;
  private final Interpreters interpreters;
  private final String job;
  private final List<Symbol> arguments;
  private final int[] argumentPlaces;
  private final List<Symbol> passed;
  private final int[] passedPlaces;
  private final BatchGatherer slices;
  private final Reservation memory;
  private final Deque<Pending> pending = new ArrayDeque<>();
  private @Nullable Interpreter python;
  private @Nullable ReturnedRows results;
  private @Nullable Literal lastKey;

  /** The first batch, which is read before Python is started. */
  private @Nullable Batch first;

  private boolean inputEnded;
  private boolean ended;

  public ForeignOperator(
      Node.Foreign node,
      BatchStream input,
      TaskContext context,
      Interpreters interpreters,
      String job) {
    this.node = node;
    this.input = input;
    this.context = context;
    this.interpreters = interpreters;
    this.job = job;
    arguments = node.arguments();
    argumentPlaces = Columns.positions(arguments, node.input().outputs());
    passed = node.outputs().subList(0, node.outputs().size() - node.calls().size());
    passedPlaces = Columns.positions(passed, node.input().outputs());
    slices = new BatchGatherer(passed.size());
    memory = context.newReservation();
  }

  @Override
  public @Nullable Batch next() {
    Frame request = null;
    if (python == null && !ended) {
      first = input.next();
      ended = first == null;
      python = ended ? null : interpreters.take(job);
      request = new Frame('T', describeCalls());
    }
    while (python instanceof Interpreter running) {
      if (results instanceof ReturnedRows rows && rows.left() > 0) {
        return withPassedColumns(rows);
      }
      context.checkCancelled();
      Frame reply = running.exchange(request, context::isCancelled);
      request = null;
      switch (reply.kind()) {
        case 'N' -> request = new Frame('B', nextArguments());
        case 'R' -> {
          reserve((long) HEAP_PER_BYTE * reply.bytes().length);
          results =
              new ReturnedRows(
                  reply.bytes(), node.calls().stream().map(call -> call.output().type()).toList());
        }
        case 'D' -> finish(running);
        case 'E' -> {
          String trace = new String(reply.bytes(), UTF_8);
          throw Interpreter.failure(
              "failed.\n" + trace.substring(Math.max(0, trace.length() - MAX_ERROR_CHARACTERS)));
        }
        default -> throw Interpreter.failure("wrote to the pipe of its results.");
      }
    }
    return null;
  }

  private void finish(Interpreter running) {
    // Only a function that gives rows of its own may leave some of its input unread.
    if (node.form() != ForeignCode.Form.MAP && (!inputEnded || !pending.isEmpty())) {
      throw Interpreter.failure("gave fewer results than it had rows.");
    }
    interpreters.giveBack(job, running);
    python = null;
    ended = true;
  }

  /** A line for each call. */
  private byte[] describeCalls() {
    return node.calls().stream()
        .map(
            call ->
                String.join(
                    " ",
                    Integer.toString(call.code().evalType()),
                    call.code().version(),
                    call.code().zone(),
                    call.args().stream()
                        .map(arg -> Integer.toString(arguments.indexOf(arg)))
                        .collect(Collectors.joining(",")),
                    call.code().pickle()))
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  /** No bytes at the input's end. */
  private byte[] nextArguments() {
    if (pending.peekLast() instanceof Pending lent && !lent.copied) {
      copy(lent);
    }
    Batch batch = first != null || inputEnded ? first : input.next();
    first = null;
    if (batch == null) {
      inputEnded = true;
      return new byte[0];
    }
    if (node.form().keepsRows()) {
      pending.addLast(new Pending(batch.rows(), Columns.pick(batch.columns(), passedPlaces)));
    }
    List<Field> fields = new ArrayList<>();
    List<List<@Nullable Object>> columns = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      Type type = arguments.get(i).type();
      Column column = batch.column(argumentPlaces[i]);
      List<@Nullable Object> values = new ArrayList<>(batch.rows());
      for (int row = 0; row < batch.rows(); row++) {
        values.add(Values.at(type, column, row));
      }
      fields.add(new Field("_" + i, type));
      columns.add(values);
    }
    if (!node.keys().isEmpty()) {
      fields.add(new Field("starts group", Type.BOOLEAN));
      columns.add(groupStarts(batch));
    }
    return ArrowWriter.write(fields, columns, batch.rows());
  }

  private List<@Nullable Object> groupStarts(Batch batch) {
    Symbol key = node.keys().getFirst();
    Column keys = batch.column(argumentPlaces[arguments.indexOf(key)]);
    List<@Nullable Object> starts = new ArrayList<>();
    for (int row = 0; row < batch.rows(); row++) {
      Literal value = Constants.valueAt(keys, row, key.type());
      starts.add(value.equals(lastKey) ? 0L : 1L);
      lastKey = value;
    }
    return starts;
  }

  /** The input only lends a batch until the next is asked for. */
  private void copy(Pending lent) {
    Column[] own = new Column[passed.size()];
    for (int i = 0; i < own.length; i++) {
      Type type = passed.get(i).type();
      Column column = lent.columns[i];
      List<Literal> values =
          IntStream.range(0, lent.rows)
              .mapToObj(row -> Constants.valueAt(column, row, type))
              .toList();
      own[i] = Constants.column(type, values);
      lent.heldBytes += values.stream().mapToLong(ForeignOperator::bytesOf).sum();
    }
    lent.columns = own;
    lent.copied = true;
    reserve(0);
  }

  private static long bytesOf(Literal value) {
    return 2L * Long.BYTES
        + switch (value) {
          case Literal.Text text -> 3L * text.value().length();
          case Literal.Nested nested -> nested.bytes().length();
          default -> 0;
        };
  }

  private void reserve(long resultBytes) {
    memory.resize(resultBytes + pending.stream().mapToLong(each -> each.heldBytes).sum());
  }

  private Batch withPassedColumns(ReturnedRows rows) {
    if (!node.form().keepsRows()) {
      int count = Math.min(rows.left(), Batch.MAX_ROWS);
      return new Batch(count, rows.take(count));
    }
    if (!(pending.peekFirst() instanceof Pending source)) {
      throw Interpreter.failure("gave more results than it had rows.");
    }
    int count = Math.min(rows.left(), source.rows - source.given);
    Column[] own = slices.slice(source.columns, source.given, count).columns();
    source.given += count;
    if (source.given == source.rows) {
      pending.removeFirst();
    }
    return new Batch(count, Columns.concat(own, rows.take(count)));
  }

  @Override
  public void close() {
    if (python != null) {
      python.close();
    }
    memory.close();
    input.close();
  }
}
