package dev.daybreak.engine.exchange;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Samples;
import dev.daybreak.plan.stage.StageSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Keeps about a given number of rows, from all along a stream of unknown length. The same stream
 * gives the same sample.
 */
final class RowSampler {
  /** Of wide rows, fewer are kept than were wanted. */
  private static final int MAX_BYTES = 256 << 10;

  private final List<Symbol> sampled;
  private final int[] positions;
  private final int wanted;
  private final List<List<Literal>> kept = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long rows;
  private int keptBytes;

  // Row i of those kept was drawn from the i-th stretch of this many rows.
  private long stretch = 1;
  private long nextRow;

  RowSampler(List<Symbol> sampled, int wanted, List<Symbol> layout) {
    this.sampled = sampled;
    this.positions = Columns.positions(sampled, layout);
    this.wanted = sampled.isEmpty() ? 0 : wanted;
  }

  void observe(Batch batch) {
    while (wanted > 0 && nextRow < rows + batch.rows()) {
      int row = (int) (nextRow - rows);
      kept.add(
          Samples.start(
              IntStream.range(0, positions.length).mapToObj(i -> value(batch, i, row)).iterator()));
      keptBytes += Samples.bytes(kept.getLast());
      if (kept.size() == 2 * Math.ceilDiv(2 * wanted, 3)
          || (keptBytes > MAX_BYTES && kept.size() % 2 == 0)) {
        halve();
      }
      nextRow = kept.size() * stretch + random.nextLong(stretch);
    }
    rows += batch.rows();
  }

  List<StageSummary.Sample> samples() {
    double weight = rows / (double) kept.size();
    return kept.stream().map(values -> new StageSummary.Sample(values, weight)).toList();
  }

  private void halve() {
    int half = kept.size() / 2;
    for (int i = 0; i < half; i++) {
      kept.set(i, kept.get(2 * i + random.nextInt(2)));
    }
    kept.subList(half, kept.size()).clear();
    keptBytes = kept.stream().mapToInt(Samples::bytes).sum();
    stretch *= 2;
  }

  private Literal value(Batch batch, int column, int row) {
    return Constants.valueAt(batch.column(positions[column]), row, sampled.get(column).type());
  }
}
