package dev.daybreak.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.Samples;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.StageSummary.Sample;
import dev.daybreak.protocol.ToLeader;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedSummaryTest {
  private final Random random = new Random(1);

  private static StageSummary sampled(List<Sample> samples) {
    return new StageSummary(new long[1], new long[1], List.of(), samples, List.of(), List.of());
  }

  private static byte[] encoded(StageSummary summary, int samples) {
    return Codec.encode(new ToLeader.Summarized(1, PackedSummary.of(summary, samples), List.of()));
  }

  private static PackedSummary sent(StageSummary summary, int samples) {
    return ((ToLeader.Summarized) Codec.decode(encoded(summary, samples), ToLeader.class))
        .summary();
  }

  @Test
  void countsOfEveryWidthAndLengthAddUpExactly() {
    for (int bits = 0; bits < Long.SIZE - 1; bits++) {
      long[] rows = random.longs(1 + random.nextInt(200), 0, 1L << bits).toArray();
      long[] bytes = random.longs(rows.length, 7, 7 + (1L << bits)).toArray();
      StageSummary both =
          PackedSummary.merge(
              List.of(
                  sent(StageSummary.of(rows, bytes), 1), sent(StageSummary.of(bytes, bytes), 1)));

      assertThat(both.bucketRows())
          .isEqualTo(IntStream.range(0, rows.length).mapToLong(i -> rows[i] + bytes[i]).toArray());
      assertThat(both.bucketBytes())
          .isEqualTo(Arrays.stream(bytes).map(each -> 2 * each).toArray());
    }
  }

  @Test
  void everyKindOfValueArrivesAsItWas() {
    List<Literal> row =
        List.of(
            new Literal.Null(Type.DATE),
            Literal.of(Type.BIGINT, Long.MIN_VALUE),
            new Literal.Exact(Type.decimal(38, 2), BigInteger.TEN.pow(37).negate()),
            new Literal.Real(Type.DOUBLE, Double.NaN),
            new Literal.Text(Type.BINARY, "\0ÿ"),
            Literal.of("Zürich 𝄞".repeat(100)));
    List<Sample> samples =
        List.of(new Sample(row, 0.1), new Sample(row.subList(0, 2), 3), new Sample(List.of(), 1));

    assertThat(sent(sampled(samples), 100).unpack().samples()).isEqualTo(samples);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 300})
  void aQuotaBoundsTheSamplesAndTheirBytesAndKeepsTheirWeight(int quota) {
    StageSummary summary =
        sampled(
            IntStream.range(0, 5000)
                .mapToObj(i -> new Sample(List.of(Literal.of("x".repeat(1900) + i)), 2))
                .toList());
    List<Sample> kept = sent(summary, quota).unpack().samples();

    assertThat(kept).hasSizeBetween(1, quota);
    assertThat(kept.stream().mapToDouble(Sample::weight).sum()).isCloseTo(10_000, within(1.0));
    assertThat(encoded(summary, quota)).hasSizeLessThan(2500 + 512 * quota);
  }

  @Test
  void countsOfPartitionsStayExactThroughManyHolders() {
    List<Sample> counts =
        IntStream.range(0, Sink.Counted.MAX_PARTITIONS)
            .mapToObj(i -> new Sample(List.of(Literal.of(Type.BIGINT, i)), 3))
            .toList();
    var parts = Collections.nCopies(7, sent(sampled(counts), Samples.MAX_COUNT));

    assertThat(PackedSummary.merge(parts).samples())
        .hasSize(Sink.Counted.MAX_PARTITIONS)
        .allMatch(count -> count.weight() == 21);
  }
}
