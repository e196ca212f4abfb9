package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hashes of whole numbers whose type is inferred. Spark 4.1 infers INT where all numbers fit. */
class CsvHashesTest extends TextTableTests {
  private static final String OF_INT = "-559580957";
  private static final String OF_BIGINT = "-1712319331";

  @Test
  void aColumnOfSmallNumbersIsHashedAsBigints() throws IOException {
    write("a.csv", "id,v\n1,x\n");
    String hash = run(Language.SPARK, "SELECT hash(id) FROM t");
    assertThat(run(Language.SPARK, "SELECT hash(int(id)) FROM t")).isEqualTo(OF_INT);
    assertThat(hash).isEqualTo(OF_BIGINT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-2147483649", "2147483648"})
  void aNumberAfterTheSampleCountsEvenIfItIsFilteredOut(String last) throws IOException {
    write("p=1/a.csv", "id,note\n1,first\n");
    write("p=2/a.csv", "id,note\n" + "2,nothing to report\n".repeat(300_000) + last + ",last\n");
    assertThat(run(Language.SPARK, "SELECT hash(id) FROM t WHERE p = 1")).isEqualTo(OF_BIGINT);
    assertThat(run(Language.SPARK, "SELECT id FROM t WHERE note = 'last' ORDER BY hash(id)"))
        .isEqualTo(last);
  }

  @Test
  void aNumberOfJsonIsHashedAsABigint() throws IOException {
    write("a.json", "{\"id\": 1}\n");
    assertThat(run(Language.SPARK, "SELECT hash(id) FROM t")).isEqualTo(OF_BIGINT);
  }
}
