package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.pack.FieldRanges;
import dev.daybreak.engine.pack.Fields;
import dev.daybreak.engine.pack.Packing;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how a stream's rows are packed. Widening repacks the waiting rows, so it is done only
 * when it must be. Narrowing cuts every bucket's block short, so it is done only for a clear gain,
 * ever more rarely.
 */
final class PackingChooser {
  /** One byte in nine. */
  private static final double WORTH_NARROWING = 0.89;

  private static final double WORTH_NARROWING_DENSE = 0.6;

  private final double worthNarrowing;

  /** Over all rows so far. */
  final FieldRanges overall;

  private final FieldRanges ofBatch;
  private final FieldRanges sinceNarrowed;
  private final FieldRanges ofEpoch;
  private @Nullable Packing packing;
  private long epochRows;
  private long rowsInEpoch;
  private boolean narrowed;

  /** Blocks that are {@code dense} gain nothing by narrowing. Only the rows that wait do. */
  PackingChooser(int columns, int buckets, boolean dense) {
    worthNarrowing = dense ? WORTH_NARROWING_DENSE : WORTH_NARROWING;
    overall = new FieldRanges(columns);
    ofBatch = new FieldRanges(columns);
    sinceNarrowed = new FieldRanges(columns);
    ofEpoch = new FieldRanges(columns);
    epochRows = Math.max(4 * Batch.MAX_ROWS, 16L * buckets);
  }

  /** Whether the last choice may not cover the earlier rows, as any other does. */
  boolean narrowed() {
    return narrowed;
  }

  /**
   * A packing that covers the next batch: usually the same object as before.
   *
   * @param textBytes what a row has beside its words, which narrowing leaves as it is
   */
  Packing choose(Fields fields, int rows, long textBytes) {
    narrowed = false;
    ofBatch.clear();
    ofBatch.include(fields, rows);
    overall.include(ofBatch);
    sinceNarrowed.include(ofBatch);
    ofEpoch.include(ofBatch);
    if (packing == null) {
      packing = Packing.exact(ofBatch);
    } else if (!packing.covers(ofBatch)) {
      packing = packing.widened(sinceNarrowed);
    }
    rowsInEpoch += rows;
    if (rowsInEpoch >= epochRows) {
      Packing narrower = Packing.exact(ofEpoch);
      if ((double) (BlockFormat.rowBytes(narrower) + textBytes)
          < worthNarrowing * (double) (BlockFormat.rowBytes(packing) + textBytes)) {
        packing = narrower;
        narrowed = true;
        sinceNarrowed.clear();
        sinceNarrowed.include(ofEpoch);
        epochRows *= 4;
      }
      ofEpoch.clear();
      rowsInEpoch = 0;
    }
    return packing;
  }
}
