package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CsvSummariesTest extends StagedQueries {
  @Test
  void theLeaderHoldsOneRecordOfSumsForAFileHoweverItWasCut() {
    Path file = dir.resolve("notes.csv");
    duck.execute("CREATE VIEW notes AS SELECT id, v, tag, repeat('x', 250) AS note FROM facts");
    duck.execute("COPY notes TO " + DuckDb.quote(file));
    TABLES.put("notes", TableSpec.of(file.toString()));
    Run run = runRecorded("SELECT tag, count(*) AS n FROM notes GROUP BY tag", SMALL, 8, false);
    TABLES.remove("notes");

    var pieces = run.summaries().get(0).csvPieces();
    KnownIssue.shows(
        "csv-sums-grow-with-tasks",
        "records of sums",
        () -> assertThat(pieces).as("records of sums").hasSizeLessThanOrEqualTo(1));
  }
}
