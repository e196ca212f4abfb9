package dev.daybreak.coordinator.submit;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Api;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.table.Tables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PinningTest {
  private static final int FILES = Tables.SHORT_LISTING_FILES + 100;

  private final Semaphore redBegan = new Semaphore(0);
  private final CompletableFuture<Void> redMayEnd = new CompletableFuture<>();
  private final AtomicInteger redListings = new AtomicInteger();

  private final Pinning pinning =
      new Pinning(
          new Tables(
              FaultyStore.withArguments(
                  null,
                  (method, args, _) ->
                      method.equals("list")
                          ? list((String) args.get(0), (int) args.get(1))
                          : Optional.empty())),
          new PathGuard(List.of(), List.of()),
          3L * FILES);

  @Test
  void oneTeamsLongListingsTakeTurnsAndHoldUpNoOthers() {
    var red = Async.start(() -> pinning.pin("red", tables("s3://b/red/long", 10), null));
    redBegan.acquireUninterruptibly(2);

    assertThat(pinning.pin("blue", tables("s3://b/blue/long", 2), null)).hasSize(2);
    assertThat(pinning.pin("red", tables("s3://b/red/short", 2), null)).hasSize(2);
    assertThat(redListings).hasValue(2);
    redMayEnd.complete(null);
    assertThatThrownBy(() -> Async.join(red)).hasMessageContaining("files in all");
  }

  private List<ObjectInfo> list(String folder, int limit) {
    if (folder.contains("red/long") && limit > FILES) {
      redListings.incrementAndGet();
      redBegan.release();
      redMayEnd.join();
    }
    return IntStream.range(0, folder.matches(".*/long\\d/") ? Math.min(limit, FILES) : 0)
        .mapToObj(i -> new ObjectInfo(folder + i + ".csv", 0, "etag", null))
        .toList();
  }

  private static Map<String, TableDefinition> tables(String prefix, int count) {
    String json =
        "{\"path\": \"%s%d\", \"columns\": {\"k\": \"INT\"}, \"options\": {\"may_be_empty\": true}}";
    return IntStream.range(0, count)
        .boxed()
        .collect(
            toMap(
                i -> "t" + i,
                i -> Api.JSON.readValue(json.formatted(prefix, i), TableDefinition.class)));
  }
}
