package dev.daybreak.bench.scale;

import java.util.Arrays;

/**
 * A job of empty work: a scan, some redistributions, and a one-part output.
 *
 * @param splits of the scan
 * @param reducers the splits of each redistribution
 * @param buckets of the runs that a redistribution reads
 * @param maxRange the most splits in one task
 * @param splitMicros what the leader is told that a split costs
 */
record JobShape(
    int splits, int redistributions, int reducers, int buckets, int maxRange, int splitMicros) {
  /** Reads the text that is submitted, which has only to look like SQL. */
  static JobShape parse(String text) {
    int[] numbers =
        Arrays.stream(text.split("\\D+", -1)).skip(1).mapToInt(Integer::parseInt).toArray();
    return new JobShape(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], numbers[5]);
  }

  String text() {
    return "SELECT %d, %d, %d, %d, %d, %d"
        .formatted(splits, redistributions, reducers, buckets, maxRange, splitMicros);
  }

  int splitsOf(int stage) {
    return stage == 0 ? splits : reducers;
  }

  int bucketsOf(int stage) {
    return stage < redistributions ? buckets : 1;
  }
}
