package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.expr.Predicate;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.sort.RangeFinder;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowPieces;
import dev.daybreak.plan.WindowPieces.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tags each row with its piece of a window, and then emits every piece's context rows.
 *
 * <p>It may see any share of the rows. States add up over the shares, and the neighbours that the
 * shares offer include the true nearest ones, while farther ones are never reached.
 */
public final class CutWindowOperator implements BatchStream {
  private record Hot(Predicate matches, RangeFinder ranges, int firstPiece, int endPiece) {}

  private static final Column OWN_ROLES = new LongColumn(new long[Batch.MAX_ROWS], null);

  private final WindowPieces pieces;
  private final BatchStream input;
  private final Reservation memory;
  private final List<Hot> hot = new ArrayList<>();
  private final int pieceCount;
  private final long[] rowsOfPiece;
  private final @Nullable PieceEdges edges;
  private final PieceStates states;
  private final int[] selected = new int[Batch.MAX_ROWS];
  private final int[] ranges = new int[Batch.MAX_ROWS];
  private final int[] pieceOfRow = new int[Batch.MAX_ROWS];
  private final long[] tags = new long[Batch.MAX_ROWS];
  private final Column[] noStates;
  private @Nullable BatchStream context;

  public CutWindowOperator(Node.CutWindow node, BatchStream input, TaskContext task) {
    this.input = input;
    pieces = node.pieces();
    memory = task.newReservation();
    List<Symbol> columns = pieces.columns();
    List<SortKey> keys =
        WindowPieces.cutKeys(pieces.order(), pieces.calls(), columns, pieces.partition());
    int next = 1;
    for (WindowPieces.Hot each : node.hot()) {
      RangeFinder finder = new RangeFinder(keys, columns, each.bounds());
      hot.add(new Hot(matching(each.key()), finder, next, next + each.pieces()));
      next += each.pieces();
    }
    pieceCount = next;
    rowsOfPiece = new long[pieceCount];
    edges = WindowPieces.reach(pieces.calls()) == 0 ? null : new PieceEdges(pieces, task);
    states = new PieceStates(pieces, pieceCount);
    noStates = pieces.states().stream().map(s -> Columns.nulls(s.type())).toArray(Column[]::new);
  }

  private Predicate matching(List<Literal> key) {
    List<Expr> conjuncts = new ArrayList<>();
    for (int i = 0; i < key.size(); i++) {
      Symbol column = pieces.partition().get(i);
      conjuncts.add(
          key.get(i) instanceof Literal.Null
              ? Exprs.test(Function.IS_NULL, column)
              : Exprs.test(Function.EQUAL, column, key.get(i)));
    }
    return Predicate.of(conjuncts, pieces.columns());
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = context == null ? input.next() : null;
    if (batch != null) {
      return tag(batch);
    }
    if (context == null) {
      context = contextRows().stream();
    }
    return context.next();
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }

  private Batch tag(Batch batch) {
    int rows = batch.rows();
    Arrays.fill(pieceOfRow, 0, rows, 0);
    for (Hot each : hot) {
      int count = each.matches.select(batch, selected);
      if (count > 0) {
        each.ranges.find(batch, ranges);
      }
      place(count, each.firstPiece);
    }
    count(rows);
    Batch withPiece = new Batch(rows, Columns.concat(batch.columns(), new LongColumn(tags, null)));
    states.add(batch, pieceOfRow);
    if (edges != null) {
      edges.offer(withPiece, pieceOfRow, pieceCount);
      memory.resize(edges.retainedBytes());
    }
    return new Batch(
        rows, Columns.concat(Columns.concat(withPiece.columns(), OWN_ROLES), noStates));
  }

  private void place(int count, int firstPiece) {
    for (int i = 0; i < count; i++) {
      pieceOfRow[selected[i]] = firstPiece + ranges[selected[i]];
    }
  }

  private void count(int rows) {
    for (int row = 0; row < rows; row++) {
      tags[row] = pieceOfRow[row];
    }
    for (int row = 0; row < rows; row++) {
      rowsOfPiece[pieceOfRow[row]]++;
    }
  }

  private RowBuffer contextRows() {
    RowBuffer rows = new RowBuffer(Columns.types(pieces.tagged()));
    Column[] noValues =
        pieces.columns().stream().map(s -> Columns.nulls(s.type())).toArray(Column[]::new);
    for (Hot each : hot) {
      states.accumulate(each.firstPiece, each.endPiece);
      for (int piece = each.firstPiece; piece < each.endPiece; piece++) {
        for (Role role : List.of(Role.STATES_BEFORE, Role.STATES_AFTER)) {
          rows.append(tagged(new Batch(1, noValues), piece, role, states.of(piece, role)));
        }
      }
      if (edges != null) {
        edges.neighbours(
            rowsOfPiece,
            each.firstPiece,
            each.endPiece,
            (batch, piece, role) -> rows.append(tagged(batch, piece, role, noStates)));
      }
    }
    return rows;
  }

  @SuppressWarnings("EnumOrdinal")
  private static Batch tagged(Batch values, int piece, Role role, Column[] states) {
    Column[] tags = {repeated(piece, values.rows()), repeated(role.ordinal(), values.rows())};
    return new Batch(values.rows(), Columns.concat(Columns.concat(values.columns(), tags), states));
  }

  private static Column repeated(long value, int rows) {
    long[] values = new long[rows];
    Arrays.fill(values, value);
    return new LongColumn(values, null);
  }
}
