package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.hash.KeyTable;
import dev.daybreak.engine.memory.SpareArrays;
import dev.daybreak.plan.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The large arrays of a sort in memory. A task passes them from one bucket's sort to the next. */
final class SortSpace implements SpareArrays.User {
  final RowBuffer rows;

  private final SpareArrays arrays;
  private @Nullable KeyTable groups;
  private long[] groupNumbers = {};
  private long[] packed = {};
  private long[] scratch = {};

  SortSpace(List<Type> types, SpareArrays arrays) {
    this.arrays = arrays;
    rows = RowBuffer.keepingDictionaries(types, arrays);
  }

  @Override
  public void release() {
    rows.release();
    List.of(groupNumbers, packed, scratch).forEach(arrays::keep);
    groupNumbers = packed = scratch = new long[0];
  }

  long retainedBytes() {
    return rows.retainedBytes()
        + (groups == null ? 0 : groups.retainedBytes())
        + (long) Long.BYTES * (groupNumbers.length + packed.length + scratch.length);
  }

  /** What sorting the rows takes, with the arrays that it has yet to make. */
  long bytesToSort() {
    int count = rows.rowCount();
    return retainedBytes()
        + (long) Integer.BYTES * count
        + 2L
            * Long.BYTES
            * (count > packed.length ? arrays.doubled(count, Long.BYTES) - packed.length : 0);
  }

  /** An empty table. */
  KeyTable groups(List<Type> keyTypes) {
    groups = groups == null ? new KeyTable(keyTypes) : groups;
    groups.clear();
    return groups;
  }

  long[] groupNumbers() {
    groupNumbers = longEnough(groupNumbers);
    return groupNumbers;
  }

  /** The numbers of the rows, in order. */
  int[] sort(RowOrder order, Column[] columns) {
    packed = longEnough(packed);
    scratch = longEnough(scratch);
    return new RowSorter(order, columns, rows.rowCount(), packed, scratch).sort();
  }

  /** Has room for every row, and is free once they are sorted. */
  long[] scratch() {
    return scratch;
  }

  /** An array that is outgrown gets some room to spare, since buckets differ a little. */
  private long[] longEnough(long[] array) {
    int count = rows.rowCount();
    return array.length >= count
        ? array
        : arrays.grow(array, 0, count + (array.length == 0 ? 0 : count / 8));
  }
}
