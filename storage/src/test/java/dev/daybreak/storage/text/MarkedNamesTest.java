package dev.daybreak.storage.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job that 0.2.0 pinned may have a byte-order mark, written here as ^, in a column's name. */
class MarkedNamesTest {
  @TempDir Path folder;

  private void write(String name, String lines) throws IOException {
    Files.writeString(folder.resolve(name), lines.replace('^', '\uFEFF').replace('/', '\n'));
  }

  private String read(String first, String second) {
    return Reading.of(folder)
        .pinnedWith(
            new Field(first.replace('^', '\uFEFF'), Type.BIGINT),
            new Field(second.replace('^', '\uFEFF'), Type.BIGINT))
        .csv();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a.csv|^^id,x/1,2|^id",
        "a.csv|x,^ID/2,1|^ID",
        "a.csv|\"^id\",\"x\"/1,2|^id",
        "a.csv|^^\"id\",x/1,2|^\"id\"",
        "a.csv|x,^ id/2,1|^ id",
        "a.csv|\"^\",x/1,2|^",
        "a.csv|^^id/1|^id",
        "a.jsonl|{\"^id\":1,\"x\":2}|^id",
        "a.jsonl|{\"^ id\":1,\"x\":2}|^ id"
      })
  void itsColumnIsStillFound(String file, String lines, String pinned) throws IOException {
    write(file, lines);
    assertThat(read(pinned, "x")).contains("\n1,");
  }

  @Test
  void bothSpellingsAreOneColumn() throws IOException {
    write("a.csv", "id/1");
    write("b.csv", "^^id/2");
    assertThat(read("id", "^id")).endsWith("\n1,1\n2,2\n");
    assertThat(read("^id", "id")).endsWith("\n1,1\n2,2\n");
  }
}
