package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a CSV field of two quotes is. Spark 4.1 reads null. */
class QuotedEmptyTest extends TextTableTests {
  private static final String COUNTS = "SELECT count(hub), count(kg), count(*) FROM t";

  @BeforeEach
  void give() throws IOException {
    write("a.csv", "\"id\",\"hub\",\"kg\"\n\"1\",\"\",\"\"\n\"2\",,\"5\"\n\"3\",\"Oslo\",\"7\"\n");
  }

  @Test
  void theDialectDecides() throws IOException {
    assertThat(run(Language.SPARK, COUNTS)).isEqualTo("1,2,3");
    assertThat(run(COUNTS)).isEqualTo("2,2,3");
  }

  @ParameterizedTest
  @CsvSource({"NULL,1", "TEXT,2"})
  void anOptionOverrulesIt(TextOptions.QuotedEmpty meaning, int hubs) throws IOException {
    options =
        new TextOptions(
            null, null, null, null, List.of(), null, null, null, null, null, meaning, null);
    for (Language dialect : Language.values()) {
      assertThat(run(dialect, COUNTS)).isEqualTo(hubs + ",2,3");
    }
  }
}
