package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's metadata is read whole and within bounds, or not at all. */
class IcebergDamageTest {
  private static final int MARKER_BYTES = 16;

  private TestTable t;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    t = new TestTable(folder.toRealPath());
    t.write("SELECT 1 AS n", APPEND);
    t.write("SELECT 2 AS n", APPEND);
  }

  @AfterEach
  void stop() {
    t.close();
  }

  private static void assertFails(ErrorCode code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
  }

  private Path list() {
    return Path.of(t.table().currentSnapshot().manifestListLocation());
  }

  private Path manifest() {
    Table table = t.table();
    return Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path());
  }

  /** Where the header ends, with the first copy of the marker that ends each block too. */
  private static int endOfHeader(byte[] file) {
    int last = file.length - MARKER_BYTES;
    return IntStream.range(MARKER_BYTES, last)
        .filter(end -> Arrays.equals(file, end - MARKER_BYTES, end, file, last, file.length))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsCutAnywhereIsNotReadAsAShorterOne(boolean ofList) throws IOException {
    Path file = ofList ? list() : manifest();
    byte[] whole = Files.readAllBytes(file);
    int header = endOfHeader(whole);
    for (int length : new int[] {whole.length - 1, whole.length - 30, header + 1, header, 9, 0}) {
      Files.write(file, Arrays.copyOf(whole, length));
      assertFails(ErrorCode.BAD_DATA, () -> t.query("FROM t"));
      if (ofList) {
        assertFails(ErrorCode.BAD_DATA, () -> t.write("SELECT 3 AS n", APPEND));
      }
    }
    Files.write(file, whole);
    assertThat(t.query("FROM t")).containsExactly("1", "2");
  }

  @Test
  void aSweepThatReadsACutListDeletesNothing() throws IOException {
    byte[][] whole = new byte[1][];
    Runnable cut =
        () -> {
          try {
            whole[0] = Files.readAllBytes(list());
            Files.write(list(), Arrays.copyOf(whole[0], whole[0].length - 30));
          } catch (IOException e) {
            throw new IllegalStateException(e);
          }
        };
    t.writeInterrupted("SELECT 3 AS n", APPEND, "version-hint.text", cut);
    Files.write(list(), whole[0]);
    assertThat(t.query("FROM t")).containsExactly("1", "2", "3");
  }

  @Test
  void aFileWithNoCountOfItsRowsIsNotLeftOut() {
    Table table = t.table();
    var file = t.dataFile(table, t.parquet("SELECT 3 AS n", "n: 1")).build();
    // The builder refuses the count that other writers give. This is its place in the record.
    ((StructLike) file).set(5, -1L);
    assertThat(file.recordCount()).isEqualTo(-1);
    table.newFastAppend().appendFile(file).commit();
    assertFails(ErrorCode.NOT_SUPPORTED, () -> t.query("FROM t"));
  }
}
