package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.StringHeap;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * STRING_AGG. Each group has a list of its values, which is sorted when it is read. A state is the
 * separator and then the values, each after its length. With sort keys, the values are held as
 * {@link KeyedValues}.
 */
final class JoinedStrings implements Accumulator {
  private static final int MAX_GROUP_BYTES = 16 << 20;

  /** Combining copies values many times over, before the pool can be asked for the memory. */
  private static final long MAX_COMBINED_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 24, 256 << 20);

  private static final int OVERHEAD_PER_VALUE = 3 * Integer.BYTES;

  private final @Nullable KeyedValues keyed;
  private final boolean reversed;
  private final SortedLists lists = new SortedLists();
  private final Scratch scratch = new Scratch();
  private final StateWriter writer = new StateWriter();
  private final Gatherer gatherer = new Gatherer();
  private final StringHeap values = new StringHeap();

  // Lists are linked by position in the heap, plus one; zero ends a list.
  private int[] heads = {};
  private int[] links = {};
  private int[] groupBytes = {};
  private int groupsInUse;

  /** It is a constant, which comes with the first values or states. */
  private byte @Nullable [] separator;

  JoinedStrings(boolean descending, List<Type> argTypes) {
    boolean hasKey = argTypes.size() > 2;
    keyed =
        hasKey
            ? new KeyedValues(argTypes.subList(2, argTypes.size()), descending, Type.VARCHAR)
            : null;
    reversed = descending && !hasKey;
  }

  @Override
  public void ensureCapacity(int groups) {
    if (heads.length < groups) {
      heads = Heap.copyOf(heads, groups);
      groupBytes = Heap.copyOf(groupBytes, groups);
    }
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    if (separator == null && count > 0) {
      StringColumn first = gatherer.flatten(args[1], 1);
      learnSeparator(first.bytes(), first.starts()[0], first.lengths()[0]);
    }
    StringColumn column =
        keyed == null ? gatherer.flatten(args[0], count) : keyed.encode(args, true, count);
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        add(groups[row], column.bytes(), column.starts()[row], column.lengths()[row]);
      }
    }
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    StringColumn column = gatherer.flatten(states, count);
    for (int row = 0; row < count; row++) {
      int start = column.starts()[row];
      for (int at = start; at < start + column.lengths()[row]; ) {
        int length = (int) StateWriter.signed(column.bytes(), at, Integer.BYTES);
        if (at > start) {
          add(groups[row], column.bytes(), at + Integer.BYTES, length);
        } else if (separator == null) {
          learnSeparator(column.bytes(), at + Integer.BYTES, length);
        }
        at += Integer.BYTES + length;
      }
    }
  }

  private void learnSeparator(byte[] bytes, int start, int length) {
    separator = Arrays.copyOfRange(bytes, start, start + length);
  }

  private void add(int group, byte[] bytes, int start, int length) {
    if (length >= MAX_GROUP_BYTES - groupBytes[group]) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "The values of one STRING_AGG group or collected list pass %d MiB. Group more finely, or filter the rows."
              .formatted(MAX_GROUP_BYTES >> 20));
    }
    groupBytes[group] += length + 1;
    groupsInUse += heads[group] == 0 ? 1 : 0;
    int position = values.add(bytes, start, length);
    links = position < links.length ? links : Heap.copyOf(links, 2 * position + 16);
    links[position] = heads[group];
    heads[group] = position + 1;
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      if (values.usedBytes() + (long) OVERHEAD_PER_VALUE * values.size() > MAX_COMBINED_BYTES) {
        throw new JobException(
            ErrorCode.LIMIT_EXCEEDED,
            "The frames of STRING_AGG pass %d MiB for one batch of rows. Use shorter frames, or GROUP BY."
                .formatted(MAX_COMBINED_BYTES >> 20));
      }
      StringColumn held = values.view(null);
      for (int link = heads[sources[i]]; link != 0; link = links[link - 1]) {
        add(targets[i], held.bytes(), held.starts()[link - 1], held.lengths()[link - 1]);
      }
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    for (int group = fromGroup; group < toGroup; group++) {
      groupsInUse -= heads[group] == 0 ? 0 : 1;
      heads[group] = 0;
      groupBytes[group] = 0;
    }
    if (groupsInUse == 0) {
      values.clear();
    }
  }

  @Override
  public Column states(int fromGroup, int count) {
    StringColumn held = values.view(null);
    writer.begin(count);
    for (int i = 0; i < count; i++) {
      if (heads[fromGroup + i] != 0) {
        putWithLength(Objects.requireNonNull(separator), 0, separator.length);
      }
      for (int link = heads[fromGroup + i]; link != 0; link = links[link - 1]) {
        putWithLength(held.bytes(), held.starts()[link - 1], held.lengths()[link - 1]);
      }
      writer.endRow();
    }
    return writer.column(null);
  }

  private void putWithLength(byte[] bytes, int start, int length) {
    writer.put(length, Integer.BYTES);
    writer.put(bytes, start, length);
  }

  @Override
  public Column results(int fromGroup, int count) {
    byte[] between = Objects.requireNonNullElse(separator, new byte[0]);
    StringColumn held = values.view(null);
    boolean[] nulls = scratch.nulls(count);
    int[] positions = lists.sort(heads, fromGroup, count, links, held);
    writer.begin(count);
    for (int i = 0, from = 0; i < count; i++) {
      int to = lists.endOf(i);
      for (int k = from; k < to; k++) {
        int position = positions[reversed ? from + to - 1 - k : k];
        if (k > from && between.length > 0) {
          writer.put(between, 0, between.length);
        }
        if (keyed == null) {
          writer.put(held, position);
        } else {
          keyed.putStringValue(held, position, writer);
        }
      }
      nulls[i] = from == to;
      writer.endRow();
      from = to;
    }
    return writer.column(nulls);
  }

  @Override
  public long retainedBytes() {
    return values.retainedBytes() + writer.retainedBytes() + 8L * heads.length + 4L * links.length;
  }
}
