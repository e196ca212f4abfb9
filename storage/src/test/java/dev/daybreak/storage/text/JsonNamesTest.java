package dev.daybreak.storage.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonNamesTest {
  @Test
  void noNameIsKeptFromOneFileToTheNext(@TempDir Path folder) throws IOException {
    Path one = Files.writeString(folder.resolve("one.jsonl"), "{\"kept\": 1}\n");
    Path other = Files.copy(one, folder.resolve("other.jsonl"));
    assertThat(nameIn(one)).isEqualTo("kept").isNotSameAs(nameIn(other));
  }

  private static String nameIn(Path file) {
    return Reading.of(file).table().schema().columns().getFirst().name();
  }
}
