package dev.daybreak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of {@code docs/files.md}: blocks that name a file, then a result or error. */
class DocsTest {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```(\\w+) ?(\\S*)\n(.*?)^```$");

  @Test
  void theExamplesGiveWhatThePageShows(@TempDir Path scratch) throws IOException {
    int examples = 0;
    for (Matcher block = BLOCK.matcher(Files.readString(Path.of("../docs/files.md")));
        block.find(); ) {
      Path table = scratch.resolve("table" + examples);
      if (!block.group(2).isEmpty()) {
        Path file = table.resolve(block.group(2));
        Files.createDirectories(file.getParent());
        Files.writeString(file, block.group(3));
      } else if (block.group(1).equals("result") || block.group(1).equals("error")) {
        assertThat(outcomeOf(table)).isEqualTo(block.group(3));
        examples++;
      }
    }
    assertThat(examples).isGreaterThanOrEqualTo(4);
  }

  private static String outcomeOf(Path table) {
    try {
      Reading reading = Reading.of(table);
      return reading.table().schema().columns().stream()
              .map(column -> column.type().toString())
              .collect(Collectors.joining(", ", "", "\n"))
          + reading.csv();
    } catch (JobException e) {
      return e.getMessage().replace(table + "/", "") + "\n";
    }
  }
}
