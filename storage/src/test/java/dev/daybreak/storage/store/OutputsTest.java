package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.JobException;
import dev.daybreak.storage.MemoryStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A URL means one thing. */
class OutputsTest {
  private final MemoryStore store = new MemoryStore();

  @Test
  void anOutputNeverTakesTheNameOfAFolder(@TempDir Path folder) {
    store.put("s3://lake/totals.csv/part-0.csv", new byte[1], Condition.ALWAYS);
    for (String url : List.of("s3://lake/totals.csv", folder.toString())) {
      assertThatThrownBy(() -> Outputs.requireRoomFor(store, url)).hasMessageContaining("a folder");
    }
    Outputs.requireRoomFor(store, "s3://lake/totals.cs");
  }

  @Test
  void aLocalNameIsMeasuredInBytes() {
    assertThatThrownBy(() -> Outputs.requireRoomFor(store, "/new/" + "é".repeat(128)))
        .hasMessageContaining("255 bytes");
    Outputs.requireRoomFor(store, "/new/" + "e".repeat(255));
  }

  @Test
  void aUrlThatHasLostASlashIsNoPath() {
    for (String url : List.of("s3:/lake/x.csv", "s3a:lake/x.csv", "file:/x", "gs:/lake/x")) {
      assertThatThrownBy(() -> ObjectStores.absolute(url)).isInstanceOf(JobException.class);
      assertThat(ObjectStores.absolute("./" + url)).endsWith("/" + url);
    }
    assertThat(ObjectStores.absolute("at-12:30/x.csv")).endsWith("/at-12:30/x.csv");
  }

  @Test
  void anOutputIsNeverHiddenBelowAnObject() {
    store.put("s3://lake/a/report", new byte[1], Condition.ALWAYS);
    store.put("s3://lake/empty", new byte[0], Condition.ALWAYS);
    for (String key : List.of("a/report/2.csv", "a/report/day=2/0.csv", "empty/2.csv")) {
      assertThatThrownBy(() -> Outputs.requireRoomFor(store, "s3://lake/" + key))
          .hasMessageContaining("is a file");
    }
    Outputs.requireRoomFor(store, "s3://lake/a/report");
    Outputs.requireRoomFor(store, "s3://lake/a/reports/2.csv");
    store.put("s3://lake/empty/1.csv", new byte[1], Condition.ALWAYS);
    Outputs.requireRoomFor(store, "s3://lake/empty/2.csv");
  }
}
