package dev.daybreak.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TextOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NightFileTest {
  @TempDir Path folder;

  @Test
  void tablesAreFoldersOrDeclarations() throws IOException {
    NightFile night =
        read(
            """
            {"tables": {"a": "a", "b": {"path": "b/*.txt", "format": "csv",
                                        "columns": {"z": "INT", "y": "DATE"},
                                        "options": {"header": false, "null_text": "NA"},
                                        "partition_columns": {"day": "DATE"}}},
             "jobs": [{"name": "j", "team": "t", "sql": "j.sql", "submit_at_s": 1.5, "deadline_s": 9}],
             "faults": [{"kill": 1}]}""");

    Map<String, TableDefinition> tables = night.tablesBelow("s3://lake/in/");
    assertThat(tables.get("a")).isEqualTo(TableDefinition.of("s3://lake/in/a"));
    assertThat(tables.get("b").format()).isEqualTo(TableFormat.CSV);
    assertThat(tables.get("b").columns().keySet()).containsExactly("z", "y");
    assertThat(tables.get("b").options())
        .isEqualTo(new TextOptions(false, null, null, null, List.of("NA"), null, null, null));
    assertThat(tables.get("b").partitionColumns()).containsEntry("day", "DATE");
    assertThat(night.jobs())
        .containsExactly(new NightFile.Job("j", "t", "j.sql", 1.5, 9.0, List.of()));
  }

  @Test
  void twoJobsCannotShareAName() {
    assertThatThrownBy(
            () ->
                read(
                    "{\"jobs\": [{\"name\": \"j\", \"sql\": \"a\"}, {\"name\": \"j\", \"sql\": \"b\"}]}"))
        .hasMessageContaining("Two jobs are named j");
  }

  @Test
  void aNameCannotLeaveTheOutputFolder() {
    assertThatThrownBy(() -> read("{\"jobs\": [{\"name\": \"../j\", \"sql\": \"a\"}]}"))
        .isInstanceOf(JobException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "after": ["a"]   | a after c after b after a
          "after": ["b"]   | each other: b after b.
          "after": ["A"]   | comes after A, but no job has that name
          "after": "a"     | .jobs[1].after: this must be a list
          "after": [null]  | .jobs[1].after
          "afetr": []      | .jobs[1].afetr: there is no such key
          "faults": []     | .jobs[1].faults: there is no such key
          """)
  void aJobThatCouldNotRunAsWrittenIsRefused(String key, String words) {
    String night =
        """
        {"jobs": [{"name": "a", "sql": "q", "after": ["c"]}, {"name": "b", "sql": "q", %s},
                  {"name": "c", "sql": "q", "after": ["b"]}]}""";
    assertThatThrownBy(() -> read(night.replace("%s", key))).hasMessageContaining(words);
  }

  @Test
  void anUnknownKeyAtTheTopIsRefused() {
    assertThatThrownBy(
            () -> read("{\"jobs\": [{\"name\": \"j\", \"sql\": \"a\"}], \"tabels\": {}}"))
        .hasMessageContaining("tabels");
  }

  private NightFile read(String json) throws IOException {
    return NightFile.read(Files.writeString(folder.resolve("night.json"), json));
  }
}
