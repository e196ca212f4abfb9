package dev.daybreak.reference;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.table.Splits;
import dev.daybreak.storage.table.Tables;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvSummariesTest extends StagedQueries {
  private static final long PETABYTE = 1L << 50;

  /** It weighs the records of a real file, and counts those of a petabyte of such rows. */
  @ParameterizedTest
  @ValueSource(ints = {4, 60, 900})
  void theLeaderHoldsLittleOfSumsHoweverLargeTheTableIs(int columns) {
    Path file = dir.resolve("amounts" + columns + ".csv");
    duck.execute(
        "COPY (SELECT %s FROM range(%d)) TO %s"
            .formatted(
                IntStream.range(0, columns)
                    .mapToObj("hash(range * 1000 + %1$d) %% 100000000 / 100 AS c%1$d"::formatted)
                    .collect(joining(", ")),
                2_000_000 / columns,
                DuckDb.quote(file)));
    duck.execute("CREATE OR REPLACE VIEW amounts AS FROM " + DuckDb.quote(file));
    TABLES.put("amounts", TableSpec.of(file.toString()));
    Run run = runRecorded("SELECT c0 > 5 AS k, count(*) FROM amounts GROUP BY k", SMALL, 8, false);
    PinnedTable real = new Tables(ObjectStores.fromEnvironment()).pin(TABLES.remove("amounts"));
    double recordBytes =
        run.summaries().get(0).csvPieces().stream()
            .mapToInt(piece -> piece.packed().length + piece.url().length())
            .average()
            .orElseThrow();

    for (int count : List.of(1, 100, 10_000)) {
      var files =
          IntStream.range(0, count)
              .mapToObj(i -> new PinnedFile("/" + i + ".csv", PETABYTE / count, "1"))
              .toList();
      long rows = PETABYTE / real.sumOfSizes() * real.rows();
      var cuts =
          Splits.cut(
              new PinnedTable(real.schema(), files, rows, Map.of()),
              new Node.Scan(0, "amounts", List.of(), List.of(), List.of()),
              rows / 500_000);
      long records =
          cuts.stream()
              .flatMap(cut -> cut.pieces().stream())
              .filter(piece -> piece.length() < piece.file().size())
              .count();
      assertThat(records * recordBytes).as("bytes of sums").isLessThan(32 << 20);
      assertThat(cuts).hasSizeGreaterThan(200);
    }
  }
}
