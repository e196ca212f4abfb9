package dev.daybreak.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @Test
  void aWorkerThatDoesNotSeeTheLeadersFolderWritesNothing(@TempDir Path mountPoint)
      throws IOException {
    Path made = mountPoint.resolve("table/data/job");
    try (var store = ObjectStores.fromEnvironment()) {
      var folder = new DataFolder(store, made.toString());
      assertThatThrownBy(() -> folder.keep("0.parquet", List.of(ByteBuffer.wrap(new byte[1])), 1))
          .isInstanceOfSatisfying(
              JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE));
      assertThat(mountPoint).isEmptyDirectory();
      Files.createDirectories(made);
      assertThat(folder.keep("0.parquet", List.of(ByteBuffer.wrap(new byte[1])), 1)).isTrue();
    }
  }

  @Test
  void aRefusedLookDoesNotShowThatANameIsFree() throws Exception {
    byte[] large = new byte[100_000];
    String md5 = HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(large));
    List<Object> conditions = new ArrayList<>();
    InvocationHandler bucket =
        (_, method, arguments) -> {
          if (method.getName().equals("put")) {
            conditions.add(arguments[2]);
            return md5;
          }
          if (arguments[0].toString().endsWith("refused")) {
            throw new StoreException(StoreException.Kind.REFUSED, "Denied.");
          }
          return Optional.empty();
        };
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, bucket);
    var folder = new DataFolder(store, "s3://" + UUID.randomUUID() + "/data/job");
    for (String name : List.of("first", "free", "refused")) {
      assertThat(folder.keep(name, List.of(ByteBuffer.wrap(large)), large.length)).isTrue();
    }
    assertThat(conditions)
        .containsExactly(Condition.IF_ABSENT, Condition.ALWAYS, Condition.IF_ABSENT);
  }
}
