package dev.daybreak.engine.window;

import dev.daybreak.engine.aggregate.Accumulator;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Projection;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowPieces;
import dev.daybreak.plan.WindowPieces.Role;
import java.util.ArrayList;
import java.util.List;

/** The count of rows and the carried aggregates of each piece, and of all before and after it. */
final class PieceStates {
  private final List<Accumulator> accumulators = new ArrayList<>();
  private final List<Projection> args = new ArrayList<>();

  /** The groups are the pieces, then what is before each, then what is after each. */
  private final int pieceCount;

  PieceStates(WindowPieces pieces, int pieceCount) {
    this.pieceCount = pieceCount;
    accumulators.add(Accumulator.of(AggregateFunction.COUNT, List.of()));
    args.add(new Projection(List.of(), pieces.columns()));
    for (WindowCall call : WindowPieces.carried(pieces.calls())) {
      accumulators.add(FrameAggregate.accumulator(call));
      args.add(new Projection(call.args(), pieces.columns()));
    }
    accumulators.forEach(accumulator -> accumulator.ensureCapacity(3 * pieceCount));
  }

  void add(Batch batch, int[] pieceOfRow) {
    for (int i = 0; i < args.size(); i++) {
      accumulators.get(i).addValues(pieceOfRow, args.get(i).apply(batch).columns(), batch.rows());
    }
  }

  /** Works out what is before and after each of one partition's pieces. */
  void accumulate(int firstPiece, int endPiece) {
    for (int step = 1; step < endPiece - firstPiece; step++) {
      extend(firstPiece + step, firstPiece + step - 1, Role.STATES_BEFORE);
      extend(endPiece - 1 - step, endPiece - step, Role.STATES_AFTER);
    }
  }

  /** One row, which lasts until the next call. */
  Column[] of(int piece, Role role) {
    return accumulators.stream().map(a -> a.states(group(piece, role), 1)).toArray(Column[]::new);
  }

  private void extend(int piece, int neighbour, Role role) {
    int[] targets = {group(piece, role), group(piece, role)};
    int[] sources = {neighbour, group(neighbour, role)};
    accumulators.forEach(accumulator -> accumulator.combine(targets, sources, 2));
  }

  private int group(int piece, Role role) {
    return piece + (role == Role.STATES_BEFORE ? 1 : 2) * pieceCount;
  }
}
