package dev.daybreak.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which files a URL in a bucket names. */
class ListingTest {
  private static final String LAKE = "s3://lake/";

  private final MemoryStore store = new MemoryStore();
  private Predicate<String> allowed = _ -> true;

  private void put(String... keys) {
    for (String key : keys) {
      store.put(LAKE + key, "n\n1\n".getBytes(UTF_8), Condition.ALWAYS);
    }
  }

  private static TableSpec mayBeEmpty(String url) {
    return new TableSpec(
        url,
        null,
        List.of(new Field("n", Type.BIGINT)),
        List.of(),
        new TextOptions(
            null, null, null, null, List.of(), null, null, null, true, null, null, null));
  }

  private List<String> files(String url) {
    return new Tables(store)
        .pin(TableSpec.of(LAKE + url), allowed).files().stream()
            .map(PinnedFile::url)
            .map(file -> file.substring(LAKE.length()))
            .toList();
  }

  @Test
  void aFolderWhoseNameLooksLikeAGlobIsReadAsItself() {
    put("scans [2026]/a.csv", "scans 2/b.csv");
    assertThat(files("scans [2026]")).containsExactly("scans [2026]/a.csv");
    assertThat(files("scans [2026]/")).containsExactly("scans [2026]/a.csv");
    assertThat(files("scans [2027]")).containsExactly("scans 2/b.csv");
  }

  @Test
  void aGlobMayBeginInSuchAFolder() {
    put("scans [2026]/a.csv", "scans [2026]/b.txt", "scans 2/b.csv");
    assertThat(files("scans [2026]/*.csv")).containsExactly("scans [2026]/a.csv");
    assertThat(files("scans [2027]/*.csv")).containsExactly("scans 2/b.csv");
  }

  @Test
  void aUrlThatIsBothAFileAndAFolderIsRefused() {
    put("totals.csv", "totals.csv/part-0.csv");
    assertThatThrownBy(() -> files("totals.csv")).hasMessageContaining("both");
    assertThat(files("totals.csv/")).containsExactly("totals.csv/part-0.csv");
    store.put(LAKE + "totals.csv", new byte[0], Condition.ALWAYS);
    assertThat(files("totals.csv")).as("a marker").containsExactly("totals.csv/part-0.csv");
  }

  @Test
  void aCaretExcludesAndALineEndIsACharacterLikeAnyOther() {
    put("p/0.csv", "p/1.csv", "k=1/s=a\u0085/1.csv", "k=1/s=a\u2028b/1.csv");
    assertThat(files("p/[^0].csv")).containsExactly("p/1.csv");
    assertThat(files("k=*")).hasSize(2);
  }

  @Test
  void aSlashInAGlobAsksForAFolder() {
    put("t/x1/a.csv", "t/xa.csv");
    assertThat(files("t/x**/a.csv")).containsExactly("t/x1/a.csv");
    assertThat(files("t/*/")).containsExactly("t/x1/a.csv");
    assertThat(files("t/**/*a.csv")).hasSize(2);
  }

  @Test
  void aSlashInALocalGlobAsksForAFolder(@TempDir Path table) throws IOException {
    Files.writeString(Files.createDirectory(table.resolve("2026")).resolve("a.csv"), "n\n1\n");
    Files.writeString(Files.createDirectory(table.resolve("[old]")).resolve("a.csv"), "n\n1\n");
    Files.writeString(table.resolve("2026.csv"), "n\n1\n");
    try (var local = ObjectStores.fromEnvironment()) {
      for (String glob : List.of("/2*/", "/[0-9]*//", "/[old]/", "/2026/")) {
        String url = ObjectStores.absolute(table + glob);
        assertThat(new Tables(local).pin(TableSpec.of(url)).files()).as(glob).hasSize(1);
      }
    }
  }

  @Test
  void twoDotsAfterALinkLeadAboveItsTarget(@TempDir Path folder) throws IOException {
    Path home = folder.toRealPath();
    Files.createSymbolicLink(
        home.resolve("now"), Files.createDirectories(home.resolve("all/v1/in")).getParent());
    assertThat(ObjectStores.absolute(home + "/now/./../a.csv")).isEqualTo(home + "/all/a.csv");
    assertThat(ObjectStores.absolute(home + "/now/in/../a.csv")).isEqualTo(home + "/now/a.csv");
    assertThat(ObjectStores.absolute(home + "/new/../a.csv")).isEqualTo(home + "/a.csv");
  }

  @Test
  void aGlobDoesNotPassOverALinkThatLeadsNowhere(@TempDir Path table) throws IOException {
    Files.writeString(Files.createDirectory(table.resolve("day=2")).resolve("a.csv"), "n\n1\n");
    Files.createSymbolicLink(table.resolve("day=1"), table.resolve("away/day=1"));
    try (var local = ObjectStores.fromEnvironment()) {
      var tables = new Tables(local);
      for (String glob : List.of("/*/*.csv", "/**/*.csv", "/day=*/*")) {
        assertThatThrownBy(() -> tables.pin(TableSpec.of(table + glob)))
            .hasMessageContainingAll("day=1", "leads nowhere");
      }
      assertThat(tables.pin(TableSpec.of(table + "/*2/*.csv")).files()).hasSize(1);
    }
  }

  @Test
  void aFolderBelowABareMountPointIsNotAnEmptyTable(@TempDir Path mountPoint) throws IOException {
    try (var local = ObjectStores.fromEnvironment()) {
      var tables = new Tables(local);
      for (String missing : List.of("/scans", "/scans/*.csv", "/lake/scans/day=1")) {
        assertThatThrownBy(() -> tables.pin(mayBeEmpty(mountPoint + missing)))
            .hasMessageContaining("mounted");
      }
      Files.createDirectory(mountPoint.resolve("day=1"));
      Files.writeString(Files.createDirectory(mountPoint.resolve("day=0")).resolve("a.csv"), "n");
      for (String empty : List.of("/day=1", "/day=1/*.csv", "/day=2", "/day=2/*.csv")) {
        assertThat(tables.pin(mayBeEmpty(mountPoint + empty)).files()).isEmpty();
      }
    }
  }

  @Test
  void whatALeaderMakesBelowABareMountPointIsNoSignOfTheDisk(@TempDir Path mountPoint)
      throws IOException {
    try (var local = ObjectStores.fromEnvironment()) {
      var _ = local.createUpload(mountPoint.toRealPath() + "/reports/one.csv", "job");
      Files.createDirectories(mountPoint.resolve("table/data/job"));
      for (String missing : List.of("/scans", "/reports/old", "/table/data/month=02/day=01")) {
        assertThatThrownBy(() -> new Tables(local).pin(mayBeEmpty(mountPoint + missing)))
            .hasMessageContaining("mounted");
      }
    }
  }

  @Test
  void theFirstDayOfAMonthMayHaveNoRows(@TempDir Path table) throws IOException {
    Path day = Files.createDirectories(table.resolve("month=01/day=31"));
    Files.writeString(day.resolve("a.csv"), "n\n1\n");
    Files.createSymbolicLink(table.resolve("month=03"), table.resolve("away"));
    try (var local = ObjectStores.fromEnvironment()) {
      var tables = new Tables(local);
      TableSpec first = mayBeEmpty(table + "/month=02/day=01");
      assertThat(tables.pin(first).files()).isEmpty();
      assertThatThrownBy(() -> tables.pin(mayBeEmpty(table + "/month=03/day=01")))
          .hasMessageContaining("mounted");
      assertThatThrownBy(() -> tables.pin(first, url -> url.startsWith(table + "/month=02")))
          .as("what lies outside the shared folder")
          .hasMessageContaining("mounted");
    }
  }

  @Test
  void anEmptyFolderWhoseNameLooksLikeAGlobIsAnEmptyTable(@TempDir Path lake) throws IOException {
    Files.createDirectory(lake.resolve("scans [2026]"));
    Files.writeString(Files.createDirectory(lake.resolve("scans 2")).resolve("a.csv"), "n\n1\n");
    try (var local = ObjectStores.fromEnvironment()) {
      for (String rest : List.of("", "/", "/*.csv")) {
        assertThat(new Tables(local).pin(mayBeEmpty(lake + "/scans [2026]" + rest)).files())
            .isEmpty();
      }
    }
  }

  @Test
  void anEmptyPartOfCompressedParquetIsAnError() {
    store.put(LAKE + "t/b.parquet.gzip", new byte[0], Condition.ALWAYS);
    assertThatThrownBy(() -> files("t")).hasMessageContaining("no bytes");
  }

  /** A matcher that goes back would take centuries. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void starsDoNotMultiplyTheWork() {
    put("in/" + "0".repeat(200) + ".csv");
    assertThatThrownBy(() -> files("in/" + "*0".repeat(30) + "*.json"))
        .hasMessageContaining("no file with data");
  }

  @Test
  void aGlobsWorkIsBounded() {
    var glob = new Glob("*0".repeat(30), 1000);
    assertThatThrownBy(() -> glob.match("0".repeat(200))).hasMessageContaining("too long");
  }

  @Test
  void aGlobMatchesAsThoseOfJavaDo() {
    List<String> pieces =
        List.of("a", "b", "/", "*", "**", "?", "[a-b]", "[!a]", "[*-]", "{a,b/}", "{,*b}", "\\*");
    var random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      var glob = new StringBuilder("a");
      var path = new StringBuilder("a");
      random.ints(random.nextInt(5), 0, pieces.size()).forEach(i -> glob.append(pieces.get(i)));
      random.ints(random.nextInt(6), 0, 5).forEach(i -> path.append("ab/*-".charAt(i)));
      Path file = Path.of(path.toString());
      String java = glob + "{,/**}";
      // Java's have no rule for a last slash, nor for stars that may stand for no folder.
      if (glob.indexOf("**/") < 0 && !glob.toString().endsWith("/")) {
        assertThat(new Glob(glob.toString(), Glob.MAX_STEPS).match(file.toString()).named())
            .as("%s on %s", glob, file)
            .isEqualTo(file.getFileSystem().getPathMatcher("glob:" + java).matches(file));
      }
    }
  }

  @Test
  void aRefusalTellsNothingOfWhatAClosedFolderHolds() {
    put("hr/merger/acme.csv", "ha/1.csv");
    allowed = url -> !url.startsWith(LAKE + "hr/");
    assertThat(
            Stream.of("", "h?/*", "h?/m*/*", "h?/x*/*", "h?/1.csv", "**/1.csv")
                .map(url -> catchThrowable(() -> files(url))))
        .allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("read s3://lake/hr/. "));
    assertThat(files("?a/*")).containsExactly("ha/1.csv");
  }
}
