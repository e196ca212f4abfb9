package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextOptions.DateOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A date or a time within a nested JSON value keeps the spelling that its file has. */
class NestedJsonTimesTest extends TextTableTests {
  private static final String SEEN = "2026-01-14T23:00:00Z";

  private Path give(String... times) throws IOException {
    return write(
        "a.json",
        Stream.of(times)
            .map("{\"id\": 1, \"p\": {\"seen\": \"%1$s\", \"stops\": [\"%1$s\"]}}\n"::formatted)
            .collect(Collectors.joining()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-01-14T23:00:00.120Z",
        "2026-01-14T23:00:00",
        "2026-01-14 23:00:00Z",
        "2026-01-14 23:00",
        "2026-01-14 23:00:00.123456780",
        "23:00:00Z",
        "2026-01-14|2026-01-15 23:00:00",
        "2026-01-14T23:00:00Z|2026-01-15 23:00:00"
      })
  void whatDuckDbKeepsAsTextIsText(String times) throws IOException {
    assertAsInDuckDb(
        give(times.split("\\|")),
        "SELECT p.seen, p.seen::VARCHAR, left(p.seen, 11), p.stops[1] FROM t ORDER BY 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {SEEN, "2026-01-14 23:00:00.120", "08:00:00.50", "2026-01-14", "08:00:00"})
  void aTimeIsCastToTheTextOfItsFile(String time) throws IOException {
    give(time);
    String sql =
        """
        SELECT p.seen::VARCHAR, p.stops[1]::VARCHAR, list_transform(p.stops, x -> x::VARCHAR)[1]
        FROM t""";
    assertThat(run(sql)).isEqualTo(String.join(",", time, time, time));
    options = new TextOptions(null, null, null, null, List.of(), DateOrder.DMY, null, null);
    assertThat(run(sql)).isEqualTo(String.join(",", time, time, time));
  }
}
