package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.bench.oracle.Digest;
import dev.daybreak.bench.oracle.Oracle;
import dev.daybreak.bench.workload.Night;
import dev.daybreak.bench.workload.Workload;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestTest {
  @TempDir Path folder;

  @Test
  void theAnswersOfANightsPartsAddUpToThoseOfTheWhole() throws IOException {
    Path lists = Files.createDirectory(folder.resolve("lists"));
    Workload whole = part(0, lists);
    Workload other = part(1, lists);
    try (Stream<Path> files = Files.walk(other.data())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path table = whole.data().resolve(other.data().relativize(file.getParent()));
        Files.move(file, table.resolve("other-" + file.getFileName()));
      }
    }

    try (DuckDb duckDb = DuckDb.open()) {
      assertThat(answers(whole, duckDb)).hasSize(12).isEqualTo(Digest.sumOfLists(lists));
    }
  }

  @Test
  void aDigestIgnoresTheOrderOfRowsAndNothingElse() throws IOException {
    List<String> tables =
        List.of(
            "(1, 2), (3, 4)",
            "(3, 4), (1, 2)",
            "(2, 1), (4, 3)",
            "(1, 4), (3, 2)",
            "(1, 2), (3, NULL)",
            "(1, 2), (3, 4), (3, 4)",
            "(1, 2), (3, 4::BIGINT)");
    try (DuckDb duckDb = DuckDb.open()) {
      for (int i = 0; i < tables.size(); i++) {
        duckDb.execute(
            "COPY (VALUES %s) TO %s"
                .formatted(tables.get(i), DuckDb.quote(folder.resolve(i + ".parquet"))));
      }
      List<Digest> digests = List.copyOf(Digest.ofFiles(folder, duckDb).values());

      assertThat(digests.get(0)).isEqualTo(digests.get(1));
      assertThat(digests.subList(1, tables.size())).doesNotHaveDuplicates();
    }
  }

  private Workload part(int part, Path lists) throws IOException {
    try (DuckDb duckDb = DuckDb.open()) {
      Workload night =
          Night.createPart(folder.resolve("part" + part), Night.Jobs.DEMO, 0.002, 5, part, duckDb);
      Files.write(
          lists.resolve("part" + part),
          answers(night, duckDb).entrySet().stream()
              .map(entry -> entry.getValue().line(entry.getKey()))
              .toList());
      return night;
    }
  }

  private static Map<String, Digest> answers(Workload night, DuckDb duckDb) throws IOException {
    Oracle.answer(night, night.expected(), false, 1, duckDb);
    return Digest.ofFiles(night.expected(), duckDb);
  }
}
