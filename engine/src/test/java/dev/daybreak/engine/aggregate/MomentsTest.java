package dev.daybreak.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentsTest {
  private static final int ROWS = Batch.MAX_ROWS;

  /** Large groups outgrow their terms, and small ones often fall between two doubles. */
  @ParameterizedTest
  @ValueSource(ints = {1, 64, 1000})
  void aCovarianceIsTheNearestDoubleToTheTrueOne(int groupCount) {
    SplittableRandom random = new SplittableRandom(groupCount);
    for (int kind = 0; kind < 21; kind++) {
      int[] groups = random.ints(ROWS, 0, groupCount).toArray();
      long[] x = values(random, kind);
      long[] y = kind % 3 == 0 ? x : values(random, kind + kind % 3 - 1);
      Moments moments = Moments.covariance(false);
      moments.ensureCapacity(groupCount);
      moments.addValues(
          groups, new Column[] {new LongColumn(x, null), new LongColumn(y, null)}, ROWS);

      long[] results = ((LongColumn) moments.results(0, groupCount)).values();
      for (int group = 0; group < groupCount; group++) {
        assertThat(Reals.value(results[group]))
            .as("kind %d, group %d", kind, group)
            .isEqualTo(covariance(groups, group, x, y));
      }
    }
  }

  private static long[] values(SplittableRandom random, int kind) {
    long[] bits = new long[ROWS];
    Arrays.setAll(bits, _ -> Reals.bits(value(random, kind)));
    return bits;
  }

  private static double value(SplittableRandom random, int kind) {
    return switch (kind % 7) {
      case 0 -> random.nextDouble(-1000, 1000);
      case 1 -> 1e9 + random.nextInt(100) * 0.01;
      case 2 -> 19.99;
      case 3 -> random.nextInt(1 << 28);
      case 4 -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-150, 150));
      case 5 -> Math.nextDown(2.0);
      default -> random.nextDouble() * 1e120;
    };
  }

  private static double covariance(int[] groups, int group, long[] x, long[] y) {
    BigDecimal n = BigDecimal.ZERO;
    BigDecimal sumX = BigDecimal.ZERO;
    BigDecimal sumY = BigDecimal.ZERO;
    BigDecimal products = BigDecimal.ZERO;
    for (int row = 0; row < ROWS; row++) {
      if (groups[row] == group) {
        BigDecimal a = new BigDecimal(Reals.value(x[row]));
        BigDecimal b = new BigDecimal(Reals.value(y[row]));
        n = n.add(BigDecimal.ONE);
        sumX = sumX.add(a);
        sumY = sumY.add(b);
        products = products.add(a.multiply(b));
      }
    }
    BigDecimal numerator = products.multiply(n).subtract(sumX.multiply(sumY));
    return numerator.signum() == 0
        ? 0
        : numerator.divide(n.multiply(n), new MathContext(400)).doubleValue();
  }
}
