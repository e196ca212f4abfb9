package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.hash.KeyTable;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows on as groups of one, except those of hot keys, which would swamp one consumer. It
 * samples a batch now and then, so it finds keys that turn hot late, and input that turns
 * clustered.
 */
final class Bypass {
  private static final int BATCHES_PER_SAMPLE = 32;

  /** A key is hot if it has one row in this many of a sample. */
  private static final int HOT_ONE_IN = 64;

  /** Only such a key saves more work than it costs to take its rows out of every batch. */
  private static final int DOMINANT_ONE_IN = 4;

  private static final int MIN_HOT_ROWS = 4;
  private static final int MAX_HOT_KEYS = 1024;

  /** Repeats that lie far apart show in no sample, so combining is tried again after these. */
  private static final long MAX_ROWS = 1 << 23;

  private final AggregateShape shape;
  private final GroupTable hotGroups;
  private final int takenOneIn;
  private final KeyTable sampled;
  private final Accumulator[] converters;
  private final BatchGatherer hotKeyGatherer;
  private final int[] ids = new int[Batch.MAX_ROWS];
  private final int[] hotRows = new int[Batch.MAX_ROWS];
  private final int[] coldRows = new int[Batch.MAX_ROWS];
  private @Nullable BatchGatherer gatherer;
  private KeyTable.@Nullable Finder finder;
  private long batches;
  private long rows;
  private boolean clustered;

  /**
   * The hot keys' rows are added to {@code hotGroups}, which starts empty.
   *
   * @param combinedLater whether the rows that it passes are still to be combined by this task
   */
  Bypass(AggregateShape shape, GroupTable hotGroups, boolean combinedLater) {
    this.takenOneIn = combinedLater ? DOMINANT_ONE_IN : HOT_ONE_IN;
    this.sampled = new KeyTable(shape.keyTypes);
    this.shape = shape;
    this.hotGroups = hotGroups;
    this.converters = shape.newAccumulators();
    this.hotKeyGatherer = new BatchGatherer(shape.keyPositions.length);
  }

  boolean shouldEnd() {
    return clustered || rows >= MAX_ROWS || hotGroups.size() > MAX_HOT_KEYS;
  }

  /** The batch's cold rows as the aggregation's output, or null if it has none. */
  @Nullable Batch pass(Batch batch) {
    Column[] keys = Columns.pick(batch.columns(), shape.keyPositions);
    if (batches++ % BATCHES_PER_SAMPLE == 0) {
      sample(keys, batch.rows());
    }
    rows += batch.rows();
    if (finder == null) {
      return asStates(batch);
    }
    finder.find(keys, batch.rows(), ids);
    int cold = 0;
    for (int row = 0; row < batch.rows(); row++) {
      coldRows[cold] = row;
      hotRows[row - cold] = row;
      cold += ids[row] >>> 31;
    }
    int hot = batch.rows() - cold;
    if (hot == 0) {
      return asStates(batch);
    }
    for (int i = 0; i < hot; i++) {
      ids[i] = ids[hotRows[i]];
    }
    if (gatherer == null) {
      gatherer = new BatchGatherer(batch.columns().length);
    }
    hotGroups.addToGroups(gatherer.gather(batch.columns(), hotRows, hot), ids);
    return cold == 0 ? null : asStates(gatherer.gather(batch.columns(), coldRows, cold));
  }

  private void sample(Column[] keys, int count) {
    sampled.clear();
    sampled.insert(keys, count, ids);
    int threshold = Math.max(MIN_HOT_ROWS, count / HOT_ONE_IN);
    int takenRows = Math.max(MIN_HOT_ROWS, count / takenOneIn);
    int[] counts = new int[sampled.size()];
    int hotKeys = 0;
    for (int row = 0; row < count; row++) {
      if (++counts[ids[row]] == takenRows) {
        hotRows[hotKeys++] = row;
      }
    }
    int coldRepeats = 0;
    for (int keyRows : counts) {
      coldRepeats += keyRows < threshold ? keyRows - 1 : 0;
    }
    clustered = coldRepeats > count / 2;
    if (hotKeys > 0) {
      hotGroups.addKeys(hotKeyGatherer.gather(keys, hotRows, hotKeys).columns(), hotKeys);
      finder = hotGroups.newFinder();
    }
  }

  private Batch asStates(Batch batch) {
    int keyCount = shape.keyPositions.length;
    Column[] columns = shape.newOutput(Columns.pick(batch.columns(), shape.keyPositions));
    for (int call = 0; call < converters.length; call++) {
      Column[] args = Columns.pick(batch.columns(), shape.argPositions[call]);
      columns[keyCount + call] =
          shape.readsStates(call) ? args[0] : converters[call].statesOfRows(args, batch.rows());
    }
    return new Batch(batch.rows(), columns);
  }
}
