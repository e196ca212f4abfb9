package dev.daybreak.engine.window;

import dev.daybreak.engine.aggregate.Accumulator;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowCall.Side;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Any aggregate over any frame, by merging states alone. Nothing is ever subtracted, so MIN and
 * exact sums go the same way, and a row is added about twice whatever the frame's width.
 *
 * <p>A batch's distinct frames are cut into chains that all contain one pivot position. A frame is
 * then a head, which is its own rows up to the next frame's start plus that frame's head, and a
 * tail, which is its rows after the previous frame's end plus that frame's tail. A long stretch of
 * rows is taken from states that are kept for whole pages.
 */
final class FrameAggregate implements WindowKernel {
  private static final int PAGE_ROWS = Batch.MAX_ROWS;

  private final Frames frames;
  private final boolean fixedStart;

  /** Such a state is as large as its rows, so none is kept from one batch to the next. */
  private final boolean keepsValues;

  private final RowReader args;
  private final Accumulator states;
  private final Gatherer gatherer = new Gatherer();

  // In a piece of a partition, the carry stands for all rows outside these positions.
  private final boolean carries;
  private final long lowest;
  private final long highest;

  // The accumulator's groups are the frames, the frames' tails, the carry and the pages.
  private final int carry;
  private final int firstTail;
  private final int batchRows;
  private final int firstPage;
  private final BitSet pagesKnown = new BitSet();
  private int capacity;

  private final int[] frameOfRow = new int[Batch.MAX_ROWS];
  private final int[] firstRowOfFrame = new int[Batch.MAX_ROWS];
  private final boolean[] startsChain = new boolean[Batch.MAX_ROWS + 1];
  private int frameCount;

  // Rows that wait to be added, and merges that wait for those.
  private final long[] positions = new long[Batch.MAX_ROWS];
  private final int[] groups = new int[Batch.MAX_ROWS];
  private final int[] targets = new int[Batch.MAX_ROWS];
  private final int[] sources = new int[Batch.MAX_ROWS];
  private int waitingRows;
  private int waitingMerges;

  /** The last batch's result if all its rows had one frame, which the next may share. */
  private @Nullable Column repeated;

  private long repeatedStart;
  private long repeatedEnd;

  FrameAggregate(WindowCall call, Outline outline) {
    frames = outline.frames(call.frame());
    fixedStart = call.frame().start().side() == Side.UNBOUNDED_PRECEDING;
    boolean countsRows =
        call.aggregate() == AggregateFunction.COUNT && outline.rows().haveNoNull(call.args());
    args = outline.rows().reader(countsRows ? List.of() : call.args());
    states = accumulator(call);
    keepsValues = Objects.requireNonNull(call.aggregate()).joinsStrings();
    batchRows = outline.rows().batchRows();
    firstTail = (int) Math.min(Batch.MAX_ROWS, outline.rows().count());
    carry = fixedStart ? firstTail : 2 * firstTail;
    firstPage = carry + 1;
    capacity = firstPage;
    states.ensureCapacity(capacity);
    Surroundings around = outline.surroundings();
    boolean fixedEnd = call.frame().end().side() == Side.UNBOUNDED_FOLLOWING;
    lowest = fixedStart ? around.before().neighbours() : 0;
    highest = outline.rows().count() - (fixedEnd ? around.after().neighbours() : 0);
    int stateColumn = 1 + around.carried().indexOf(call);
    carries = stateColumn > 0;
    if (carries && fixedStart) {
      addToCarry(around.before().states(), stateColumn);
    }
    if (carries && fixedEnd) {
      addToCarry(around.after().states(), stateColumn);
    }
  }

  static Accumulator accumulator(WindowCall call) {
    return Accumulator.of(
        Objects.requireNonNull(call.aggregate()), call.args().stream().map(Expr::type).toList());
  }

  private void addToCarry(RowBuffer carried, int column) {
    Arrays.fill(groups, carry);
    BatchStream stream = carried.stream();
    for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
      states.addStates(groups, batch.column(column), batch.rows());
    }
  }

  @Override
  public Column compute(long first, int count) {
    findDistinctFrames(count);
    if (repeated != null && frameCount == 1 && start(0) == repeatedStart && end(0) == repeatedEnd) {
      return repeated;
    }
    states.clear(0, keepsValues ? carry : frameCount);
    if (fixedStart) {
      growForward();
    } else {
      states.clear(firstTail, firstTail + frameCount);
      growAroundPivots();
    }
    for (int frame = 0; carries && frame < frameCount; frame++) {
      merge(frame, carry);
    }
    flushMerges();
    Column results = states.results(0, frameCount);
    Column column = frameCount == count ? results : gatherer.gather(results, frameOfRow, count);
    repeated = frameCount == 1 ? column : null;
    repeatedStart = start(0);
    repeatedEnd = end(0);
    return column;
  }

  @Override
  public long retainedBytes() {
    return states.retainedBytes();
  }

  private void findDistinctFrames(int count) {
    long[] starts = frames.starts;
    long[] ends = frames.ends;
    int frame = 0;
    firstRowOfFrame[0] = 0;
    for (int row = 1; row < count; row++) {
      firstRowOfFrame[frame + 1] = row;
      frame += (int) (((starts[row - 1] - starts[row]) | (ends[row - 1] - ends[row])) >>> 63);
      frameOfRow[row] = frame;
    }
    frameCount = frame + 1;
  }

  private long start(int frame) {
    return Math.min(Math.max(frames.starts[firstRowOfFrame[frame]], lowest), highest);
  }

  private long end(int frame) {
    return Math.min(Math.max(frames.ends[firstRowOfFrame[frame]], lowest), highest);
  }

  /** Frames that share a start need tails only. */
  private void growForward() {
    for (int frame = 0; frame < frameCount; frame++) {
      startsChain[frame] = frame == 0 || start(frame) != start(frame - 1);
    }
    addTails(0);
  }

  private void growAroundPivots() {
    for (int chain = 0; chain < frameCount; ) {
      long pivot = end(chain);
      int frame = chain;
      for (; frame + 1 < frameCount && start(frame + 1) < pivot; frame++) {
        startsChain[frame + 1] = false;
        addStretch(frame, start(frame), start(frame + 1));
      }
      addStretch(frame, start(frame), pivot);
      startsChain[chain] = true;
      chain = frame + 1;
    }
    addTails(firstTail);
    for (int frame = frameCount - 1; frame > 0; frame--) {
      if (!startsChain[frame]) {
        merge(frame - 1, frame);
      }
    }
    for (int frame = 1; frame < frameCount; frame++) {
      if (!startsChain[frame]) {
        merge(frame, firstTail + frame);
      }
    }
  }

  /** Without heads, the first frame of a chain is all tail. */
  private void addTails(int firstGroup) {
    for (int frame = 0; frame < frameCount; frame++) {
      if (!startsChain[frame]) {
        addStretch(firstGroup + frame, end(frame - 1), end(frame));
      } else if (fixedStart) {
        addStretch(firstGroup + frame, start(frame), end(frame));
      }
    }
    for (int frame = 1; frame < frameCount; frame++) {
      if (!startsChain[frame]) {
        merge(firstGroup + frame, firstGroup + frame - 1);
      }
    }
  }

  private void addStretch(int group, long from, long to) {
    if (keepsValues || to - from < 2 * PAGE_ROWS) {
      addRows(group, from, to);
      return;
    }
    int fromPage = (int) Math.ceilDiv(from, PAGE_ROWS);
    int toPage = (int) (to / PAGE_ROWS);
    if (firstPage + toPage > capacity) {
      capacity = firstPage + Math.max(toPage, 2 * (capacity - firstPage));
      states.ensureCapacity(capacity);
    }
    addRows(group, from, (long) fromPage * PAGE_ROWS);
    for (int page = fromPage; page < toPage; page++) {
      if (!pagesKnown.get(page)) {
        pagesKnown.set(page);
        addRows(firstPage + page, (long) page * PAGE_ROWS, (page + 1L) * PAGE_ROWS);
      }
      merge(group, firstPage + page);
    }
    addRows(group, (long) toPage * PAGE_ROWS, to);
  }

  private void addRows(int group, long from, long to) {
    for (long position = from; position < to; position++) {
      positions[waitingRows] = position;
      groups[waitingRows] = group;
      if (++waitingRows == batchRows) {
        flushRows();
      }
    }
  }

  private void merge(int target, int source) {
    targets[waitingMerges] = target;
    sources[waitingMerges] = source;
    if (++waitingMerges == Batch.MAX_ROWS) {
      flushMerges();
    }
  }

  private void flushRows() {
    if (waitingRows > 0) {
      states.addValues(groups, args.pick(positions, waitingRows), waitingRows);
      waitingRows = 0;
    }
  }

  private void flushMerges() {
    flushRows();
    states.combine(targets, sources, waitingMerges);
    waitingMerges = 0;
  }
}
