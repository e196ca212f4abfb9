package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableWrite;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark's functions of dates read only the day from text, whatever offset follows it. */
class SparkDaysTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"2026-01-31T23:00:00-06:00", " 2026-1-31 00:30:00+02", "2026-01-31"})
  void textKeepsTheDayThatItWasWrittenWith(String text) {
    try (var table = new TestTable(folder)) {
      table.write("SELECT '%s' AS s".formatted(text), TableWrite.Mode.APPEND);
      String calls =
          """
          SELECT to_date(%1$s), datediff(%1$s, '2026-01-01'), datediff('2026-02-01', %1$s), date_sub(%1$s, 1),
                 date_add(%1$s, 1), add_months(%1$s, 1), trunc(%1$s, 'MM') FROM t""";
      for (String value : new String[] {"s", "'" + text + "'"}) {
        assertThat(table.query(calls.formatted(value)))
            .containsExactly("2026-01-31,30,1,2026-01-30,2026-02-01,2026-02-28,2026-01-01");
      }
    }
  }
}
