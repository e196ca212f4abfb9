package dev.daybreak.bench.scale;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Summaries of the size that real ones have, for runs that hold nothing. */
final class MadeUpSummaries {
  /** Every split has exactly so many rows, so a stage's rows show whether each counted once. */
  static final long ROWS_PER_SPLIT = 1 << 20;

  private static final int SAMPLES_PER_RUN = 256;
  private static final int BYTES_PER_ROW = 20;

  /** All that a light worker keeps of a run. */
  record Run(int buckets, Range range, List<StageSummary.Result> results) {}

  private MadeUpSummaries() {}

  static PackedSummary of(List<Run> runs, int mostSamples) {
    var random = new SplittableRandom(runs.getFirst().range.start());
    long total = ROWS_PER_SPLIT * runs.stream().mapToLong(run -> run.range.size()).sum();
    long[] rows = new long[runs.getFirst().buckets];
    Arrays.fill(rows, total / rows.length);
    long spread = 2 * (long) Math.sqrt((double) rows[0]);
    for (int bucket = 1; bucket < rows.length; bucket++) {
      long moved = random.nextLong(spread);
      rows[bucket - 1] -= moved;
      rows[bucket] += moved;
    }
    long[] bytes = Arrays.stream(rows).map(count -> BYTES_PER_ROW * count).toArray();
    int count = Math.min(mostSamples, SAMPLES_PER_RUN * runs.size());
    List<StageSummary.Sample> samples =
        random.longs(count).mapToObj(key -> sample(key, (double) total / count)).toList();
    var results = runs.stream().flatMap(run -> run.results.stream()).toList();
    return PackedSummary.of(
        new StageSummary(rows, bytes, List.of(), samples, List.of(), results), mostSamples);
  }

  /** Reads the samples too, as the stager would. */
  static void check(StageSummary summary, int splits) {
    double sampled = summary.samples().stream().mapToDouble(StageSummary.Sample::weight).sum();
    long rows = splits * ROWS_PER_SPLIT;
    if (summary.rows() != rows || Math.abs(sampled / (double) rows - 1) > 0.01) {
      throw new IllegalStateException(
          "A stage of %d rows counts %d, and its samples %.0f"
              .formatted(rows, summary.rows(), sampled));
    }
  }

  private static StageSummary.Sample sample(long key, double weight) {
    return new StageSummary.Sample(
        List.of(
            Literal.of("hub-" + key % 1000),
            Literal.of(Type.TIMESTAMP, key >>> 13),
            Literal.of(Type.BIGINT, key)),
        weight);
  }
}
