package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;

/** The functions of a row's place in its partition. */
final class Ranking implements WindowKernel {
  private final WindowFunction function;
  private final Runs partitions;
  private final Runs peers;
  private final long tiles;
  private final long[] values = new long[Batch.MAX_ROWS];

  /** Of a piece: how many of its partition's rows are not at hand, before it and in all. */
  private final long absentBefore;

  private final long absent;
  private long denseRank;

  Ranking(WindowCall call, Outline outline) {
    function = call.function();
    partitions = outline.partitions();
    absentBefore = outline.surroundings().before().absent();
    absent = absentBefore + outline.surroundings().after().absent();
    boolean tiled = function == WindowFunction.NTILE;
    peers = tiled || function == WindowFunction.ROW_NUMBER ? partitions : outline.peers();
    tiles = tiled ? Counts.atLeast(1, call.args().getFirst(), "NTILE's argument") : 1;
  }

  @Override
  public Column compute(long first, int count) {
    long[] starts = partitions.starts;
    switch (function) {
      case ROW_NUMBER -> {
        for (int row = 0; row < count; row++) {
          values[row] = first + row - starts[row] + 1 + absentBefore;
        }
      }
      case RANK -> {
        for (int row = 0; row < count; row++) {
          values[row] = peers.starts[row] - starts[row] + 1 + absentBefore;
        }
      }
      default -> {
        for (int row = 0; row < count; row++) {
          long size = partitions.ends[row] - starts[row] + absent;
          values[row] = valueOf(row, first + row, starts[row] - absentBefore, size);
        }
      }
    }
    return new LongColumn(values, null);
  }

  private long valueOf(int row, long position, long start, long size) {
    return switch (function) {
      case DENSE_RANK -> {
        denseRank = position == start ? 1 : denseRank + (position == peers.starts[row] ? 1 : 0);
        yield denseRank;
      }
      case PERCENT_RANK ->
          Reals.bits((double) (peers.starts[row] - start) / (double) Math.max(size - 1, 1));
      case CUME_DIST -> Reals.bits((double) (peers.ends[row] - start) / (double) size);
      default -> tile(position - start, size);
    };
  }

  /** The first tiles have one row more than the rest. */
  private long tile(long index, long size) {
    long shortSize = size / tiles;
    long longTiles = size % tiles;
    return 1
        + (index < longTiles * (shortSize + 1)
            ? index / (shortSize + 1)
            : (index - longTiles) / shortSize);
  }
}
