package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.hash.KeyRuns;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * SUM of integers and decimals, in 192 bits, so that only the final total can overflow.
 *
 * <p>A total is {@code low + middle * 2^64 + top * 2^128}, with each word signed. The upper words
 * exist only once some group has carried. The state of a sum of wide decimals is BINARY: all three
 * words, or as few bytes of the low one as hold the total.
 */
final class IntegerSum implements Accumulator {
  private static final BigInteger LIMIT = BigInteger.TEN.pow(Type.MAX_PRECISION);
  private static final int FULL_STATE_BYTES = 3 * Long.BYTES;

  private final boolean binaryStates;
  private final boolean nullIfTooLarge;
  private final Scratch scratch = new Scratch();
  private final StateWriter writer = new StateWriter();
  private final Gatherer gatherer = new Gatherer();
  private long[] low = {};
  // A low word that is not zero shows that its group has a value, so it may be marked only later.
  private boolean[] seen = {};

  // Middle and top of group g are at 2g and 2g + 1.
  private long @Nullable [] upper;

  IntegerSum(boolean binaryStates, boolean nullIfTooLarge) {
    this.nullIfTooLarge = nullIfTooLarge;
    this.binaryStates = binaryStates;
  }

  @Override
  public void ensureCapacity(int groups) {
    if (low.length < groups) {
      low = Heap.copyOf(low, groups);
      seen = Arrays.copyOf(seen, groups);
      upper = upper == null ? null : Heap.copyOf(upper, 2 * groups);
    }
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    addNumbers(groups, args[0], count);
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    if (!binaryStates) {
      addNumbers(groups, states, count);
      return;
    }
    StringColumn column = gatherer.flatten(states, count);
    byte[] bytes = column.bytes();
    for (int row = 0; row < count; row++) {
      int at = column.starts()[row];
      int length = column.lengths()[row];
      addLow(groups[row], StateWriter.signed(bytes, at, Math.min(length, Long.BYTES)));
      if (length == FULL_STATE_BYTES) {
        addUpper(groups[row], Bytes.getLong(bytes, at + 8), Bytes.getLong(bytes, at + 16));
      }
    }
    Scratch.markSeen(seen, groups, states.nulls(), count);
  }

  private void addNumbers(int[] groups, Column column, int count) {
    if (column instanceof LongColumn(var values, var nulls)
        && Accumulator.oneGroup(groups, count)
        && addAtOnce(groups[0], values, count)) {
      seen[groups[0]] = seen[groups[0]] || Count.valuesAmong(nulls, count) > 0;
      return;
    }
    if (column instanceof WideColumn wide) {
      for (int row = 0; row < count; row++) {
        addLow(groups[row], wide.low()[row]);
        addUpper(groups[row], wide.high()[row] - (wide.low()[row] >> 63), 0);
      }
    } else if (!addLongs(groups, ((LongColumn) column).values(), count)) {
      return;
    }
    Scratch.markSeen(seen, groups, column.nulls(), count);
  }

  /** Returns whether some low word was ever zero. */
  private boolean addLongs(int[] groups, long[] values, int count) {
    long[] words = low;
    long neverZero = -1;
    for (int row = 0; row < count; row++) {
      long value = values[row];
      long old = words[groups[row]];
      long sum = old + value;
      words[groups[row]] = sum;
      neverZero &= sum | -sum;
      if (((old ^ sum) & (value ^ sum)) < 0) {
        addUpper(groups[row], Long.signum(value), 0);
      }
    }
    return neverZero >= 0;
  }

  private void markNonZero(int fromGroup, int count) {
    for (int group = fromGroup; group < fromGroup + count; group++) {
      seen[group] |= low[group] != 0;
    }
  }

  @Override
  public boolean addRuns(KeyRuns runs, Column[] args, boolean states) {
    int[] starts = runs.starts();
    int[] groups = runs.ids();
    int rows = starts[runs.count()];
    if (!(args[0] instanceof LongColumn(var values, var nulls)) || mayWrap(values, rows)) {
      return false;
    }
    long[] totals = scratch.values(rows);
    runningTotals(values, rows, totals);
    long before = 0;
    for (int run = 0; run < runs.count(); run++) {
      long total = totals[starts[run + 1] - 1];
      addLow(groups[run], total - before);
      before = total;
      seen[groups[run]] |= nulls == null || anyValue(nulls, starts[run], starts[run + 1]);
    }
    return true;
  }

  private static void runningTotals(long[] values, int count, long[] totals) {
    long total = 0;
    for (int row = 0; row < count; row++) {
      total += values[row];
      totals[row] = total;
    }
  }

  private static boolean anyValue(boolean[] nulls, int from, int to) {
    int row = from;
    while (row < to && nulls[row]) {
      row++;
    }
    return row < to;
  }

  /** Adds nothing, and returns false, if the values are so large that their sum might wrap. */
  private boolean addAtOnce(int group, long[] values, int count) {
    if (mayWrap(values, count)) {
      return false;
    }
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += values[row];
    }
    addLow(group, sum);
    return true;
  }

  private static boolean mayWrap(long[] values, int count) {
    long sizes = 0;
    for (int row = 0; row < count; row++) {
      sizes |= values[row] ^ (values[row] >> 63);
    }
    return sizes >= Long.MAX_VALUE / count;
  }

  private void addLow(int group, long value) {
    long old = low[group];
    long sum = old + value;
    low[group] = sum;
    if (((old ^ sum) & (value ^ sum)) < 0) {
      addUpper(group, Long.signum(value), 0);
    }
  }

  private void addUpper(int group, long middle, long top) {
    if (upper == null) {
      upper = new long[2 * low.length];
    }
    long old = upper[2 * group];
    long sum = old + middle;
    upper[2 * group] = sum;
    upper[2 * group + 1] += top + (((old ^ sum) & (middle ^ sum)) < 0 ? Long.signum(middle) : 0);
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      int source = sources[i];
      addLow(targets[i], low[source]);
      if (upper != null) {
        addUpper(targets[i], upper[2 * source], upper[2 * source + 1]);
      }
      seen[targets[i]] |= seen[source] || low[source] != 0;
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    Arrays.fill(low, fromGroup, toGroup, 0);
    Arrays.fill(seen, fromGroup, toGroup, false);
    if (upper != null) {
      Arrays.fill(upper, 2 * fromGroup, 2 * toGroup, 0);
    }
  }

  @Override
  public Column states(int fromGroup, int count) {
    if (!binaryStates) {
      return results(fromGroup, count);
    }
    markNonZero(fromGroup, count);
    writer.begin(count);
    for (int group = fromGroup; group < fromGroup + count; group++) {
      if (upper != null && (upper[2 * group] | upper[2 * group + 1]) != 0) {
        writer.put(low[group], Long.BYTES);
        writer.put(upper[2 * group], Long.BYTES);
        writer.put(upper[2 * group + 1], Long.BYTES);
      } else if (seen[group]) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(low[group] ^ (low[group] >> 63));
        writer.put(low[group], bits / Byte.SIZE + 1);
      }
      writer.endRow();
    }
    return writer.column(scratch.unseen(seen, fromGroup, count));
  }

  @Override
  public Column results(int fromGroup, int count) {
    long[] values = scratch.values(count);
    System.arraycopy(low, fromGroup, values, 0, count);
    markNonZero(fromGroup, count);
    boolean[] nulls = scratch.unseen(seen, fromGroup, count);
    if (upper == null) {
      return new LongColumn(values, nulls);
    }
    long[] high = scratch.high(count);
    long anyMiddle = 0;
    for (int i = 0; i < count; i++) {
      long middle = upper[2 * (fromGroup + i)];
      long top = upper[2 * (fromGroup + i) + 1];
      if ((top != 0 || middle > 1L << 62 || middle < -(1L << 62))
          && !fits(values[i], middle, top)) {
        if (!nullIfTooLarge) {
          throw new JobException(
              ErrorCode.OVERFLOW,
              "A SUM has more than 38 digits. Sum the values as DOUBLE, or with a smaller scale.");
        }
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[i] = true;
        values[i] = 0;
        middle = 0;
      }
      high[i] = middle + (values[i] >> 63);
      anyMiddle |= middle;
    }
    return anyMiddle == 0 ? new LongColumn(values, nulls) : new WideColumn(high, values, nulls);
  }

  private static boolean fits(long lowWord, long middle, long top) {
    BigInteger total =
        BigInteger.valueOf(top)
            .shiftLeft(Long.SIZE)
            .add(BigInteger.valueOf(middle))
            .shiftLeft(Long.SIZE)
            .add(BigInteger.valueOf(lowWord));
    return total.abs().compareTo(LIMIT) < 0;
  }

  @Override
  public Column statesOfRows(Column[] args, int count) {
    return binaryStates ? Accumulator.super.statesOfRows(args, count) : args[0];
  }

  @Override
  public long retainedBytes() {
    return (upper == null ? 9L : 25L) * low.length;
  }
}
