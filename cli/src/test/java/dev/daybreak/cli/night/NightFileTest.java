package dev.daybreak.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NightFileTest {
  @TempDir Path folder;

  @Test
  void tablesAreFoldersOrDeclarations() throws IOException {
    NightFile night =
        read(
            """
            {"tables": {"a": "a", "b": {"path": "b/*.txt", "format": "csv",
                                        "columns": {"z": "INT", "y": "DATE"},
                                        "partition_columns": {"day": "DATE"}}},
             "jobs": [{"name": "j", "team": "t", "sql": "j.sql", "submit_at_s": 1.5, "deadline_s": 9}],
             "faults": [{"kill": 1}]}""");

    Map<String, TableDefinition> tables = night.tablesBelow("s3://lake/in/");
    assertThat(tables.get("a")).isEqualTo(TableDefinition.of("s3://lake/in/a"));
    assertThat(tables.get("b").format()).isEqualTo(TableFormat.CSV);
    assertThat(tables.get("b").columns().keySet()).containsExactly("z", "y");
    assertThat(tables.get("b").partitionColumns()).containsEntry("day", "DATE");
    assertThat(night.jobs()).containsExactly(new NightFile.Job("j", "t", "j.sql", 1.5, 9.0));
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

  private NightFile read(String json) throws IOException {
    return NightFile.read(Files.writeString(folder.resolve("night.json"), json));
  }
}
