package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.testkit.EmbeddedS3;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where S3Proxy alone breaks S3's rules, and would make the fault check blame Daybreak. */
class EmbeddedS3Test {
  private EmbeddedS3 s3;
  private ObjectStores store;
  private String url;

  @BeforeEach
  void start(@TempDir Path folder) {
    s3 = EmbeddedS3.start(folder);
    store = ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()));
    url = s3.createBucket("bucket") + "/out";
  }

  @AfterEach
  void stop() {
    store.close();
    s3.close();
  }

  @Test
  void aReplyDuringAnOverwriteIsAboutOneVersion() throws Exception {
    Map<Long, String> etags =
        new HashMap<>(Map.of(0L, store.put(url, new byte[0], Condition.ALWAYS)));
    Set<Map.Entry<Long, String>> seen = ConcurrentHashMap.newKeySet();
    try (var threads = Executors.newCachedThreadPool()) {
      Future<?> writer =
          threads.submit(
              () -> {
                for (int size = 1; size <= 400; size++) {
                  etags.put((long) size, store.put(url, new byte[size], Condition.ALWAYS));
                }
              });
      Callable<Object> reader =
          () -> {
            while (!writer.isDone()) {
              ObjectContent got = store.get(url).orElseThrow();
              seen.add(Map.entry((long) got.bytes().length, got.etag()));
              ObjectInfo head = store.head(url).orElseThrow();
              seen.add(Map.entry(head.size(), head.etag()));
            }
            return writer.get();
          };
      for (Future<?> done : threads.invokeAll(List.of(reader, reader))) {
        done.get();
      }
    }
    assertThat(seen).isSubsetOf(etags.entrySet());
  }

  @Test
  void anUploadThatIsCompletedTwiceAtOnceIsPublishedOnce() throws Exception {
    for (int round = 0; round < 5; round++) {
      var condition = new Condition.IfMatch(store.put(url, new byte[1], Condition.ALWAYS));
      String id = store.createUpload(url, "job");
      List<String> parts =
          List.of(store.uploadPart(url, id, 1, List.of(ByteBuffer.allocate(16 << 20))));
      Set<Object> files = ConcurrentHashMap.newKeySet();
      Callable<Boolean> completion =
          () -> {
            try {
              store.completeUpload(url, id, parts, condition);
              return files.add(Files.readAttributes(s3.fileOf(url), "unix:ino,lastModifiedTime"));
            } catch (StoreException tooLate) {
              return false;
            }
          };
      try (var threads = Executors.newCachedThreadPool()) {
        for (Future<?> done : threads.invokeAll(List.of(completion, completion, completion))) {
          done.get();
        }
      }
      assertThat(files).hasSize(1);
    }
  }
}
