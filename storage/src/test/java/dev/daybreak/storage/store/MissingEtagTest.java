package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.Reading;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that were put straight into S3Proxy's folder. */
class MissingEtagTest {
  @Test
  void aFileIsReadUntilItIsReplacedByOneOfTheSameSize(@TempDir Path folder) throws IOException {
    try (EmbeddedS3 s3 = EmbeddedS3.start(folder);
        ObjectStores store =
            ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()))) {
      String url = s3.createBucket("lake") + "/t/0.csv";
      Files.createDirectories(s3.fileOf("s3://lake/t"));
      Files.setLastModifiedTime(
          Files.writeString(s3.fileOf(url), "old"), FileTime.fromMillis(1500));
      String pinned = store.list("s3://lake/t/", 10).getFirst().etag();
      byte[] read = new byte[3];

      store.read(url, pinned, 0, read, 0, 3);
      assertThat(read).asString().isEqualTo("old");

      Files.writeString(s3.fileOf(url), "new");
      assertThatThrownBy(() -> store.read(url, pinned, 0, read, 0, 3))
          .hasMessage(StoreException.changed(url).getMessage());
      assertThat(store.list("s3://lake/t/", 10).getFirst().etag()).isNotEqualTo(pinned);
    }
  }

  @Test
  void aFileThatIsWrittenAfterItsPinHasAnotherVersion(@TempDir Path folder) throws Exception {
    try (EmbeddedS3 s3 = EmbeddedS3.start(folder);
        ObjectStores store =
            ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()))) {
      String url = s3.createBucket("lake") + "/t/0.csv";
      Files.createDirectories(s3.fileOf("s3://lake/t"));
      TableSpec table = TableSpec.of("s3://lake/t");
      Files.setLastModifiedTime(
          Files.writeString(s3.fileOf(url), "id\n0\n"), FileTime.fromMillis(0));
      assertThat(new Reading(store, table).csv()).isEqualTo("id\n0\n");

      // From early in a second, so that a pin which did not wait would end within it.
      Thread.sleep(1020 - System.currentTimeMillis() % 1000);
      Files.writeString(s3.fileOf(url), "id\n1\n");
      var pinned = new Reading(store, table);
      Files.writeString(s3.fileOf(url), "id\n2\n");
      assertThatThrownBy(pinned::csv).hasMessage(StoreException.changed(url).getMessage());
    }
  }
}
