package dev.daybreak.storage.parquet.page;

import dev.daybreak.engine.column.Column;
import org.jspecify.annotations.Nullable;

/** Turns PLAIN values into a column without nulls, in arrays that it reuses. */
sealed interface PlainDecoder permits NumberDecoder, BinaryDecoder {
  /** A decoder of up to {@code capacity} values at a time. */
  static PlainDecoder of(FileColumn column, int capacity) {
    return switch (column.storage()) {
      case STRING, UUID, DECIMAL_BYTES, UINT64 -> new BinaryDecoder(column, capacity);
      default -> new NumberDecoder(column, capacity);
    };
  }

  /** Starts on a page. */
  void start(Bytes values);

  void skip(int count);

  /**
   * Consumes {@code consumed} values, and returns {@code count} of them.
   *
   * @param positions which to return, or null for all
   */
  Column read(int consumed, int @Nullable [] positions, int count);
}
