package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick ways to read every field of a file agree with the grammars that they stand for. */
class RowSumsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "#",
        "-###",
        "#.###",
        "-#,###",
        "$#,###.##",
        "-€ #.###,##",
        "##,##,###",
        "# ###",
        ".##",
        "-###################",
        "#.##################e-0#",
        "#,#E+#",
        "0.00000000000000000000####",
        "#,###,###,###,###,###,###,###,###,###",
        "####-##-##",
        "+##",
        "##%",
        "#e###",
        "e#",
        "#-"
      })
  void amountsAreReadByTheirShapes(String shape) {
    var random = new Random(1);
    for (int example = 0; example < 200; example++) {
      String field = Pattern.compile("#").matcher(shape).replaceAll(_ -> "" + random.nextInt(10));
      byte[] bytes = ("x" + field + "1,3.5e7").getBytes(UTF_8);
      var point = new AmountSum(".");
      var comma = new AmountSum(",");
      for (int row = 0; row < 30; row++) {
        AmountShape.add(bytes, 1, bytes.length - 8, point, comma);
      }
      assertThirtyTimes(field, point, ".");
      assertThirtyTimes(field, comma, ",");
    }
  }

  private static void assertThirtyTimes(String field, AmountSum sum, String mark) {
    BigDecimal amount = AmountSum.amountOf(field, mark);
    assertThat(sum.terms()).as(field).isEqualTo(amount == null || amount.signum() == 0 ? 0 : 30);
    if (amount != null) {
      assertThat(sum.sum()).as(field).isEqualByComparingTo(amount.multiply(BigDecimal.valueOf(30)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total",
        "GRAND TOTAL:",
        "sum",
        "Gesamtergebnis",
        "Somme",
        "Total général",
        "Eindtotaal",
        "All",
        "2026 Total",
        "Oslo Result",
        "Total 2026",
        "Subtotal 1",
        "Average",
        "avg.",
        "Mean",
        "Mittelwert",
        "Durchschnitt",
        "Moyenne",
        "Promedio",
        "Media",
        "Gemiddelde",
        "Medium",
        "product17",
        "Hospital",
        "al"
      })
  void labelsAreFoundByTheirStems(String field) {
    byte[] bytes = ("x" + field).getBytes(UTF_8);
    assertThat(new TotalLabels().labelOf(bytes, 1, bytes.length - 1) != TotalLabels.Label.NONE)
        .isEqualTo(TotalLabels.in(List.of(field)).get(0));
  }
}
