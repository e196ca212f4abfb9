package dev.daybreak.storage.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables that version 0.1.0 pinned, whose jobs go on after an upgrade. */
class FirstVersionTest {
  @Test
  void aDumpedNullIsTextAsItWasThen(@TempDir Path folder) throws IOException {
    String filler = ("x".repeat(999) + "\t7\n").repeat(5000);
    Reading reading =
        Reading.of(Files.writeString(folder.resolve("t.tsv"), "s\tn\n" + filler + "\\N\t8\n"));
    assertThatThrownBy(reading::csv).hasMessageContaining("null_text");
    assertThat(reading.asOfFirstVersion().csv()).contains("\\N");
  }
}
