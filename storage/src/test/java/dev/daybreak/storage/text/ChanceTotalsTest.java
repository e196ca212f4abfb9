package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files of random signed numbers, with and without a rounded total of their first column. */
class ChanceTotalsTest {
  private static final int FILES = 30;

  @ParameterizedTest
  @CsvSource({"5, 3, 1", "5, 12, 0", "16, 4, 0", "16, 200, 1", "40, 30, 2", "100, 12, 4"})
  void aRoundedTotalOfOneColumnIsRefused(int columns, int rows, int decimals) {
    assertThat(refused(columns, rows, 1000, decimals, true)).isEqualTo(FILES);
  }

  @ParameterizedTest
  @CsvSource({"768, 6, 1", "128, 8, 0"})
  void embeddingsAreData(int columns, int decimals, int mostRefused) {
    assertThat(refused(columns, 30, 0.036, decimals, false)).isLessThanOrEqualTo(mostRefused);
  }

  private static int refused(int columns, int rows, double spread, int decimals, boolean total) {
    var random = new Random(1);
    int refused = 0;
    for (int file = 0; file < FILES; ) {
      var edges = new EdgeRows(new RowSums(columns, "."), 1);
      double sum = 0;
      for (int row = 0; row <= rows; row++) {
        double[] values =
            DoubleStream.generate(() -> random.nextGaussian(0, spread)).limit(columns).toArray();
        if (row < rows) {
          sum += values[0];
        } else if (total) {
          values[0] = sum;
        }
        fill(edges.add(row), values, decimals);
      }
      if (!total || rounded(sum, decimals).stripTrailingZeros().precision() > 3) {
        file++;
        refused += edges.refusal() == null ? 0 : 1;
      }
    }
    return refused;
  }

  private static BigDecimal rounded(double value, int decimals) {
    return BigDecimal.valueOf(Math.round(value * StrictMath.pow(10, decimals)), decimals);
  }

  private static void fill(RowText row, double[] values, int decimals) {
    var text = new StringBuilder();
    for (int i = 0; i < values.length; i++) {
      row.starts[i] = text.length();
      text.append(rounded(values[i], decimals).toPlainString());
      row.lengths[i] = text.length() - row.starts[i];
    }
    row.bytes = text.append(" ".repeat(Long.BYTES)).toString().getBytes(UTF_8);
  }
}
