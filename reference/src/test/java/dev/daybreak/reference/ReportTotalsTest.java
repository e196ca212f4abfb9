package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report's total is refused by its sum, whatever its label is and whatever follows it. */
class ReportTotalsTest {
  private static final String ABOVE = "total of the rows above";

  @TempDir Path folder;

  /** The lines have spaces between them. */
  private int count(String lines) throws IOException {
    Path table = Files.writeString(folder.resolve("a.csv"), lines.replace(' ', '\n'));
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    Reference.run(
        "SELECT count(kg) FROM t",
        Map.of("t", new TableSpec(table.toString(), null, List.of(), List.of(), TextOptions.NONE)),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(3, 1, 192 << 20).withSizing(new Sizing(4096)));
    return Integer.parseInt(Files.readAllLines(output).getLast());
  }

  private void assertRefused(String lines, String cause) {
    assertThatThrownBy(() -> count(lines))
        .isInstanceOf(JobException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hub,kg Oslo,100 Lyon,65 Total,165 Average,82.5",
        "hub,kg Oslo,165 Total,165 Average,165",
        "hub,kg Oslo,2 Lyon,4 Total,6 Count,2 Max,4",
        "hub,kg Oslo,100 Lyon,65 Subtotal,165 Tax,33 Due,198",
        "hub,kg Oslo,100 Lyon,40 Rome,25 Overall,165",
        "hub,kg Oslo,300.2512 Lyon,-200.1234 Rome,25.3156 Overall,125.44",
        "hub,kg Oslo,1204 Lyon,-377 Rome,2518 Overall,3346",
        "hub,kg Oslo,1204 Lyon,377 Total,1582",
        "hub,kg Oslo,617.27 Lyon,308.64 Rome,308.64 Overall,1234.54",
        "hub,kg Oslo,617 Lyon,308 Rome,308 Overall,1234",
        "hub,kg a,1834271.19 b,2771908.82 c,905113.36 d,4410257.03 e,618394.77 ,10539945.17",
        "hub,kg a,1834271.19 b,2771908.82 c,905113.36 d,4410257.03 e,618394.77 Europe,10539945.17",
        "hub,kg Oslo,100 Lyon,65 Total,165 a,0 b,0 c,0 d,0 e,0 f,0 g,0 h,0 i,0 j,0 k,0 l,0"
      })
  void aTotalIsRefused(String lines) {
    assertRefused(lines, ABOVE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",400001",
        "Overall,400001",
        "Total,400001 Average,1 Count,400001",
        "Total,400001 Printed,2026",
        "\"Oslo,Lyon\",400001"
      })
  void alsoBeyondTheSample(String end) {
    assertRefused("hub,kg " + "Kristiansand,1 ".repeat(400_001) + end, ABOVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {123, 400_001})
  void alsoAtTheTop(int rows) {
    for (String label : List.of("", "World")) {
      String top = "hub,kg %s,%d ".formatted(label, 1_234_567L * rows + 10_539_943);
      assertRefused(
          top
              + "Kristiansand,1234567 ".repeat(rows)
              + "a,1834271 b,2771908 c,905113 d,4410257 e,618394 Average,1",
          "total of the rows below");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void soIsTheBalanceOfALargeLedger(int sign) {
    assertRefused(ledger(sign * 180_327_878L), ABOVE);
  }

  @Test
  void alsoIfItIsNoLargerThanAnEntry() {
    assertRefused(ledger(1_237).replace("Balance", "Total"), ABOVE);
  }

  /** Three splits, of which only the second has negative amounts. They come to 1,237.45613947. */
  private static String cutLedger() {
    String half = ("x".repeat(98) + ",9000.0 ").repeat(120_000);
    return half + "out,-2159998762 out,-0.54386053 " + half;
  }

  @ParameterizedTest
  @ValueSource(strings = {"Balance,1237.45613947", ",1237.45613947 Printed,2026"})
  void alsoIfSeveralTasksReadIt(String end) {
    assertRefused("item,kg " + cutLedger() + end, "the line at byte 25440040: it is the " + ABOVE);
  }

  @Test
  void alsoAtTheTopOfSuchAFile() {
    assertRefused(
        "item,kg Balance,1237.45613947 " + cutLedger(),
        "byte 8: it is the total of the rows below");
  }

  @Test
  void aLastEntryThatRoundingDoesNotExplainIsData() throws IOException {
    assertThat(count("item,kg " + cutLedger() + "Balance,1250.45613947")).isEqualTo(240_003);
  }

  /** Too long for its types' sample. Its first 100 entries are negative, and the rest random. */
  private static String ledger(long balance) {
    int rows = 600_000;
    var random = new Random(1);
    var lines = new StringBuilder("item,kg");
    long left = balance;
    for (int row = 0; row < rows; row++) {
      int noise = row < 100 ? -700 : row == rows - 1 ? 0 : random.nextInt(-900, 900);
      long amount = left / (rows - row) + noise;
      left -= amount;
      lines.append(" item").append(row).append(',').append(amount);
    }
    return lines + " Balance," + balance;
  }

  @Test
  void soAreSubtotalsWithNoGrandTotal() {
    assertRefused(
        "land,hub,kg N,Oslo,4 N,Oulu,7 N,Total,11 S,Rome,20 S,Bari,3 S,Total,23",
        "labelled as totals");
  }

  @Test
  void soIsTheMeanThatIsLeftOnceItIsRemoved() {
    assertRefused("hub,kg Oslo,100 Lyon,65 Average,82.5", "mean of the rows above");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hub,kg Oslo,100 Lyon,65 ,165",
        "hub,kg Oslo,10 Lyon,20 ,30",
        "hub,kg Oslo,1 Lyon,2 Rome,3 ,6",
        "kg,hub 100,Oslo 65,Lyon 165,",
        "id,kg 1,100 2,-65 ,35",
        "day,hub,kg,mean 2026-01-01,Oslo,100,2.5 2026-01-02,Lyon,65,3.5 ,,165,3.0",
        "region,hub,kg N,Oslo,4 N,Oulu,6 N,,10 S,Rome,20 S,,20 ,,30",
        "hub,kg Oslo,100 Lyon,65 ,165 Average,82.5",
        "kg,a,b,c,d 300,-1,-1,-1,-1 -200,2,2,2,2 25,500,5,5,5 125,501,3,3,3",
        "kg,a,b,c,d 300,-1,-1,-1,-1 -200,2,2,2,2 25,5,5,5,5 125,3,3,3,3",
        "kg,a,b,c,d 300.25,-1,-1,-1,-1 -200.12,2,2,2,2 25.31,5,5,5,5 125.45,3,3,3,3",
        "kg 100 40 25 165",
        "hub,kg Oslo,1 Lyon,1 ,2",
        "hub,kg Oslo,100 Lyon,65 ,167",
        "hub,kg Oslo,10 Lyon,20 ,30 Rome,7",
        "hub,note,kg Oslo,a,100 Lyon,b,65 Rome,,165",
        "hub,kg Oslo,1111 Lyon,2222 Rome,3333",
        "hub,kg Oslo,100 Lyon,200 Rome,300 Bern,600",
        "account,kg a,700 b,-700 tax,125 fee,125 cash,-250",
        "kg 1 2 4 8 16 32 64 128 256 512 1024",
        "grade,year,kg Good,2026,30 Poor,2026,20 Average,2026,50"
      })
  void sumsThatChanceExplainsAreData(String lines) throws IOException {
    assertThat(count(lines)).isEqualTo(lines.split(" ").length - 1);
  }

  @Test
  void randomGroupsWithANullKeyAreData() throws IOException {
    var random = new Random(1);
    for (int file = 0; file < 100; file++) {
      int rows = random.nextInt(5, 30);
      var lines = new StringBuilder("hub,n,kg");
      for (int row = 1; row <= rows; row++) {
        String hub = row < rows ? "hub" + row : "";
        lines.append(" %s,%d,%d".formatted(hub, random.nextInt(20), random.nextInt(5000)));
      }
      assertThat(count(lines.toString())).isEqualTo(rows);
    }
  }

  @Test
  void aNameThatBeginsWithTotalIsNoLabel() throws IOException {
    assertThat(count("name,kg id,0 note,1 city,0 total_amount,1")).isEqualTo(4);
    assertRefused("name,kg id,3 note,1 city,5 TOTAL_2026,9", ABOVE);
  }
}
