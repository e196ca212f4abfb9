package dev.daybreak.engine.aggregate;

import java.util.Arrays;

/**
 * Estimates how often a stream's rarer keys repeat, from its first rows. If each such key comes at
 * a rate r, those seen twice are r / 2 times as many as those seen once. Hot keys are in neither
 * count, so they do not flatter the rest.
 */
final class RepeatEstimate {
  private static final int MAX_ROWS = 1 << 16;

  private byte[] timesSeen = {};
  private int rows;

  /** Takes each row's group. Groups are numbered in order of arrival. */
  void observe(int[] groups, int count) {
    if (rows >= MAX_ROWS) {
      return;
    }
    rows += count;
    timesSeen = timesSeen.length < rows ? Arrays.copyOf(timesSeen, 2 * rows) : timesSeen;
    for (int row = 0; row < count; row++) {
      timesSeen[groups[row]] = (byte) Math.min(3, timesSeen[groups[row]] + 1);
    }
  }

  double perMillionRows() {
    int[] keysSeen = new int[4];
    for (byte times : timesSeen) {
      keysSeen[times]++;
    }
    return keysSeen[1] == 0 ? Double.POSITIVE_INFINITY : 2e6 * keysSeen[2] / keysSeen[1] / rows;
  }

  void clear() {
    Arrays.fill(timesSeen, (byte) 0);
    rows = 0;
  }
}
