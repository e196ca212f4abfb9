package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hashes of whole numbers whose type is inferred. The answers are those of Spark 4.1. */
class CsvHashesTest extends TextTableTests {
  private static final String OF_INT = "-559580957";
  private static final String OF_BIGINT = "-1712319331";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT hash(id), xxhash64(id), hash(big), hash(id, big, s) FROM t WHERE s = 'b' | -1618159745,4987848727247274714,-531808393,1322676222
          SELECT hash(big) FROM t WHERE id = 1 | -1712319331
          SELECT hash(id, big, s, x) FROM t WHERE id = 1 | 626695622
          SELECT hash(bigint(id)), hash(id + 1), hash(id + 1L), hash(id + big), hash(id div 2) FROM t WHERE id = 1 | -1712319331,1765031574,-797927272,-797927272,-1670924195
          SELECT hash(id * 1.5), hash(coalesce(id, 0)), hash(-id), hash(floor(id)) FROM t WHERE id = 1 | -18083236,-559580957,-1604776387,-1712319331
          SELECT hash(array(id, 2), struct(big, id), s), transform(array(id), v -> hash(v))[0] FROM t WHERE id = 1 | 1295988569,-559580957
          SELECT hash(max(id)), hash(sum(id)), hash(count(id)) FROM t | 133916647,-1674451972,519220707
          SELECT pmod(hash(id), 4) k, count(*) FROM t GROUP BY pmod(hash(id), 4) ORDER BY k | 2,1 3,3
          WITH w AS (SELECT id k FROM t) SELECT count(*) FROM w a JOIN w b ON hash(a.k) = hash(int(b.k)) | 4
          SELECT count(*) FROM t a FULL JOIN t b ON hash(a.big) = hash(b.id) | 8
          SELECT sum(hash(k)) FROM (SELECT id k FROM t UNION ALL SELECT 3) | -3866905962
          SELECT sum(hash(k)) FROM (SELECT id k FROM t UNION ALL SELECT big FROM t) | -4001118930
          SELECT sum(h) FROM (SELECT hash(lag(id) OVER (ORDER BY hash(id))) h FROM t) | -2177740618
          SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE hash(u.id) = hash(int(t.id))) | 4
          SELECT count(*) FROM t WHERE hash(id) IN (SELECT hash(1)) | 1
          SELECT sum(hash(e)) FROM t LATERAL VIEW explode(array(id)) AS e | -2043824013
          SELECT hash((SELECT min(id) FROM t)) | -1618159745
          CREATE TEMP VIEW v AS SELECT id k, hash(id) h FROM t; SELECT hash(k), h FROM v WHERE k = 1 | -559580957,-559580957
          WITH RECURSIVE r(n, h) AS (SELECT 0, 0 UNION ALL SELECT n + 1, hash(id, h) FROM r, t WHERE id = 1 AND n < 2) SELECT sum(h) FROM r | -1601672181
          """)
  void aColumnOfSmallNumbersIsHashedAsInts(String sql, String answer) throws IOException {
    write("a.csv", "id,big,s,x\n1,1,a,1.5\n-7,3000000000,b,2.5\n,2,c,\n2147483647,5,a,1\n");
    assertThat(run(Language.SPARK, sql)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource({"-2147483648," + OF_INT, "-2147483649," + OF_BIGINT, "2147483648," + OF_BIGINT})
  void aNumberAfterTheSampleCountsEvenIfItIsFilteredOut(String last, String hash)
      throws IOException {
    write("p=1/a.csv", "id,note\n1,first\n");
    write("p=2/a.csv", "id,note\n" + "2,nothing to report\n".repeat(300_000) + last + ",last\n");
    assertThat(run(Language.SPARK, "SELECT hash(id) FROM t WHERE p = 1")).isEqualTo(hash);
    assertThat(run(Language.SPARK, "SELECT id FROM t WHERE note = 'last' ORDER BY hash(id)"))
        .isEqualTo(last);
  }

  @Test
  void aNumberOfJsonIsHashedAsABigint() throws IOException {
    write("a.json", "{\"id\": 1}\n");
    assertThat(run(Language.SPARK, "SELECT hash(id) FROM t")).isEqualTo(OF_BIGINT);
  }
}
