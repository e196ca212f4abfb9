package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.S3Settings;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderSweepTest {
  /** A job that succeeded has a second mark for a file whose first request got no answer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterSweepAbortsAnUploadThatOpenedAfterItsMarkWasDeleted(
      boolean published, @TempDir Path scratch) throws Exception {
    try (var s3 = EmbeddedS3.start(scratch);
        var bucket =
            ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()))) {
      String lake = s3.createBucket("lake");
      String folder = lake + "/out/";
      String file = "p=1/part-j1.c000";
      String waiting = FolderOutput.stagingOf(folder, "j1") + "/";
      for (int mark = 0; mark < (published ? 2 : 1); mark++) {
        bucket.put(waiting + FolderOutput.staged(file, mark), new byte[0], Condition.ALWAYS);
      }
      var calls = new BlockingCalls(bucket, lake + "/state", new FakePlanning(), _ -> {});
      var sweep =
          new BlockingCall.Clean(
              "j1",
              folder,
              published ? List.of() : List.of("j1"),
              published ? "j1" : null,
              false,
              null,
              false);
      assertThat(calls.run(sweep)).isEqualTo(new BlockingCall.Cleaned());
      assertThat(bucket.list(waiting, 9)).allMatch(left -> left.url().endsWith("/"));

      String late = bucket.createUpload(folder + file, "j1");
      assertThat(bucket.listUploads(folder + file)).containsExactly(late);
      assertThat(calls.run(sweep)).isEqualTo(new BlockingCall.Cleaned());
      assertThat(bucket.listUploads(folder + file)).isEmpty();
    }
  }
}
