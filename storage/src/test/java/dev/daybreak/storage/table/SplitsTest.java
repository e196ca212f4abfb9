package dev.daybreak.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.iceberg.read.LiveFiles;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitsTest {
  private static final Node.Scan SCAN = new Node.Scan(0, "t", List.of(), List.of(), List.of());

  private static PinnedTable tableOf(int large, int small) {
    List<LiveFiles.Entry> files =
        IntStream.range(0, large + small)
            .mapToObj(
                i -> {
                  long rows = i < large ? 500_000 : 15_000;
                  var file = new PinnedFile("/t/%04d.parquet".formatted(i), 20 * rows, "1");
                  return new LiveFiles.Entry(file, rows, Map.of(), Map.of());
                })
            .toList();
    var schema = TableSchema.byIds(List.of(), "/t", Map.of(), new FieldIds(Map.of(), Map.of()));
    return SnapshotSurvey.pin(new LiveFiles(schema, List.of(), files, null));
  }

  @ParameterizedTest
  @CsvSource({"16, 32, 8, 6", "16, 0, 8, 2", "0, 63, 1, 63", "2, 126, 3, 63", "0, 0, 0, 0"})
  void smallFilesAreDealtOutWhileTheyAreFew(int large, int small, int splits, int mostFiles) {
    PinnedTable table = tableOf(large, small);
    List<Splits.Cut> cuts = Splits.cutEvenly(table, SCAN, 1_071_000);

    assertThat(cuts).hasSize(splits);
    assertThat(cuts.stream().mapToLong(Splits.Cut::files).max().orElse(0)).isEqualTo(mostFiles);
    assertThat(cuts)
        .flatMap(Splits.Cut::pieces)
        .containsExactlyInAnyOrderElementsOf(
            table.files().stream().map(file -> new FilePiece(file, 0, file.size())).toList());
  }
}
