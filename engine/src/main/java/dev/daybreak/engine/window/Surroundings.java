package dev.daybreak.engine.window;

import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.plan.WindowCall;
import java.util.Arrays;
import java.util.List;

/**
 * What lies beyond the rows of a piece of a partition. The piece's sorted rows are its neighbours
 * before, its own rows, and its neighbours after.
 */
record Surroundings(List<WindowCall> carried, Beyond before, Beyond after) {
  /**
   * One side.
   *
   * @param states rows whose states together cover the side: the count of rows, and then each of
   *     the carried calls
   */
  record Beyond(int neighbours, RowBuffer states) {
    /** All rows of the partition on this side, neighbours included. */
    long rows() {
      return states.rowCount() == 0
          ? 0
          : Arrays.stream(((LongColumn) states.column(0)).values(), 0, states.rowCount()).sum();
    }

    /** The rows on this side that the piece has no copy of. */
    long absent() {
      return rows() - neighbours;
    }
  }

  /** Of rows that are whole partitions. */
  static Surroundings none() {
    Beyond nothing = new Beyond(0, new RowBuffer(List.of()));
    return new Surroundings(List.of(), nothing, nothing);
  }
}
