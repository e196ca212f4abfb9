package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.sort.Contenders;
import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.engine.sort.Sorter;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowPieces;
import dev.daybreak.plan.WindowPieces.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The first and last few rows of each piece, from which the other pieces' neighbours are taken. */
final class PieceEdges {
  /** Takes rows of the window's input for a piece. */
  @FunctionalInterface
  interface Receiver {
    void accept(Batch rows, int piece, Role role);
  }

  private final int reach;
  private final int[] valuePositions;
  private final List<Type> types;
  private final RowOrder byPiece;
  private final TaskContext task;
  private final Contenders firsts;
  private final Contenders lasts;
  private final BatchGatherer slicer;

  /** The first rows and the last rows, each by piece and in the window's order. */
  private final List<Column[]> sorted = new ArrayList<>();

  PieceEdges(WindowPieces pieces, TaskContext task) {
    this.task = task;
    reach = (int) WindowPieces.reach(pieces.calls());
    List<Symbol> layout = Nodes.concat(pieces.columns(), List.of(pieces.piece()));
    valuePositions = Columns.positions(pieces.columns(), layout);
    types = Columns.types(layout);
    byPiece = RowOrder.total(RowOrder.grouped(List.of(pieces.piece()), pieces.order()), layout);
    RowOrder order = RowOrder.total(pieces.order(), layout);
    firsts = new Contenders(types, order, reach);
    lasts = new Contenders(types, order.reversed(), reach);
    slicer = new BatchGatherer(valuePositions.length);
  }

  /** Takes the window's columns, and then the piece. */
  void offer(Batch batch, int[] pieceOfRow, int pieceCount) {
    firsts.offer(batch, Batch.ALL_ROWS, batch.rows(), pieceOfRow, pieceCount);
    lasts.offer(batch, Batch.ALL_ROWS, batch.rows(), pieceOfRow, pieceCount);
  }

  long retainedBytes() {
    return firsts.retainedBytes() + lasts.retainedBytes();
  }

  /**
   * Gives each of one partition's pieces the nearest and the farthest rows on either side, no row
   * twice. Nothing may be offered afterwards.
   */
  void neighbours(long[] rowsOfPiece, int firstPiece, int endPiece, Receiver receiver) {
    if (sorted.isEmpty()) {
      sorted.add(sort(firsts));
      sorted.add(sort(lasts));
    }
    Column[] firstRows = sorted.getFirst();
    Column[] lastRows = sorted.getLast();
    int[] starts = new int[endPiece + 1];
    for (int piece = 0; piece < endPiece; piece++) {
      starts[piece + 1] = starts[piece] + (int) Math.min(reach, rowsOfPiece[piece]);
    }
    long before = 0;
    long after = Arrays.stream(rowsOfPiece, firstPiece, endPiece).sum();
    for (int piece = firstPiece; piece < endPiece; before += rowsOfPiece[piece++]) {
      after -= rowsOfPiece[piece];
      int near = (int) Math.min(reach, before);
      int far = (int) Math.min(reach, before - near);
      give(lastRows, starts[piece] - near, near, piece, Role.NEIGHBOUR_BEFORE, receiver);
      give(firstRows, starts[firstPiece], far, piece, Role.NEIGHBOUR_BEFORE, receiver);
      near = (int) Math.min(reach, after);
      far = (int) Math.min(reach, after - near);
      give(firstRows, starts[piece + 1], near, piece, Role.NEIGHBOUR_AFTER, receiver);
      give(lastRows, starts[endPiece] - far, far, piece, Role.NEIGHBOUR_AFTER, receiver);
    }
  }

  private void give(Column[] rows, int from, int count, int piece, Role role, Receiver receiver) {
    for (int done = 0; done < count; done += Batch.MAX_ROWS) {
      int length = Math.min(Batch.MAX_ROWS, count - done);
      receiver.accept(slicer.slice(rows, from + done, length), piece, role);
    }
  }

  private Column[] sort(Contenders edge) {
    RowBuffer rows = new RowBuffer(types);
    try (Sorter sorter = new Sorter(this, types, byPiece, 0, task)) {
      BatchStream stream = sorter.sort(edge.finish()).stream();
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        rows.append(batch);
      }
    }
    return Columns.pick(rows.columns(), valuePositions);
  }
}
