package dev.daybreak.engine.join;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.memory.TaskScratch;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import org.jspecify.annotations.Nullable;

/**
 * Joins a stream of left rows with one table. For each left batch it gives the pairs, then the left
 * rows that the kind gives alone. After the last batch come the right rows that it gives alone.
 */
final class Probe implements BatchStream {
  private final JoinKind kind;
  private final BatchStream left;
  private final JoinTable table;
  private final TaskContext task;
  private final @Nullable LeftMatches history;
  private final Matcher matcher;
  private final PairColumns output;
  private final Reservation memory;
  private final boolean givesPairs;
  private final boolean keysDecide;
  private final boolean keepsLeftOrder;
  private final boolean @Nullable [] leftMatched;
  private final boolean @Nullable [] rightMatched;
  private final @Nullable Unmatched unmatched;
  private @Nullable Batch current;
  private boolean leftEnded;
  private int nextRightRow;

  /**
   * @param history null unless the table is one chunk of the right side
   */
  Probe(
      Node.Join join,
      BatchStream left,
      JoinTable table,
      TaskContext task,
      @Nullable LeftMatches history) {
    this.kind = join.kind();
    this.left = left;
    this.table = table;
    this.task = task;
    this.history = history;
    this.matcher = new Matcher(join, table, task);
    this.output = new PairColumns(join, join.outputs());
    this.memory = task.newReservation();
    this.givesPairs = kind.emitsLeft() && kind.emitsRight();
    this.keysDecide = !givesPairs && join.residual().isEmpty();
    this.keepsLeftOrder = kind == JoinKind.INNER && history == null && !join.keys().isEmpty();
    this.leftMatched = givesLeftAlone(kind) ? new boolean[Batch.MAX_ROWS] : null;
    this.rightMatched = givesLeftAlone(kind.flipped()) ? new boolean[table.rowCount] : null;
    this.leftEnded = table.rowCount == 0 && history == null && !kind.keepsUnmatchedLeft();
    boolean settlesRight = !kind.emitsLeft() && !keysDecide && !table.unique();
    memory.resize(
        rightMatched == null
            ? 0
            : (settlesRight ? 1L + Unmatched.BYTES_PER_ROW : 1L) * rightMatched.length);
    this.unmatched =
        settlesRight && rightMatched != null ? new Unmatched(table, rightMatched) : null;
  }

  /** Whether a kind gives left rows without a partner, and so must know which ones matched. */
  static boolean givesLeftAlone(JoinKind kind) {
    return kind == JoinKind.SEMI || kind.keepsUnmatchedLeft();
  }

  @Override
  public @Nullable Batch next() {
    while (!leftEnded) {
      task.checkCancelled();
      Batch result = null;
      if (current == null) {
        startBatch();
      } else if (!keysDecide && matcher.hasMore()) {
        result = nextPairs(current);
      } else {
        result = finishBatch(current);
        current = null;
      }
      if (result != null) {
        return result;
      }
    }
    return rightMatched == null ? null : nextRightRows(rightMatched);
  }

  @SuppressWarnings("ShortCircuitBoolean") // The loop has no branch.
  private void startBatch() {
    Batch batch = left.next();
    current = batch;
    if (batch == null) {
      leftEnded = true;
      return;
    }
    matcher.start(batch);
    int[] keyIds = matcher.keyIds;
    for (int row = 0; leftMatched != null && row < batch.rows(); row++) {
      leftMatched[row] = keysDecide & keyIds[row] >= 0;
    }
    if (keysDecide && rightMatched != null) {
      markKeys(rightMatched, batch.rows());
    }
  }

  /** Marks all right rows of each key that was found, once: a hot key must not cost its square. */
  private void markKeys(boolean[] matched, int rows) {
    for (int row = 0; row < rows; row++) {
      int key = matcher.keyIds[row];
      if (key >= 0 && table.unique()) {
        matched[key] = true;
      } else if (key >= 0 && !matched[table.rowsByKey[table.firstOfKey[key]]]) {
        for (int i = table.firstOfKey[key]; i < table.firstOfKey[key + 1]; i++) {
          matched[table.rowsByKey[i]] = true;
        }
      }
    }
  }

  private @Nullable Batch nextPairs(Batch batch) {
    int count = matcher.nextPairs(batch, givesPairs ? null : leftMatched, unmatched);
    mark(leftMatched, matcher.leftRows, count);
    mark(rightMatched, matcher.rightRows, count);
    if (!givesPairs || count == 0) {
      return null;
    }
    boolean eachLeftRowOnce = matcher.pairsAscend() && count == batch.rows();
    return output.pairs(
        batch, eachLeftRowOnce ? null : matcher.leftRows, table, matcher.rightRows, count);
  }

  private static void mark(boolean @Nullable [] matched, int[] rows, int count) {
    for (int i = 0; matched != null && i < count; i++) {
      matched[rows[i]] = true;
    }
  }

  private @Nullable Batch finishBatch(Batch batch) {
    if (leftMatched == null || (history != null && !history.merge(leftMatched, batch.rows()))) {
      return null;
    }
    int count = select(leftMatched, 0, batch.rows(), kind == JoinKind.SEMI);
    return count == 0 ? null : output.leftOnly(batch, matcher.leftRows, count);
  }

  private @Nullable Batch nextRightRows(boolean[] matched) {
    while (nextRightRow < table.rowCount) {
      task.checkCancelled();
      int from = nextRightRow;
      nextRightRow = Math.min(table.rowCount, from + TaskScratch.of(task).batchRows());
      int count = select(matched, from, nextRightRow, kind == JoinKind.RIGHT_SEMI);
      if (count > 0) {
        return output.rightOnly(table, matcher.leftRows, count);
      }
    }
    return null;
  }

  /** Lists the rows whose mark is the wanted one, in the matcher's array of left rows. */
  private int select(boolean[] matched, int from, int to, boolean wanted) {
    int[] rows = matcher.leftRows;
    int count = 0;
    for (int row = from; row < to; row++) {
      rows[count] = row;
      count += matched[row] ^ wanted ? 0 : 1;
    }
    return count;
  }

  @Override
  public boolean keepsTogether(int column) {
    int source = output.leftPosition(column);
    return keepsLeftOrder && source >= 0 && left.keepsTogether(source);
  }

  @Override
  public void close() {
    left.close();
    matcher.close();
    memory.close();
  }
}
