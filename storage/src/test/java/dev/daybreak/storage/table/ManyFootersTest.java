package dev.daybreak.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.parquet.Footers;
import dev.daybreak.storage.store.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table whose files say more of themselves than a pin may hold. */
class ManyFootersTest {
  private static final String TABLE = "s3://lake/t";
  private static final int FILES = 100;

  @TempDir Path folder;
  private final MemoryStore store = new MemoryStore();
  private final AtomicInteger turns = new AtomicInteger();
  private FooterFetcher fetcher = FooterFetcher.NONE;

  private void putParquetFiles() throws IOException {
    try (DuckFiles duck = new DuckFiles(folder)) {
      for (int i = 0; i < FILES; i++) {
        // The last file widens a column, and with it the bounds of all the others.
        String query =
            "SELECT (i + %d)::%s AS k, 'v' || i %% 7 AS v FROM range(5000) r(i)"
                .formatted(i * 5000, i == FILES - 1 ? "DOUBLE" : "INTEGER");
        put(
            "%03d.parquet".formatted(i),
            Files.readAllBytes(duck.write("t.parquet", query, "ROW_GROUP_SIZE 2048")));
      }
    }
  }

  @Test
  void footersThatOthersFetchGiveTheSameTableWhetherTheyAnswerOrNot() throws IOException {
    putParquetFiles();
    PinnedTable alone = pin(TableSpec.of(TABLE), 1L << 30);
    Map<PinnedFile, byte[]> tails = new HashMap<>();
    alone.files().forEach(file -> tails.put(file, Footers.fetch(store, List.of(file)).getFirst()));
    Function<List<PinnedFile>, CompletableFuture<List<byte[]>>> sound =
        files -> CompletableFuture.completedFuture(files.stream().map(tails::get).toList());

    store.reads.set(0);
    fetcher = files -> Optional.of(sound.apply(files));
    assertThat(pin(TableSpec.of(TABLE), 1L << 30)).isEqualTo(alone);
    assertThat(store.reads).hasValue(0);

    var requests = new AtomicInteger();
    fetcher =
        files ->
            switch (requests.getAndIncrement()) {
              case 0 -> Optional.of(sound.apply(List.of()));
              case 1 -> Optional.of(sound.apply(files.subList(0, 6)));
              case 2 -> Optional.of(sound.apply(files));
              default -> Optional.empty();
            };
    assertThat(pin(TableSpec.of(TABLE), 1L << 30)).isEqualTo(alone);
    assertThat(store.reads).hasValue(FILES - 6 - 16);
  }

  @Test
  void aLateAnswerSparesThePinTheFilesThatItHasNotReached() throws IOException {
    putParquetFiles();
    PinnedTable alone = pin(TableSpec.of(TABLE), 1L << 30);
    Map<PinnedFile, byte[]> tails = new HashMap<>();
    alone.files().forEach(file -> tails.put(file, Footers.fetch(store, List.of(file)).getFirst()));
    // Nobody answers until the pin has lost patience, and has begun to read for itself.
    var pinReads = new CompletableFuture<Boolean>();
    fetcher =
        files -> Optional.of(pinReads.thenApply(_ -> files.stream().map(tails::get).toList()));
    store.reads.set(0);
    store.beforeRead =
        () -> {
          synchronized (pinReads) {
            pinReads.complete(true);
          }
        };

    assertThat(pin(TableSpec.of(TABLE), 1L << 30)).isEqualTo(alone);
    assertThat(store.reads).hasValueBetween(1, Examiner.READS_IN_FLIGHT);
  }

  @Test
  void aPinReadsWhatIsNeverAnswered() throws IOException {
    putParquetFiles();
    PinnedTable alone = pin(TableSpec.of(TABLE), 1L << 30);
    fetcher = _ -> Optional.of(new CompletableFuture<>());

    assertThat(pin(TableSpec.of(TABLE), 1L << 30)).isEqualTo(alone);
  }

  @Test
  void aFileThatIsNoParquetIsLeftToThePinWhichNamesIt() throws IOException {
    putParquetFiles();
    put("999.parquet", "Not what its name says".getBytes(UTF_8));
    fetcher = files -> Optional.of(CompletableFuture.completedFuture(Footers.fetch(store, files)));

    assertThatThrownBy(() -> pin(TableSpec.of(TABLE), 1L << 30))
        .hasMessageContaining("999.parquet");
  }

  @Test
  void footersThatAreNotKeptGiveTheSameTable() throws IOException {
    putParquetFiles();

    PinnedTable roomy = pin(TableSpec.of(TABLE), 1L << 30);
    assertThat(store.reads.getAndSet(0)).isEqualTo(FILES);
    assertThat(turns).hasValue(0);
    assertThat(Layout.unpack(roomy)).hasSize(FILES);

    assertThat(pin(TableSpec.of(TABLE), 100_000)).isEqualTo(roomy);
    assertThat(store.reads).hasValueGreaterThan(FILES);
    assertThat(turns).hasValue(0);
  }

  @Test
  void keysWithoutEndAreRefusedBeforeAllAreRead() {
    putKeysThatAreIds(10 * FILES);

    assertThatThrownBy(() -> pin(TableSpec.of(TABLE), 1L << 30))
        .hasMessageContaining("more than 10,000 columns");
    assertThat(store.reads).hasValueLessThan(5L * FILES);
  }

  @Test
  void aDeclaredColumnIsFoundBehindThem() {
    putKeysThatAreIds(FILES);
    put("last.json", "{\"k\": 1}".getBytes(UTF_8));
    var spec = new TableSpec(TABLE, null, List.of(new Field("k", Type.BIGINT)), List.of());

    assertThat(pin(spec, 1L << 30).schema().unusable()).isEmpty();
  }

  @Test
  void noTurnIsHeldWhileTheStoreIsRead() {
    for (int file = 0; file < FILES; file++) {
      put(file + ".json", "{\"k\": 1}".getBytes(UTF_8));
    }
    var readsInTurn = new AtomicInteger();
    store.beforeRead = () -> readsInTurn.addAndGet(turns.get());

    pin(TableSpec.of(TABLE), 1);

    assertThat(readsInTurn.get()).as("reads in a turn").isZero();
  }

  private void putKeysThatAreIds(int files) {
    for (int file = 0; file < files; file++) {
      String format = "\"order" + file + "_%d\": 1";
      String keys = IntStream.range(0, 500).mapToObj(format::formatted).collect(joining(","));
      put(file + ".json", ("{" + keys + "}").getBytes(UTF_8));
    }
  }

  private void put(String name, byte[] content) {
    store.put(TABLE + "/" + name, content, Condition.ALWAYS);
  }

  private PinnedTable pin(TableSpec spec, long littleBytes) {
    return new Tables(store, Catalog.NONE, fetcher, 0, littleBytes)
        .pin(spec, null, _ -> true, _ -> {}, turns::incrementAndGet);
  }
}
