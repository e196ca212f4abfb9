package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.table.Tables;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One table's metadata takes only so much memory, and none of another's threads. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IcebergLimitsTest {
  private static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 3;
  private static final String TOO_LARGE = "table metadata that this job reads need over";

  @TempDir private Path folder;
  private TestTable t;

  @BeforeEach
  void start() throws IOException {
    t = new TestTable(folder.toRealPath());
    t.write("SELECT 1 AS n", APPEND);
    t.write("SELECT 2 AS n", APPEND);
  }

  @AfterEach
  void stop() {
    t.close();
  }

  @Test
  void aSmallVersionThatUnpacksToTooMuchIsRefusedAtTheCommitAndWhenPinned() throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var json = new GZIPOutputStream(packed)) {
      json.write("{\"format-version\":2,\"snapshots\":[".getBytes(UTF_8));
      byte[] objects = "{},".repeat(10_000).getBytes(UTF_8);
      for (long heap = 0; heap < LIMIT_BYTES; heap += 1_000_000) {
        json.write(objects);
      }
      json.write("{}]}".getBytes(UTF_8));
    }
    String url = t.metadata("v3.gz.metadata.json").toString();
    Runnable add = () -> t.store.put(url, packed.toByteArray(), Condition.IF_ABSENT);
    assertThatThrownBy(() -> t.writeInterrupted("SELECT 3 AS n", APPEND, ".parquet", add))
        .hasMessageContaining(TOO_LARGE);
    assertThatThrownBy(() -> t.query("FROM t")).hasMessageContaining(TOO_LARGE);
  }

  @Test
  void deleteFilesCountForEachDataFileThatTheyApplyTo() {
    Table table = t.table();
    String stem = t.root + "/data/" + "long/".repeat(400);
    RowDelta delta = table.newRowDelta();
    for (long n = 0; n * n * stem.length() * 4 < 1.1 * LIMIT_BYTES; n++) {
      delta.addRows(
          DataFiles.builder(table.spec())
              .withPath(t.root + "/data/" + n + ".parquet")
              .withFileSizeInBytes(1)
              .withRecordCount(1)
              .build());
      delta.addDeletes(
          FileMetadata.deleteFileBuilder(table.spec())
              .ofPositionDeletes()
              .withPath(stem + n + ".parquet")
              .withFileSizeInBytes(1)
              .withRecordCount(1)
              .build());
    }
    delta.commit();
    assertThatThrownBy(() -> t.query("FROM t")).hasMessageContaining(TOO_LARGE);
  }

  @Test
  void aTableWhoseManifestsDoNotComeHoldsUpNoOther() throws IOException {
    int readers = Math.max(2, Runtime.getRuntime().availableProcessors());
    var began = new Semaphore(0);
    var mayEnd = new CompletableFuture<Void>();
    ObjectStore slow =
        t.storeThatFirst(
            (method, url) -> {
              if (method.equals("get") && url.endsWith("-m0.avro")) {
                began.release();
                mayEnd.join();
              }
            });
    List<CompletableFuture<Void>> pins =
        Stream.generate(
                () ->
                    CompletableFuture.runAsync(
                        () -> new Tables(slow).pin(TableSpec.of(t.url())),
                        Thread::startVirtualThread))
            .limit(readers)
            .toList();
    began.acquireUninterruptibly(readers);
    try (var other = new TestTable(folder.toRealPath().resolve("other"))) {
      other.write("SELECT 1 AS n", APPEND);
      other.write("SELECT 2 AS n", APPEND);
      assertThat(other.query("FROM t")).containsExactly("1", "2");
    } finally {
      mayEnd.complete(null);
    }
    pins.forEach(CompletableFuture::join);
  }
}
