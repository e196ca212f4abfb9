package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** The values of one column of a row group, without its nulls, until they are encoded. */
sealed interface ValueBuffer permits NumberBuffer, NanosBuffer, WideBuffer, TextBuffer {
  void append(Column column, int from, int to);

  /** About what its values take, not counting any text. It depends on the values alone. */
  long heldBytes();

  /** Writes the body of a dictionary page if one pays, and returns its entries, or else 0. */
  default int encodeDictionary(ByteSink page) {
    return 0;
  }

  /** How many plain integers of 64 bits the data page will end in, where that may be used. */
  default int plainLongs() {
    return 0;
  }

  /** Writes the values of the data page, sets their bounds, and forgets them. */
  Encoding encode(ByteSink page, Statistics statistics);
}
