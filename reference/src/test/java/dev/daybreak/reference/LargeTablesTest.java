package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a task holds, and what it reports, grow neither with a table's files nor with their size.
 */
class LargeTablesTest {
  @TempDir private Path folder;

  @Test
  void manyWideFilesAreDescribedInFewBytes() throws IOException {
    String columns =
        IntStream.range(0, 100)
            .mapToObj(i -> "repeat('x', 240) || i AS c" + i)
            .collect(Collectors.joining(", "));
    try (var tables = new TestTable(folder)) {
      tables.write(
          "SELECT i AS day, %s, nullif(i, 7) AS last FROM range(200) r(i)".formatted(columns),
          TableWrite.Mode.CREATE,
          "day");
      List<DataFile> files = new ArrayList<>();
      try (var tasks = tables.table().newScan().includeColumnStats().planFiles()) {
        tasks.forEach(task -> files.add(task.file()));
      }
      assertThat(files).hasSize(200).allMatch(file -> file.lowerBounds().size() > 10);
      assertThat(
              files.stream()
                  .flatMap(file -> Stream.of(file.lowerBounds(), file.upperBounds()))
                  .flatMap(bounds -> bounds.values().stream())
                  .mapToLong(ByteBuffer::remaining)
                  .sum())
          .isLessThan(4 << 20);
      assertThat(tables.query("SELECT day FROM t WHERE last IS NULL")).containsExactly("7");
      assertThat(tables.query("SELECT count(last), max(last) FROM t")).containsExactly("199,199");
      assertThat(tables.query("SELECT day FROM t WHERE c99 = repeat('x', 240) || 9"))
          .containsExactly("9");
    }
  }

  @Test
  void aFileMayBeLargerThanTheMemory() {
    String noise =
        IntStream.range(0, 8)
            .mapToObj(i -> "md5((8 * i + %d)::VARCHAR)".formatted(i))
            .collect(Collectors.joining(" || "));
    try (var tables = new TestTable(folder)) {
      tables.write(
          "SELECT i, %s AS v FROM range(500000) r(i)".formatted(noise),
          new TableWrite(TableWrite.Mode.CREATE, List.of()),
          Reference.Options.defaults().withPool(1, 1, 64 << 20));
      assertThat(tables.query("SELECT count(*) FROM t WHERE v = " + noise))
          .containsExactly("500000");
    }
  }
}
