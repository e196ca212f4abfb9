package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.SqlCompiler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A query that needs a file's own text is refused, and runs with the declaration that is named. */
class PastedDeclarationsTest extends TextTableTests {
  private static final String ADVICE = "declare the table with ";

  private void pasteWhatIsNamedBy(String sql) {
    JobException refusal = catchThrowableOfType(JobException.class, () -> run(sql));
    assertThat(refusal).hasMessageContaining(ADVICE);
    String message = refusal.getMessage();
    String advice =
        message.substring(message.indexOf(ADVICE) + ADVICE.length(), message.lastIndexOf('}') + 1);
    JsonNode declared = JsonMapper.shared().readTree("{" + advice + "}");
    columns = fields(declared.path("columns"));
    partitionColumns = fields(declared.path("partition_columns"));
  }

  private static List<Field> fields(JsonNode types) {
    return types
        .propertyStream()
        .map(each -> new Field(each.getKey(), SqlCompiler.type(each.getValue().asString())))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, p ->> 'b', tags[1] FROM t ORDER BY 1",
        "SELECT id, p.a FROM t WHERE (tags ->> 0) <> 'z' ORDER BY 1",
        "SELECT arg_max(p, id) ->> 'b' FROM t",
        "SELECT count(DISTINCT p) FROM t WHERE (p ->> 'b') = 'x'",
        "SELECT n ->> 0 FROM (SELECT n FROM t UNION SELECT n FROM t EXCEPT SELECT n FROM t WHERE id = 2)",
        "SELECT id, x FROM t, LATERAL (FROM (VALUES ('9'), ('10')) v(x) WHERE x = (n ->> 0)) ORDER BY 1"
      })
  void nestedValuesAreThenJsonAsInDuckDb(String sql) throws IOException {
    Path file =
        write(
            "a.jsonl",
            """
            {"id": 1, "tags": ["ab", "c"], "n": [10, 2], "p": {"a": 1, "b": "x"}}
            {"id": 2, "tags": ["z"], "n": [9], "p": {"a": 2, "b": "y"}}
            """);
    pasteWhatIsNamedBy(sql);
    assertAsInDuckDb(file, sql);
  }

  @Test
  void theirNumbersKeepTheirSpelling() throws IOException {
    write("a.json", "{\"p\": {\"n\": 1}}\n{\"p\": {\"n\": 2.50}}\n");
    String sql = "SELECT p ->> 'n', p LIKE '%2.50%' FROM t";
    pasteWhatIsNamedBy(sql);
    assertThat(run(sql)).isEqualTo("1,false 2.5,true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-01-14T23:00:00Z",
        "2026-01-14T23:00:00.120-05:00",
        "2026-01-14 23:00:00.120",
        "2026-01-14 23:00:00.123456780",
        "08:00:00.50"
      })
  void soDoTheirTimes(String time) throws IOException {
    write("a.json", "{\"p\": {\"seen\": \"%1$s\", \"stops\": [\"%1$s\"]}}\n".formatted(time));
    String sql = "SELECT p.seen::VARCHAR, list_transform(p.stops, x -> x::VARCHAR)[1] FROM t";
    pasteWhatIsNamedBy(sql);
    assertThat(run(sql)).isEqualTo(time + "," + time);
  }

  @Test
  void zeroPaddedFoldersAreThenNumbers() throws IOException {
    for (String month : List.of("01", "09", "10")) {
      write("month=" + month + "/a.csv", "n\n1\n");
    }
    String sql = "SELECT month FROM t WHERE month >= 9";
    pasteWhatIsNamedBy(sql);
    assertThat(run(sql)).isEqualTo("9 10");
  }
}
