package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** CSV files whose signs of another reading are missed. Each should be refused, or read rightly. */
class UnseenSignsTest {
  /** More than a sample. */
  private static final String POINTS = ",1.200\n".repeat(800_000);

  @TempDir Path table;
  @TempDir Path scratch;

  private void write(String name, String text) throws IOException {
    Files.createDirectories(table.resolve(name).getParent());
    Files.writeString(table.resolve(name), text);
  }

  private void assertRefusedOrGives(String sql, String cause, String row) throws IOException {
    Path output = scratch.resolve("out.csv");
    try {
      Reference.run(
          sql,
          Map.of("t", TableSpec.of(table.toString())),
          output.toString(),
          ObjectStores.fromEnvironment(),
          Reference.Options.defaults().withPool(1, 1, 64 << 20));
    } catch (JobException e) {
      assertThat(e).hasMessageContaining(cause);
      return;
    }
    assertThat(Files.readAllLines(output).getLast()).isEqualTo(row);
  }

  private void assertGroupsThousands(String sql) {
    KnownIssue.shows(
        "late-decimal-commas-missed",
        "but was: \"1\\.2\"",
        () -> assertRefusedOrGives(sql, "decimal_mark", "1200"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Report,Sales\nid,amt\n", "Report:,Sales\nhub,amt\n"})
  void aTitleAsWideAsTheTableIsNoHeader(String top) throws IOException {
    write("a.csv", top + "1,5\n2,7\n");
    KnownIssue.shows(
        "plain-title-is-counted",
        "but was: \"3\"",
        () -> assertRefusedOrGives("SELECT count(*) FROM t", "title", "2"));
  }

  @Test
  void aSecondLineOfHeadersIsNoRow() throws IOException {
    write("a.csv", "hub,kg,eur\n,sum,max\nLima,10,2.5\nOslo,29,3.0\n");
    KnownIssue.shows(
        "plain-title-is-counted",
        "but was: \"3\"",
        () -> assertRefusedOrGives("SELECT count(kg) FROM t", "header", "2"));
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
    KnownIssue.shows(
        "single-row-groups-summed",
        "but was: \"5295\"",
        () -> assertRefusedOrGives("SELECT sum(eur) FROM t", "total", "1765"));
  }

  @Test
  void decimalCommasCountInAPartitionThatIsSkipped() throws IOException {
    write("k=1/a.csv", "discount,n\n" + POINTS);
    write("k=2/a.csv", "discount,n\n" + POINTS + "\"4,55\",1.200\n");
    assertGroupsThousands("SELECT max(n) FROM t WHERE k = 1");
  }

  @Test
  void decimalCommasCountAfterAnotherCommaInTheSample() throws IOException {
    write("a.csv", "discount,n\n\"none, late\",1.200\n" + POINTS + "\"4,55\",1.200\n".repeat(50));
    assertRefusedOrGives("SELECT max(n) FROM t", "decimal_mark", "1200");
  }
}
