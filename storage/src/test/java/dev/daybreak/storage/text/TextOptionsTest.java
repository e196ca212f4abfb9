package dev.daybreak.storage.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextOptions.DateOrder;
import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Text that other programs write: read by what the table declares, or where it has one reading. */
class TextOptionsTest {
  private static final Field NAME = new Field("name", Type.VARCHAR);
  private static final Field CITY = new Field("city", Type.VARCHAR);

  @TempDir Path folder;

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private static TextOptions header(boolean header) {
    return new TextOptions(header, null, null, null, List.of(), null, null, null);
  }

  @Test
  void partsWhoseFirstLinesDisagreeAreReadOnlyAsDeclared() throws IOException {
    file("0.csv", "ann,oslo\nbob,lyon\n");
    file("1.csv", "\uFEFFcy,rome\n");
    assertThatThrownBy(() -> Reading.of(folder))
        .hasMessageContainingAll("0.csv", "ann,oslo", "1.csv", "cy,rome", "header=false");
    String rows = "ann,oslo\nbob,lyon\ncy,rome\n";
    assertThat(Reading.of(folder, header(false)).csv()).isEqualTo("column0,column1\n" + rows);
    assertThat(Reading.of(folder, header(false), NAME, CITY).csv()).isEqualTo("name,city\n" + rows);
    assertThat(Reading.of(folder, header(true)).columns()).hasSize(4);
    assertThatThrownBy(() -> Reading.of(folder, header(false), NAME))
        .hasMessageContainingAll("2 fields", "by position");
  }

  @Test
  void aHeaderInTheFirstPartOnlyIsRefusedHoweverTheTableIsDeclared() throws IOException {
    file("0.csv", "name,city\nbob,lyon\n");
    file("1.csv", "cy,rome\ndi,bern\n");
    assertThatThrownBy(() -> Reading.of(folder).csv()).hasMessageContaining("1.csv");
    assertThatThrownBy(() -> Reading.of(folder, NAME, CITY).csv())
        .hasMessageContainingAll("1.csv, line 1", "header=false");
    assertThatThrownBy(() -> Reading.of(folder, header(false), NAME, CITY).csv())
        .hasMessageContainingAll("0.csv, line 1", "names the columns");
  }

  @Test
  void headersMayGainColumnsOrChangeTheirOrder() throws IOException {
    file("0.csv", "name,city\nann,oslo\n");
    file("1.csv", "CITY,name\nlyon,bob\n");
    file("2.csv", "name,city,note\ncy,rome,late\n");
    assertThat(Reading.of(folder).csv())
        .isEqualTo("name,city,note\nann,oslo,\nbob,lyon,\ncy,rome,late\n");
  }

  @Test
  void aBlankFirstLineOfOneColumnIsANull() throws IOException {
    assertThat(Reading.of(file("t.csv", "\n7\n"), header(false)).csv()).isEqualTo("column0\n\n7\n");
  }

  @Test
  void aDeclaredHeaderMayLookLikeData() throws IOException {
    String text = "2019,2020\n1,2\n";
    assertThat(Reading.of(file("t.csv", text), header(true)).csv()).isEqualTo(text);
  }

  @Test
  void sparksEscapesInOnePartHoldForAll() throws IOException {
    file("0.csv", "id,s\n1,\"a\\\\b, c\"\n2,\"\"\n3,d\\e\n");
    file("1.csv", "id,s\n4,\"5\\\"\"\n5,\"say \\\"hi\\\"\"\n");
    assertThat(Reading.of(folder).csv())
        .isEqualTo("id,s\n1,\"a\\b, c\"\n2,\"\"\n3,d\\e\n4,\"5\"\"\"\n5,\"say \"\"hi\"\"\"\n");
  }

  @Test
  void aBackslashBeforeAClosingQuoteIsTextUnlessEscapesAreKnown() throws IOException {
    assertThat(Reading.of(file("t.csv", "id,s\n1,\"C:\\\"\n")).csv()).isEqualTo("id,s\n1,C:\\\n");
  }

  @Test
  void otherDelimitersAndQuotes() throws IOException {
    var spaces = new TextOptions(null, " ", "'", null, List.of(), null, null, null);
    assertThat(Reading.of(file("a.csv", "id s t\n1 'a b''s' \n2  \"\n"), spaces).csv())
        .isEqualTo("id,s,t\n1,a b's,\n2,,\"\"\"\"\n");
    var bare = new TextOptions(null, "\\t", "", null, List.of(), null, null, null);
    assertThat(Reading.of(file("b.csv", "id\ts\n1\t\"Big\n2\t5\"\n"), bare).csv())
        .isEqualTo("id,s\n1,\"\"\"Big\"\n2,\"5\"\"\"\n");
    assertThat(Reading.of(file("c.tsv", "kg,net\tid\n1,5\t2\n")).columns())
        .containsExactly("kg,net VARCHAR", "id BIGINT");
  }

  @Test
  void nullTextIsNullInQuotesToo() throws IOException {
    var options = new TextOptions(null, null, null, null, List.of("NA", "-999"), null, null, null);
    Path csv = file("t.csv", "n,s\nNA,NA\n\"-999\",\"NA\"\n7,x\n");
    assertThat(Reading.of(csv, options).csv()).isEqualTo("n,s\n,\n,\n7,x\n");
    Reading json = Reading.of(file("t.jsonl", "{\"n\": \"NA\"}\n{\"n\": 7}\n"), options);
    assertThat(json.columns()).containsExactly("n BIGINT");
    assertThat(json.csv()).isEqualTo("n\n\n7\n");
  }

  @Test
  void aDumpedNullAfterTheSampleIsNeverTakenForText() throws IOException {
    String filler = ("x".repeat(999) + "\t7\n").repeat(5000);
    Reading reading = Reading.of(file("t.tsv", "s\tn\n" + filler + "\\N\t\\N\n"));
    assertThat(reading.select("n").csv()).endsWith("7\n\n");
    assertThatThrownBy(() -> reading.select("s").csv())
        .hasMessageContainingAll("line 5002", "null_text=\\N");
  }

  @Test
  void localNumbersAndDates() throws IOException {
    var german = new TextOptions(null, null, null, null, List.of(), DateOrder.DMY, ",", null);
    Path csv = file("a.csv", "n;d\n1.200;01.02.2026\n-2,5;3.4.2026 8:05\n");
    assertThat(Reading.of(csv, german).csv())
        .isEqualTo("n,d\n1200.0,2026-02-01 00:00:00\n-2.5,2026-04-03 08:05:00\n");
    Path point = file("b.csv", "n\n1.5\n");
    assertThatThrownBy(() -> Reading.of(point, german, new Field("n", Type.DOUBLE)).csv())
        .hasMessageContaining("\"1.5\" is not a DOUBLE");
    assertThat(Reading.of(file("c.jsonl", "{\"n\": 1.200}"), german).csv()).isEqualTo("n\n1.2\n");
    var english = new TextOptions(null, null, null, null, List.of(), null, ".", null);
    assertThat(Reading.of(file("d.csv", "id,n\n1,\"1,200\"\n2,7\n"), english).csv())
        .isEqualTo("id,n\n1,1200\n2,7\n");
  }

  @Test
  void eachColumnShowsTheOrderOfItsOwnDates() throws IOException {
    file("0.csv", "us,uk,either\n1/2/2026,1/2/2026,1/2/2026\n");
    file("1.csv", "us,uk,either\n3/14/2026,14/3/2026,3/4/2026\n");
    assertThat(Reading.of(folder).csv())
        .isEqualTo(
            "us,uk,either\n2026-01-02,2026-02-01,1/2/2026\n2026-03-14,2026-03-14,3/4/2026\n");
  }

  @Test
  void namesThatDifferInCaseSpoilOnlyTheirOwnColumn() throws IOException {
    file("0.csv", "id,Name,name\n1,a,b\n");
    file("1.jsonl", "{\"id\": 2, \"Name\": \"a\", \"name\": \"b\"}\n");
    assertThat(Reading.of(folder).select("id").csv()).isEqualTo("id\n1\n2\n");
  }
}
