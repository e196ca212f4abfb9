package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.Type;
import java.util.List;

/**
 * Writes keys and a value as one string of bytes, which sorts by each key, with null last, and then
 * by the value. So aggregates that order by some arguments can treat all as a single string.
 *
 * <p>A number is big-endian, with its sign flipped. In a string key, each zero byte is followed by
 * 255, and two zeros end it. A string value comes last, as it is.
 */
final class KeyedValues {
  private final List<Type> keyTypes;
  private final Type valueType;
  private final long keyFlip;
  private final StateWriter writer = new StateWriter();
  private final Gatherer[] keyGatherers;
  private final Gatherer valueGatherer = new Gatherer();
  private final Scratch scratch = new Scratch();

  KeyedValues(List<Type> keyTypes, boolean descending, Type valueType) {
    this.keyTypes = keyTypes;
    keyGatherers = keyTypes.stream().map(_ -> new Gatherer()).toArray(Gatherer[]::new);
    this.valueType = valueType;
    this.keyFlip = descending ? -1 : 0;
  }

  /**
   * Of a value, which is the first argument, and keys, which are the last. The result is null where
   * the value is, and where the first key is unless null keys are kept.
   */
  StringColumn encode(Column[] args, boolean keepsNullKeys, int count) {
    Column values = args[0];
    Column[] keys = new Column[keyTypes.size()];
    for (int i = 0; i < keys.length; i++) {
      Column key = args[args.length - keys.length + i];
      keys[i] = keyTypes.get(i).bytes() ? keyGatherers[i].flatten(key, count) : key;
    }
    Column flatValues = valueType.bytes() ? valueGatherer.flatten(values, count) : values;
    boolean[] nulls = scratch.nulls(count);
    writer.begin(count);
    for (int row = 0; row < count; row++) {
      nulls[row] = values.isNull(row) || (keys[0].isNull(row) && !keepsNullKeys);
      if (!nulls[row]) {
        for (int i = 0; i < keys.length; i++) {
          writer.put(keys[i].isNull(row) ? 1 : 0, 1);
          put(keys[i], keyTypes.get(i), row, keyFlip);
        }
        if (flatValues instanceof StringColumn text) {
          writer.put(text, row);
        } else {
          put(flatValues, valueType, row, 0);
        }
      }
      writer.endRow();
    }
    return writer.column(nulls);
  }

  /** The values of what {@link #encode} wrote. */
  Column values(StringColumn encoded, int count) {
    if (valueType.bytes()) {
      writer.begin(count);
      for (int row = 0; row < count; row++) {
        if (!encoded.isNull(row)) {
          putStringValue(encoded, row, writer);
        }
        writer.endRow();
      }
      return writer.column(encoded.nulls());
    }
    long[] low = scratch.values(count);
    long[] high = scratch.high(count);
    long excess = 0;
    for (int row = 0; row < count; row++) {
      low[row] = 0;
      high[row] = 0;
      if (!encoded.isNull(row)) {
        int at = valueStart(encoded, row);
        long first = Long.reverseBytes(Bytes.getLong(encoded.bytes(), at)) ^ Long.MIN_VALUE;
        if (valueType.wide()) {
          high[row] = first;
          low[row] = Long.reverseBytes(Bytes.getLong(encoded.bytes(), at + Long.BYTES));
          excess |= first ^ (low[row] >> 63);
        } else {
          low[row] = valueType.floating() ? Reals.ordered(first) : first;
        }
      }
    }
    return excess == 0
        ? new LongColumn(low, encoded.nulls())
        : new WideColumn(high, low, encoded.nulls());
  }

  /** Appends one row's value, which is a string. */
  void putStringValue(StringColumn encoded, int row, StateWriter target) {
    int start = valueStart(encoded, row);
    target.put(encoded.bytes(), start, encoded.starts()[row] + encoded.lengths()[row] - start);
  }

  private int valueStart(StringColumn encoded, int row) {
    int at = encoded.starts()[row];
    for (Type keyType : keyTypes) {
      at = keyEnd(encoded, at + 1, keyType);
    }
    return at;
  }

  private int keyEnd(StringColumn encoded, int start, Type keyType) {
    int at = start;
    if (!keyType.bytes()) {
      return at + (keyType.wide() ? 2 : 1) * Long.BYTES;
    }
    while (encoded.bytes()[at] != (byte) keyFlip || encoded.bytes()[at + 1] != (byte) keyFlip) {
      at++;
    }
    return at + 2;
  }

  private void put(Column column, Type type, int row, long flip) {
    if (column instanceof StringColumn(var bytes, var starts, var lengths, _)) {
      for (int at = starts[row]; at < starts[row] + lengths[row]; at++) {
        writer.put((bytes[at] | 0xFF00) ^ flip, bytes[at] == 0 ? 2 : 1);
      }
      writer.put(flip, 2);
      return;
    }
    long low = Int128.low(column, row);
    long first =
        type.wide() ? Int128.high(column, row) : type.floating() ? Reals.ordered(low) : low;
    writer.put(Long.reverseBytes(first ^ Long.MIN_VALUE ^ flip), Long.BYTES);
    if (type.wide()) {
      writer.put(Long.reverseBytes(low ^ flip), Long.BYTES);
    }
  }
}
