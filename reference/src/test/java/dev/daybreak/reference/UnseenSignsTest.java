package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files with faint signs of another reading. Each is refused, or read rightly. */
class UnseenSignsTest {
  /** More than a sample. */
  private static final String POINTS = ",1.200\n".repeat(800_000);

  @TempDir Path table;
  @TempDir Path scratch;

  private void write(String name, String text) throws IOException {
    Files.createDirectories(table.resolve(name).getParent());
    Files.writeString(table.resolve(name), text);
  }

  /** The last row. */
  private String run(String sql) throws IOException {
    Path output = scratch.resolve("out.csv");
    Files.deleteIfExists(output);
    Reference.run(
        sql,
        Map.of("t", TableSpec.of(table.toString())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
    return Files.readAllLines(output).getLast();
  }

  private void assertRefusedOrGives(String sql, String cause, String row) throws IOException {
    try {
      assertThat(run(sql)).isEqualTo(row);
    } catch (JobException e) {
      assertThat(e).hasMessageContaining(cause);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hub,kg,mean Oslo,10,2.5 Lyon,20,3.5 All,30,3.0",
        "hub,kg,top Oslo,10,ann Lyon,20,bob All,30,bob",
        "region,hub,kg N,Oslo,4 N,Oulu,6 N,All,10 S,Rome,20 S,All,20 All,All,30",
        "id,hub,kg 1,Oslo,4 2,Oulu,6 3,Rome,20 4,Total,30",
        "sex,age,kg M,young,10 M,Total,10 F,young,20 F,Total,20 All,young,30 All,Total,30",
        "sex,age,kg M,young,10 F,young,20 All,young,30 M,Total,10 F,Total,20 All,Total,30"
      })
  void oneNumberThatAddsUpMakesATotal(String lines) throws IOException {
    write("a.csv", lines.replace(' ', '\n'));
    assertRefusedOrGives("SELECT sum(kg) FROM t", "total", "30");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "manifest.json|{\"files\": [\"a.csv\"], \"rows\": 1}",
        "day=1/manifest.json|{\"id\": 7, \"files\": [\"a.csv\"], \"rows\": 1}",
        "_tmp.day=1/a.json|{\"id\": 1}",
        "_old_day=1/a.json|{\"id\": 1}"
      })
  void aStrayFileIsNoRow(String name, String text) throws IOException {
    write("day=1/a.csv", "id\n1\n");
    write(name, text);
    assertRefusedOrGives("SELECT count(*) FROM t", name.replace("a.json", ""), "1");
  }

  /** So many that most are not examined. */
  private void writeMany(String names, String text) throws IOException {
    write(names.formatted(0), text);
    for (int i = 1; i < 8_200; i++) {
      Files.createLink(table.resolve(names.formatted(i)), table.resolve(names.formatted(0)));
    }
  }

  @Test
  void norIsItAmongManyFiles() throws IOException {
    write("day=1/0.csv", "id\n1\n");
    write("day=1/manifest.json", "{\"rows\": 1}");
    writeMany("day=2/%d.csv", "id\n1\n");
    assertRefusedOrGives("SELECT count(*) FROM t", "manifest.json", "8201");
  }

  @Test
  void aFilterMissesNoRowInTheWrongFolderOfALargeTable() throws IOException {
    writeMany("day=1/%d.csv", "id,day\n1,1\n");
    write("day=1/0x.csv", "id,day\n2,2\n");
    assertRefusedOrGives("SELECT count(*) FROM t WHERE day = 2", "than its folder", "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Report,Sales\nid,amt\n",
        "Report:,Sales\nhub,amt\n",
        "Report,Sales\nYear,2026\nhub,amt\n",
        "Report name,Sales\nMade,2026-01-31\n\nnr,amt\n"
      })
  void aTitleAsWideAsTheTableIsNoHeader(String top) throws IOException {
    write("a.csv", top + "1,5\n2,7\n");
    assertRefusedOrGives("SELECT count(*) FROM t", "title", "2");
  }

  @Test
  void aSecondLineOfHeadersIsNoRow() throws IOException {
    write("a.csv", "hub,kg,eur\n,sum,max\nLima,10,2.5\nOslo,29,3.0\n");
    assertRefusedOrGives("SELECT count(kg) FROM t", "header", "2");
  }

  @Test
  void wholeAmountsBeforeTheLabelsOfSingleRowsAreNoIds() throws IOException {
    write(
        "a.csv",
        """
        region,eur,hub,mean
        north,825,Oslo,29
        north,825,Total,27
        south,528,Lima,71
        south,528,Total,55
        west,412,Lyon,71
        west,412,Total,66
        World,1765,Total,45
        """);
    assertRefusedOrGives("SELECT sum(eur) FROM t", "total", "1765");
  }

  @Test
  void decimalCommasCountOnlyInPartitionsThatAreRead() throws IOException {
    write("k=1/a.csv", "discount,n\n" + POINTS);
    write("k=2/a.csv", "discount,n\n" + POINTS + "\"4,55\",1.200\n");
    assertThat(run("SELECT max(n) FROM t WHERE k = 1")).isEqualTo("1.2");
    assertRefusedOrGives("SELECT max(n) FROM t", "decimal_mark", "1200");
  }

  @Test
  void decimalCommasCountAfterAnotherCommaInTheSample() throws IOException {
    write("a.csv", "discount,n\n\"none, late\",1.200\n" + POINTS + "\"4,55\",1.200\n".repeat(50));
    assertRefusedOrGives("SELECT max(n) FROM t", "decimal_mark", "1200");
  }
}
