package dev.daybreak.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Any request to write a data file may reach the store after another has written it. */
class LateCopyTest {
  private static final String MD5_OF_LARGE = "\"0019d23bef56a136a1891211d7007f6f\"";

  private static final int LARGE = 100_000;

  private static List<Object> conditionsOfTwoFiles(String bucket, String etag, int bytes) {
    List<Object> conditions = new ArrayList<>();
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (!method.getName().equals("put")) {
                    return Optional.empty();
                  }
                  conditions.add(arguments[2]);
                  return etag;
                });
    var folder = new DataFolder(store, "s3://" + bucket + "/t/data/job");
    assertThat(folder.keep("0.parquet", List.of(ByteBuffer.allocate(bytes)), bytes)).isTrue();
    assertThat(folder.keep("1.parquet", List.of(ByteBuffer.allocate(bytes)), bytes)).isTrue();
    return conditions;
  }

  @Test
  void whereACopyWouldGetAnotherEtagNoneCanReplaceTheFile() {
    assertThat(conditionsOfTwoFiles("encrypted", "\"0123\"", LARGE))
        .containsExactly(Condition.IF_ABSENT, Condition.IF_ABSENT);
  }

  @Test
  void whereItWouldNotOnlyTheFirstWriteCanLockItsKey() {
    assertThat(conditionsOfTwoFiles("plain", MD5_OF_LARGE, LARGE))
        .containsExactly(Condition.IF_ABSENT, Condition.ALWAYS);
  }

  @Test
  void aSmallFileIsAlwaysWrittenOnCondition() {
    assertThat(conditionsOfTwoFiles("small", MD5_OF_LARGE, 1))
        .containsExactly(Condition.IF_ABSENT, Condition.IF_ABSENT);
  }
}
