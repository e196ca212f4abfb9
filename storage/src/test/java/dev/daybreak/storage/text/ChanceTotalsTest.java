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
  @CsvSource({"5, 3", "5, 12", "16, 4", "16, 200", "40, 30", "100, 12"})
  void aRoundedTotalThatChanceCannotExplainIsRefused(int columns, int rows) {
    assertThat(refused(FILES, columns, rows, 1000, rows < 10 ? 14 : 10, true)).isEqualTo(FILES);
  }

  @ParameterizedTest
  @CsvSource({"3, 30, 100, 2", "12, 20, 500, 0", "2, 4, 30, 0"})
  void tenYearsOfCleanFilesAreData(int columns, int rows, double spread, int decimals) {
    assertThat(refused(3650, columns, rows, spread, decimals, false)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"768, 6", "128, 8"})
  void embeddingsAreData(int columns, int decimals) {
    assertThat(refused(FILES, columns, 30, 0.036, decimals, false)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "1073741824, 16, 0",
    "0.45359237, 70, 8",
    "0.45359237, 70, 6",
    "0.016666666666666666, 480, 15"
  })
  void multiplesOfAUnitAreData(double unit, int most, int decimals) {
    var random = new Random(1);
    for (int file = 0; file < 30_000; file++) {
      var edges = new EdgeRows(new RowSums(1, "."), 1);
      for (int row = 0; row < 5; row++) {
        fill(edges.add(row), new double[] {unit * random.nextInt(1, most + 1)}, decimals);
      }
      assertThat(edges.refusal()).isNull();
    }
  }

  private static int refused(
      int files, int columns, int rows, double spread, int decimals, boolean total) {
    var random = new Random(1);
    int refused = 0;
    for (int file = 0; file < files; ) {
      var edges = new EdgeRows(new RowSums(columns, "."), files);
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
