package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.memory.Heap;
import java.util.Arrays;

/**
 * Sorts the linked lists of some groups' strings. Their links lie all over a large heap, so the
 * lists are walked side by side, and the loads overlap.
 */
final class SortedLists {
  private static final int FEW = 12;

  private final Effort effort = new Effort();
  private int[] ends = {};
  private int[] walking = {};
  private int[] nextLinks = {};

  /** Only so that the compiler keeps the loads that fetch the strings. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  /**
   * The positions of each group's strings in ascending order, one group after another. A link is a
   * position plus one, and zero ends a list.
   */
  int[] sort(int[] heads, int fromGroup, int count, int[] links, StringColumn held) {
    if (ends.length <= count) {
      ends = new int[count + 1];
      walking = new int[count + 1];
      nextLinks = new int[count + 1];
    }
    Arrays.fill(ends, 0, count + 1, 0);
    for (int left = start(heads, fromGroup, count); left > 0; left = step(links, left)) {
      for (int i = 0; i < left; i++) {
        ends[walking[i] + 1]++;
      }
    }
    for (int group = 0; group < count; group++) {
      ends[group + 1] += ends[group];
    }
    // Each group's start moves up to its end as it is filled.
    int[] positions = Heap.newInts(ends[count]);
    for (int left = start(heads, fromGroup, count); left > 0; left = step(links, left)) {
      for (int i = 0; i < left; i++) {
        positions[ends[walking[i]]++] = nextLinks[i] - 1;
      }
    }
    fetch(positions, held);
    int[] spare = Heap.copyOf(positions, positions.length);
    for (int group = 0; group < count; group++) {
      sort(spare, positions, group == 0 ? 0 : ends[group - 1], ends[group], held);
    }
    return positions;
  }

  int endOf(int group) {
    return ends[group];
  }

  private int start(int[] heads, int fromGroup, int count) {
    int left = 0;
    for (int group = 0; group < count; group++) {
      walking[left] = group;
      nextLinks[left] = heads[fromGroup + group];
      left += -nextLinks[left] >>> 31;
    }
    return left;
  }

  private int step(int[] links, int count) {
    for (int i = 0; i < count; i++) {
      nextLinks[i] = links[nextLinks[i] - 1];
    }
    int left = 0;
    for (int i = 0; i < count; i++) {
      walking[left] = walking[i];
      nextLinks[left] = nextLinks[i];
      left += -nextLinks[left] >>> 31;
    }
    return left;
  }

  private void fetch(int[] positions, StringColumn held) {
    int sum = 0;
    for (int position : positions) {
      sum += held.bytes()[held.starts()[position]] + held.lengths()[position];
    }
    fetched = sum;
  }

  /** Sorts a stretch of {@code target}, which {@code spare} holds too. */
  private void sort(int[] spare, int[] target, int from, int to, StringColumn held) {
    effort.spend(to - from);
    if (to - from <= FEW) {
      insertEach(target, from, to, held);
      return;
    }
    int middle = (from + to) >>> 1;
    sort(target, spare, from, middle, held);
    sort(target, spare, middle, to, held);
    for (int at = from, left = from, right = middle; at < to; at++) {
      boolean takesLeft =
          right == to || (left < middle && !isAfter(spare[left], spare[right], held));
      target[at] = spare[takesLeft ? left++ : right++];
    }
  }

  /**
   * A list has its latest value first, and values often come in order, so it works from the end.
   */
  private static void insertEach(int[] positions, int from, int to, StringColumn held) {
    for (int i = from, j = to - 1; i < j; i++, j--) {
      int first = positions[i];
      positions[i] = positions[j];
      positions[j] = first;
    }
    for (int i = from + 1; i < to; i++) {
      int position = positions[i];
      int at = i;
      for (; at > from && isAfter(positions[at - 1], position, held); at--) {
        positions[at] = positions[at - 1];
      }
      positions[at] = position;
    }
  }

  private static boolean isAfter(int position, int other, StringColumn held) {
    byte[] bytes = held.bytes();
    int start = held.starts()[position];
    int length = held.lengths()[position];
    int otherStart = held.starts()[other];
    int otherLength = held.lengths()[other];
    long word = firstWord(bytes, start, length);
    long otherWord = firstWord(bytes, otherStart, otherLength);
    return word != otherWord
        ? Long.compareUnsigned(word, otherWord) > 0
        : Arrays.compareUnsigned(
                bytes, start, start + length, bytes, otherStart, otherStart + otherLength)
            > 0;
  }

  /** A heap has a word to spare after its last string. */
  private static long firstWord(byte[] bytes, int start, int length) {
    int halfBits = 4 * Math.min(length, Long.BYTES);
    return Long.reverseBytes(Bytes.getLong(bytes, start) & ~(-1L << halfBits << halfBits));
  }
}
