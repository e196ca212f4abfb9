package dev.daybreak.scheduler.lineage;

import dev.daybreak.plan.stage.Split;
import dev.daybreak.protocol.Range;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The state of each split of one stage.
 *
 * <p>A split is <em>missing</em> if it is required and no run covers it, and <em>pending</em> if it
 * is missing and no attempt that is counted on has it. Both are derived here and nowhere else, so
 * no order of events can leave a split that nobody is going to do.
 */
public final class Splits {
  /** In place of a split's number, where there is no such split. */
  public static final int NONE = -1;

  private final int count;
  private final long[] costBefore;
  private final short[] runs;
  private final short[] attempts;
  private final BitSet required = new BitSet();
  private final BitSet missing = new BitSet();
  private final BitSet pending = new BitSet();
  private final BitSet everDone = new BitSet();
  private int covered;
  private long missingCost;
  private long pendingCost;
  private long reopened;

  Splits(List<Split> splits) {
    count = splits.size();
    costBefore = new long[count + 1];
    for (int split = 0; split < count; split++) {
      costBefore[split + 1] = costBefore[split] + Math.max(1, splits.get(split).costMicros());
    }
    runs = new short[count];
    attempts = new short[count];
  }

  void require(BitSet splits) {
    BitSet changed = (BitSet) required.clone();
    changed.xor(splits);
    required.xor(changed);
    changed.stream().forEach(this::derive);
  }

  void countRun(Range range, int change) {
    for (int split = range.start(); split < range.end(); split++) {
      covered -= Integer.signum(runs[split]);
      runs[split] = (short) (runs[split] + change);
      covered += Integer.signum(runs[split]);
      derive(split);
    }
    everDone.set(range.start(), range.end());
  }

  void countAttempt(Range range, int change) {
    for (int split = range.start(); split < range.end(); split++) {
      attempts[split] = (short) (attempts[split] + change);
      derive(split);
    }
  }

  private void derive(int split) {
    boolean isMissing = required.get(split) && runs[split] == 0;
    if (isMissing != missing.get(split)) {
      missing.flip(split);
      missingCost += isMissing ? cost(split) : -cost(split);
    }
    boolean isPending = isMissing && attempts[split] == 0;
    if (isPending != pending.get(split)) {
      pending.flip(split);
      reopened += isPending ? 1 : 0;
      pendingCost += isPending ? cost(split) : -cost(split);
    }
  }

  public int count() {
    return count;
  }

  /** Grows whenever a split becomes pending. */
  public long reopened() {
    return reopened;
  }

  public int coveredCount() {
    return covered;
  }

  public boolean covered(int split) {
    return runs[split] > 0;
  }

  public boolean anyAttempted(Range range) {
    for (int split = range.start(); split < range.end(); split++) {
      if (attempts[split] > 0) {
        return true;
      }
    }
    return false;
  }

  public boolean everDone(int split) {
    return everDone.get(split);
  }

  int everDoneCount() {
    return everDone.cardinality();
  }

  public boolean pending(int split) {
    return pending.get(split);
  }

  public boolean allPending(Range range) {
    for (int split = range.start(); split < range.end(); split++) {
      if (!pending.get(split)) {
        return false;
      }
    }
    return true;
  }

  /** The first pending split at or after this one, or -1. */
  public int nextPending(int from) {
    return pending.nextSetBit(from);
  }

  /** The last pending split at or before this one, or -1. */
  public int previousPending(int from) {
    return pending.previousSetBit(from);
  }

  public boolean anyRequired() {
    return !required.isEmpty();
  }

  boolean anyRequired(Range range) {
    return !required.get(range.start(), range.end()).isEmpty();
  }

  public boolean anyMissing(Range range) {
    int first = missing.nextSetBit(range.start());
    return first >= 0 && first < range.end();
  }

  BitSet copyOfMissing() {
    return (BitSet) missing.clone();
  }

  public long cost(int split) {
    return costBefore[split + 1] - costBefore[split];
  }

  public long cost(Range range) {
    return costBefore[range.end()] - costBefore[range.start()];
  }

  public long totalCost() {
    return costBefore[count];
  }

  /** Every split costs something, so this is 0 only when none is missing. */
  public long missingCost() {
    return missingCost;
  }

  public long pendingCost() {
    return pendingCost;
  }

  /** The first split that starts at or after this many equal parts of the stage's cost. */
  public int boundary(int part, int parts) {
    int index = Arrays.binarySearch(costBefore, (long) ((double) totalCost() * part / parts));
    return Math.min(count, index >= 0 ? index : -index - 1);
  }
}
