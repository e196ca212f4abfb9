package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.WindowPieces;
import dev.daybreak.plan.WindowPieces.Role;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Parts a piece's own rows from its context, and emits the own rows and then the neighbours. */
final class PieceInput implements BatchStream {
  private static final Role[] ROLES = Role.values();

  private final Node.WindowPiece node;
  private final BatchStream input;
  private final int[] valuePositions;
  private final int[] statePositions;
  private final int width;
  private final BatchGatherer gatherer;
  private final int[] own = new int[Batch.MAX_ROWS];
  private final RowBuffer neighbours;
  private final RowBuffer statesBefore;
  private final RowBuffer statesAfter;
  private final BitSet piecesSeen = new BitSet();
  private int neighboursBefore;
  private @Nullable BatchStream rest;

  PieceInput(Node.WindowPiece node, BatchStream input) {
    this.node = node;
    this.input = input;
    WindowPieces pieces = node.pieces();
    valuePositions = Columns.positions(pieces.columns(), pieces.tagged());
    statePositions = Columns.positions(pieces.states(), pieces.tagged());
    width = valuePositions.length;
    gatherer = new BatchGatherer(width);
    neighbours = new RowBuffer(Columns.types(pieces.columns()));
    statesBefore = new RowBuffer(Columns.types(pieces.states()));
    statesAfter = new RowBuffer(Columns.types(pieces.states()));
  }

  @Override
  public @Nullable Batch next() {
    while (rest == null) {
      Batch batch = input.next();
      if (batch == null) {
        rest = neighbours.stream();
      } else {
        Batch rows = ownRows(batch);
        if (rows.rows() > 0) {
          return rows;
        }
      }
    }
    return isOnePiece() ? rest.next() : null;
  }

  /** Known once the input has ended. */
  Surroundings surroundings() {
    return isOnePiece()
        ? new Surroundings(
            WindowPieces.carried(node.pieces().calls()),
            new Surroundings.Beyond(neighboursBefore, statesBefore),
            new Surroundings.Beyond(neighbours.rowCount() - neighboursBefore, statesAfter))
        : Surroundings.none();
  }

  @Override
  public void close() {
    input.close();
  }

  /** A stage of one split reads all pieces at once, and then the partitions are whole again. */
  private boolean isOnePiece() {
    int seen = piecesSeen.cardinality();
    if (seen > 1 && seen < node.hotPieces()) {
      throw new IllegalStateException("A window was given some of its pieces: " + piecesSeen);
    }
    return seen == 1;
  }

  private Batch ownRows(Batch batch) {
    long[] pieces = ((LongColumn) batch.column(width)).values();
    long[] roles = ((LongColumn) batch.column(width + 1)).values();
    Batch values = new Batch(batch.rows(), Columns.pick(batch.columns(), valuePositions));
    long anyContext = 0;
    for (int row = 0; row < batch.rows(); row++) {
      anyContext |= roles[row];
    }
    if (anyContext == 0) {
      return values;
    }
    Batch states = new Batch(batch.rows(), Columns.pick(batch.columns(), statePositions));
    int count = 0;
    for (int row = 0; row < batch.rows(); row++) {
      Role role = ROLES[(int) roles[row]];
      if (role == Role.OWN) {
        own[count++] = row;
        continue;
      }
      piecesSeen.set((int) pieces[row]);
      neighboursBefore += role == Role.NEIGHBOUR_BEFORE ? 1 : 0;
      switch (role) {
        case STATES_BEFORE -> statesBefore.appendRows(states, new int[] {row}, 1);
        case STATES_AFTER -> statesAfter.appendRows(states, new int[] {row}, 1);
        default -> neighbours.appendRows(values, new int[] {row}, 1);
      }
    }
    return gatherer.gather(values.columns(), own, count);
  }
}
