package dev.daybreak.engine.expr;

import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.plan.ValueTooLargeException;
import java.util.function.IntBinaryOperator;

/** The elements of one array, by position and in order. */
final class Elements {
  /** Each takes 12 bytes here, which no pool counts. */
  static final int MAX_ELEMENTS = Result.MAX_TEXT_BYTES / 4;

  private static final int SORTED_BY_INSERTION = 8;

  private final Effort effort = new Effort();
  private byte[] bytes = {};
  private int[] starts = new int[16];
  private int[] order = {};
  private int[] spare = {};
  private int size;

  /** Takes the array that the reader is before. */
  Elements of(NestedReader array) {
    bytes = array.enter().bytes();
    for (size = 0; ; size++) {
      if (size == starts.length) {
        requireFew(size);
        starts = Heap.copyOf(starts, Math.min(2 * size, MAX_ELEMENTS + 1));
      }
      starts[size] = array.position();
      if (!array.hasNext()) {
        return this;
      }
      array.skip();
    }
  }

  static void requireFew(long count) {
    if (count > MAX_ELEMENTS) {
      throw ValueTooLargeException.ofSize(
          4.0 * count,
          "An array that is generated, sorted or used as a set may have %d elements at most. Unnest it into rows."
              .formatted(MAX_ELEMENTS));
    }
  }

  int size() {
    return size;
  }

  NestedReader at(int position, NestedReader reader) {
    return reader.at(bytes, starts[position]);
  }

  void write(int position, NestedWriter out) {
    out.addEncoded(bytes, starts[position], starts[position + 1]);
  }

  int compare(int position, Elements others, int other) {
    return NestedReader.compare(
        bytes,
        starts[position],
        starts[position + 1],
        others.bytes,
        others.starts[other],
        others.starts[other + 1]);
  }

  /** Sorts ascending, with nulls first. */
  Elements sort() {
    return sort((a, b) -> compare(a, this, b));
  }

  /** Sorts by an order of positions. Those that tie keep theirs. */
  Elements sort(IntBinaryOperator comparison) {
    if (order.length < size) {
      order = Heap.newInts(starts.length);
      spare = Heap.newInts(starts.length);
    }
    for (int i = 0; i < size; i++) {
      order[i] = i;
      spare[i] = i;
    }
    sort(spare, order, 0, size, comparison);
    return this;
  }

  /** Sorts a stretch of {@code target}, which {@code source} holds too. */
  private void sort(int[] source, int[] target, int from, int to, IntBinaryOperator comparison) {
    effort.spend(to - from);
    if (to - from <= SORTED_BY_INSERTION) {
      for (int next = from + 1; next < to; next++) {
        int moved = target[next];
        int at = next;
        for (; at > from && comparison.applyAsInt(moved, target[at - 1]) < 0; at--) {
          target[at] = target[at - 1];
        }
        target[at] = moved;
      }
      return;
    }
    int middle = (from + to) >>> 1;
    sort(/* source= */ target, /* target= */ source, from, middle, comparison);
    sort(/* source= */ target, /* target= */ source, middle, to, comparison);
    for (int at = from, left = from, right = middle; at < to; at++) {
      boolean takesLeft =
          right == to || (left < middle && comparison.applyAsInt(source[right], source[left]) >= 0);
      target[at] = source[takesLeft ? left++ : right++];
    }
  }

  /** The position of the element that a sort put at this rank. */
  int ranked(int rank) {
    return order[rank];
  }

  /** After an ascending sort, the first position that equals an element of another array, or -1. */
  int find(Elements others, int other) {
    int from = 0;
    for (int to = size; from < to; ) {
      int middle = (from + to) >>> 1;
      if (compare(order[middle], others, other) < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    effort.spend(1);
    return from < size && compare(order[from], others, other) == 0 ? order[from] : -1;
  }
}
