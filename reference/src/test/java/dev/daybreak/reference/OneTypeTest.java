package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.table.Tables;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column of a text file has one type: at any depth, and whatever a query does with it. */
class OneTypeTest extends TextTableTests {
  private void give(String... values) throws IOException {
    write(
        "a.json",
        Stream.of(values)
            .map(
                "{\"v\": %1$s, \"p\": {\"v\": %1$s, \"l\": [%1$s], \"n\": 1, \"day\": \"2026-01-14\"}}\n"
                    ::formatted)
            .collect(Collectors.joining()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "2026-01-14T23:00:00Z" | TIMESTAMPTZ
      "2026-01-14T23:00:00.120-05:00" | TIMESTAMPTZ
      "2026-01-14T23:00:00.123456789Z" | TIMESTAMPTZ
      "2026-01-14T23:00:00" | TIMESTAMP
      "2026-01-14";"2026-01-15 23:00:00" | TIMESTAMP
      "2026/01/14" | DATE
      "1/14/2026" | DATE
      "23:00:00Z" | TIME
      "2026-01-14";"" | VARCHAR
      1e16 | DOUBLE
      1.10;1.1;1.9 | DOUBLE
      """)
  void aValueHasTheSameTypeAtAnyDepth(String values, String type) throws IOException {
    give(values.split(";"));
    String same = "SELECT bool_and(v = p.v AND v = p.l[1]), max(v) = max(p.v) FROM t";
    assertThat(run(same)).isEqualTo("true,true");
    var columns =
        new Tables(ObjectStores.fromEnvironment())
            .pin(TableSpec.of(table.toString()))
            .schema()
            .columns();
    assertThat(
            List.of(
                columns.getFirst().type(),
                columns.getLast().type().child(0),
                columns.getLast().type().child(1).element()))
        .allSatisfy(each -> assertThat(each).hasToString(type));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT p.v::VARCHAR FROM t",
        "SELECT 'at ' || p.v FROM t",
        "SELECT concat(p.l[1], '') FROM t",
        "SELECT p ->> 'n' FROM t",
        "SELECT p::VARCHAR FROM t",
        "SELECT p.l::VARCHAR[] FROM t",
        "SELECT list_transform(p.l, x -> x::VARCHAR) FROM t",
        "SELECT max(p.v)::VARCHAR FROM t",
        "SELECT list(p.v)[1]::VARCHAR FROM t",
        "SELECT x::VARCHAR FROM (SELECT unnest(p.l) x FROM t)",
        "SELECT lag(p.v) OVER (ORDER BY v)::VARCHAR FROM t",
        "WITH w AS (SELECT coalesce(p.v, now()) x FROM t) SELECT 1 FROM w a JOIN w b ON a.x::VARCHAR = 'z' || b.x",
        "SELECT p.v FROM t UNION ALL SELECT 'text' || p.n FROM t",
        "SELECT p.v::DATE FROM t",
        "SELECT p.v::TIMESTAMP FROM t"
      })
  void whatInferenceDropsIsAskedOfADeclaration(String sql) throws IOException {
    give("\"2026-01-14T23:00:00-05:00\"");
    assertThatThrownBy(() -> run(sql))
        .hasMessageContaining(
            "declare the table with \"columns\": {\"v\": \"TIMESTAMPTZ\", \"p\": ");
  }

  @Test
  void otherUsesNeedNone() throws IOException {
    give("\"2026-01-14T23:00:00Z\"");
    assertThat(
            run(
                "SELECT p.v::DATE::VARCHAR, strftime(p.v, '%H'), p.day || '!', p.n || '!', v::VARCHAR FROM t"))
        .isEqualTo("2026-01-14,23,2026-01-14!,1!,2026-01-14 23:00:00+00");
  }

  @Test
  void droppedNanosecondsAreNotPrinted() throws IOException {
    write("a.csv", "id,v\n1,2026-01-14 23:00:00.123456789\n");
    assertThat(run("SELECT v FROM t")).isEqualTo("2026-01-14 23:00:00.123456");
    assertThatThrownBy(() -> run("SELECT v::VARCHAR FROM t"))
        .hasMessageContaining("\"v\": \"TIMESTAMP_NS\"");
  }

  @Test
  void aRefusalNamesTheSignOfACurrency() throws IOException {
    write("a.csv", "id,v\n1,$1250.75\n2,$3.00\n");
    assertThatThrownBy(() -> run("SELECT max(v) FROM t"))
        .hasMessageContaining("the sign $")
        .hasMessageNotContaining("decimal_mark");
  }
}
