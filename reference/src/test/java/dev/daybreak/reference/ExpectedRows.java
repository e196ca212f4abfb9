package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lines that have what follows SELECT, an arrow, and then the rows as CSV between semicolons, or
 * the words of a refusal.
 */
final class ExpectedRows {
  private static final String REFUSED = "refused: ";

  private ExpectedRows() {}

  static Stream<String> lines(String file) throws IOException {
    return Warehouse.resource("dev/daybreak/reference/" + file)
        .lines()
        .filter(line -> !line.isEmpty() && !line.startsWith("#"));
  }

  static void check(Warehouse warehouse, String with, String line) throws IOException {
    List<String> parts = Splitter.on(" => ").splitToList(line);
    String sql = with + "SELECT " + parts.getFirst();
    String expected = parts.getLast();
    if (expected.startsWith(REFUSED)) {
      // Later lines repeat the query, whose words must not count.
      assertThatThrownBy(() -> warehouse.csv(sql), "%s", line)
          .isInstanceOfSatisfying(
              JobException.class,
              e ->
                  assertThat(e.getMessage().lines().findFirst().orElseThrow())
                      .as("%s", line)
                      .contains(expected.substring(REFUSED.length())));
      return;
    }
    String rows =
        warehouse.csv(sql).stream()
            .skip(1)
            .map(row -> row.isEmpty() ? "NULL" : row)
            .collect(Collectors.joining(";"));
    assertThat(rows.isEmpty() ? "no rows" : rows).as("%s", line).isEqualTo(expected);
  }
}
