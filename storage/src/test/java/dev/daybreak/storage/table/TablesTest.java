package dev.daybreak.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.ColumnStats;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TablesTest {
  @TempDir Path folder;

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }

  @ParameterizedTest
  @CsvSource({
    "t, 1 2 3 4",
    "t/, 1 2 3 4",
    "t/a.csv, 1",
    "t/*.csv, 1",
    "t/**/*.csv, 1 2 3",
    "t/*/*.csv, 2",
    "t/b*, 2 3",
    "'t/{a,z}.*', 1 4",
    "t/_tmp, 8",
    "u[1].csv, 9"
  })
  void foldersAndGlobsSkipHiddenAndEmptyFiles(String url, String values) throws IOException {
    write("t/a.csv", "n\n1\n");
    write("t/b/c.csv", "n\n2\n");
    write("t/b/d/e.csv", "n\n3\n");
    write("t/empty.csv", "");
    write("t/header.csv", "n\n");
    write("t/z.jsonl", "{\"n\": 4}");
    write("t/_SUCCESS", "done");
    write("t/.a.csv.crc", "crc");
    write("t/_tmp/x.csv", "n\n8\n");
    write("u[1].csv", "n\n9\n");
    assertThat(Reading.of(folder + "/" + url).csv())
        .isEqualTo("n\n" + values.replace(' ', '\n') + "\n");
  }

  @Test
  void aPartitionColumnThatOnlyAFileHoldsIsNotReadAsNull() throws IOException {
    write("t/day=2/new.csv", "n\n2\n");
    write("t/old.csv", "n,Day\n1,1\n");
    assertThatThrownBy(() -> Reading.of(folder.resolve("t")).csv())
        .hasMessageContainingAll("partition column", "old.csv");
  }

  @Test
  void aFileOutsideThePartitionFoldersIsExaminedHoweverLargeTheTable() throws IOException {
    for (int i = 0; i < 2_100; i++) {
      write("t/day=1/" + i + ".csv", "n\n1\n");
      write("t/z/day=2/" + i + ".csv", "n\n2\n");
    }
    // An even sample takes at most one of these neighbours.
    write("t/m1.csv", "n\n3\n");
    write("t/m2.csv", "n\n3\n");
    for (String name : List.of("m1.csv", "m2.csv")) {
      write("t/" + name, "n,day\n3,3\n");
      assertThatThrownBy(() -> Reading.of(folder.resolve("t")).table())
          .hasMessageContainingAll("partition column", name);
      write("t/" + name, "n\n3\n");
    }
  }

  @Test
  void aLinkThatLeadsNowhereIsAnErrorUnlessItIsHidden() throws IOException {
    write("t/a.csv", "n\n1\n");
    Files.createSymbolicLink(folder.resolve("t/.lock"), folder.resolve("gone"));
    assertThat(Reading.of(folder.resolve("t")).csv()).isEqualTo("n\n1\n");
    Files.createSymbolicLink(folder.resolve("t/b.csv"), folder.resolve("gone"));
    assertThatThrownBy(() -> Reading.of(folder.resolve("t")).csv()).hasMessageContaining("b.csv");
  }

  @Test
  void partitionFoldersBecomeColumnsAndPrune() throws IOException {
    write("x=1/t/day=2026-01-01/zip=007/city=a%2Fb+c%/1.csv", "n\n1\n");
    write("x=1/t/day=2026-01-02/zip=12/city=__HIVE_DEFAULT_PARTITION__/1.csv", "n\n2\n");
    write("x=1/t/day=2026-02-01/1.csv", "n,day\n3,2026-02-01\n");
    Reading reading = Reading.of(folder.resolve("x=1/t"));
    assertThat(reading.columns())
        .containsExactly("n BIGINT", "day DATE", "zip VARCHAR", "city VARCHAR");
    assertThat(reading.csv())
        .isEqualTo("n,day,zip,city\n1,2026-01-01,007,a/b+c%\n2,2026-01-02,12,\n3,2026-02-01,,\n");

    Call month =
        Call.of(Function.DATE_PART, Type.BIGINT, Literal.of("MONTH"), reading.column("day"));
    reading.where(Call.of(Function.EQUAL, Type.BOOLEAN, month, Literal.of(Type.BIGINT, 2)));
    assertThat(reading.pieces()).hasSize(1);
    assertThat(reading.select("n").csv()).isEqualTo("n\n3\n");
  }

  @Test
  void aDeclaredPartitionColumnComesFromItsFoldersWhateverTheFilesHold() throws IOException {
    write("t/d=NULL/a.csv", "n\n1\n");
    write("t/d=5/a.csv", "n\n2\n");
    assertThat(Reading.of(folder.resolve("t")).csv()).isEqualTo("n,d\n2,5\n1,\n");

    write("t/d=5/a.csv", "n,d\n2,ignored\n");
    var spec = new TableSpec(folder + "/t", null, List.of(), List.of(new Field("d", Type.INTEGER)));
    assertThat(new Reading(ObjectStores.fromEnvironment(), spec).csv()).isEqualTo("n,d\n2,5\n1,\n");
  }

  @Test
  void aPartitionWhoseNameStartsWithAnUnderscoreIsNotHidden() throws IOException {
    write("t/_day=1/a.csv", "n\n1\n");
    write("t/_day=1/_temporary/a.csv", "n\n2\n");
    write("t/_day=1/_x=1.csv", "n\n3\n");
    write("t/.staging=1/a.csv", "n\n4\n");
    assertThat(Reading.of(folder.resolve("t")).csv()).isEqualTo("n,_day\n1,1\n");
  }

  @Test
  void declarationsOverrideExtensionsAndInference() throws IOException {
    write("t/p=01/000000_0", "n\n1\n");
    assertThatThrownBy(() -> Reading.of(folder.resolve("t")))
        .hasMessageContaining("declare the format");
    TableSpec spec =
        new TableSpec(
            folder + "/t",
            TableFormat.CSV,
            List.of(new Field("n", Type.decimal(3, 1)), new Field("absent", Type.DATE)),
            List.of(new Field("p", Type.INTEGER)));
    Reading reading = new Reading(ObjectStores.fromEnvironment(), spec);
    assertThatThrownBy(reading::csv).hasMessageContaining("\"absent\" is declared, but no file");
    assertThat(reading.select("n", "p").csv()).isEqualTo("n,p\n1.0,1\n");
  }

  @Test
  void aTableWithoutFilesNeedsDeclaredColumns() {
    assertThatThrownBy(() -> Reading.of(folder))
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TABLE_NOT_FOUND));
    assertThat(Reading.of(folder, new Field("n", Type.BIGINT)).csv()).isEqualTo("n\n");
  }

  @Test
  void theGuardIsAskedBeforeAnyFileIsRead() throws IOException {
    write("t/a.parquet", "this would fail as damaged");
    Tables tables = new Tables(ObjectStores.fromEnvironment());
    assertThatThrownBy(
            () -> tables.pin(TableSpec.of(folder + "/t"), url -> !url.endsWith(".parquet")))
        .hasMessageContaining("Jobs may not read " + folder + "/t/a.parquet");
  }

  @Test
  void tinyFilesArePackedAndAColumnThatTheSampleMissedIsNotDropped() throws IOException {
    for (int i = 0; i < 4096; i++) {
      write("t/%04d.csv".formatted(i), i == 1 ? "n,rare,m\n1,2,3\n" : "n,m\n1,2\n");
    }
    Reading reading = Reading.of(folder.resolve("t"));
    assertThat(Splits.cut(reading.table(), reading.scan(), 1_000_000)).hasSizeBetween(2, 10);
    assertThatThrownBy(reading::csv).hasMessageContainingAll("0001.csv", "\"rare\"", "Declare");
    assertThat(reading.select("n").csv()).isEqualTo("n\n" + "1\n".repeat(4096));
  }

  @Test
  void aFinerTypeInAFileThatTheSampleMissedIsNotRounded() throws IOException {
    MemoryStore store = new MemoryStore();
    try (DuckFiles files = new DuckFiles(folder)) {
      byte[] usual = Files.readAllBytes(files.write("a.parquet", "SELECT 1.5 v", "FORMAT parquet"));
      byte[] finer =
          Files.readAllBytes(files.write("b.parquet", "SELECT 1.25 v", "FORMAT parquet"));
      for (int i = 0; i < 4096; i++) {
        store.put("s3://b/t/%04d.parquet".formatted(i), i == 1 ? finer : usual, Condition.ALWAYS);
      }
    }
    assertThatThrownBy(new Reading(store, TableSpec.of("s3://b/t"))::csv)
        .hasMessageContainingAll("0001.parquet", "DECIMAL(3,2) here", "Declare");
  }

  @Test
  void footersGiveRowsStatisticsAndEvenSplits() {
    try (DuckFiles files = new DuckFiles(folder)) {
      String query = "SELECT i id, 'k' || i % 5 kind FROM range(102400) t(i)";
      Reading reading = Reading.of(files.write("t.parquet", query, "ROW_GROUP_SIZE 10240"));
      ColumnStats ids = reading.table().stats().get("id");
      assertThat(reading.table().rows()).isEqualTo(102_400);
      assertThat(ids.max()).isEqualTo(Literal.of(Type.BIGINT, 102_399));
      assertThat(ids.distinct()).isEqualTo(102_400);
      assertThat(reading.table().stats().get("kind").distinct()).isEqualTo(5);
      assertThat(Splits.cut(reading.table(), reading.scan(), 30_000))
          .extracting(Splits.Cut::rows)
          .containsExactly(30_720L, 30_720L, 30_720L, 10_240L);
      reading.where(
          Call.of(
              Function.LESS, Type.BOOLEAN, reading.column("id"), Literal.of(Type.BIGINT, 10_241)));
      assertThat(Splits.whole(reading.table(), reading.scan()).rows()).isEqualTo(20_480);
    }
  }

  @Test
  void typesThatNoTypeHoldsAreRefusedByName() {
    try (DuckFiles files = new DuckFiles(folder)) {
      files.write("t/1.parquet", "SELECT 1 v", "FORMAT parquet");
      files.write("t/2.parquet", "SELECT DATE '2020-01-01' v", "FORMAT parquet");
      assertThatThrownBy(() -> Reading.of(folder.resolve("t")).csv())
          .hasMessageContainingAll("\"v\" is INTEGER in", "1.parquet", "DATE in", "2.parquet");
    }
  }

  @Test
  void aLayoutOfVersionOneStillOpens() {
    var schema = new TableSchema(List.of(new Field("id", Type.BIGINT)), 0);
    PinnedTable saved = new PinnedTable(schema, List.of(), 0, Map.of(), "AQIABgIIFBYNVA==");
    Bounds bounds =
        new Bounds(Literal.of(Type.BIGINT, -7), Literal.of(Type.BIGINT, 42), false, true);
    assertThat(Layout.unpack(saved))
        .isEqualTo(Map.of(3, List.of(new Layout.Group(4, 10, Map.of("id", bounds)))));
  }

  @ParameterizedTest
  @CsvSource({"b.parquet", "part-00001.snappy.parquet", "000001_0", "b.csv.gz"})
  void aPartOfNoBytesIsRefusedUnlessItsFormatAllowsThat(String name) throws IOException {
    write("t/a.csv", "n\n1\n");
    write("t/DONE", "");
    assertThat(Reading.of(folder.resolve("t")).csv()).isEqualTo("n\n1\n");
    write("t/" + name, "");
    assertThatThrownBy(() -> Reading.of(folder.resolve("t")))
        .hasMessageContainingAll(name, "no bytes");
  }

  @Test
  void anEmptyObjectThatMarksAFolderIsNoPart() {
    MemoryStore store = new MemoryStore();
    store.put("s3://b/t/2026", new byte[0], Condition.ALWAYS);
    store.put("s3://b/t/2026/a.csv", "n\n1\n".getBytes(UTF_8), Condition.ALWAYS);
    assertThat(new Reading(store, TableSpec.of("s3://b/t")).csv()).isEqualTo("n\n1\n");
  }

  @Test
  void aDeclaredColumnIsSoughtInEveryFile() {
    MemoryStore store = new MemoryStore();
    for (int i = 0; i < 4096; i++) {
      String text = i == 4001 || i == 1 ? "n,rare\n1,2\n" : "n\n1\n";
      store.put("s3://b/t/%04d.csv".formatted(i), text.getBytes(UTF_8), Condition.ALWAYS);
    }
    List<Field> declared =
        Stream.of("n", "rare", "raer").map(name -> new Field(name, Type.BIGINT)).toList();
    Reading reading =
        new Reading(
            store, new TableSpec("s3://b/t", null, declared, List.of(new Field("day", Type.DATE))));
    assertThat(reading.select("rare").csv().strip()).startsWith("rare\n\n2\n").endsWith("2");
    assertThatThrownBy(reading.select("raer")::csv).hasMessageContaining("\"raer\" is declared");
    assertThatThrownBy(reading.select("day")::csv).hasMessageContaining("day=VALUE");
  }

  @ParameterizedTest
  @CsvSource({"t", "t/a.csv"})
  void aFileThatIsReplacedInPlaceWithItsSizeAndTimeIsAnotherVersion(String url) throws IOException {
    write("t/a.csv", "old\n1\n");
    Path file = folder.resolve("t/a.csv");
    ObjectStore store = ObjectStores.fromEnvironment();
    Tables tables = new Tables(store);
    TableSpec spec = TableSpec.of(folder + "/" + url);
    PinnedFile before = tables.pin(spec).files().getFirst();
    FileTime modified = Files.getLastModifiedTime(file);
    write("t/a.csv", "new\n2\n");
    Files.setLastModifiedTime(file, modified);

    assertThat(tables.pin(spec).schema().columns()).containsExactly(new Field("new", Type.BIGINT));
    assertThatThrownBy(() -> store.read(before.url(), before.etag(), 0, new byte[1], 0, 1))
        .hasMessageContainingAll("was replaced", "mode, owner or links");
  }

  @Test
  void aLocalPinHasNoDeviceNumberAndOneOfTheFirstReleaseStillReads() throws IOException {
    write("a.csv", "n\n1\n");
    Path file = folder.resolve("a.csv");
    Reading reading = Reading.of(file);
    Map<String, Object> about = Files.readAttributes(file, "unix:*");
    long modified = Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS);
    long changed = ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    assertThat(reading.table().files().getFirst().etag())
        .isEqualTo("v2:%x-4-%x-%x".formatted((Long) about.get("ino"), modified, changed));

    PinnedFile old =
        new PinnedFile(
            file.toString(),
            4,
            "%x-4-%x".formatted(Objects.hashCode(about.get("fileKey")), modified));
    Versions.requireUnchanged(ObjectStores.fromEnvironment(), old);
    assertThat(reading.csv(List.of(new FilePiece(old, 0, 4)))).isEqualTo("n\n1\n");
  }

  @Test
  void aDeclaredKeyIsSoughtBeyondTheSample() throws IOException {
    write("t/a.jsonl", "{\"n\": 1}\n".repeat(1_200_000) + "{\"late\": 2}\n");
    Reading reading =
        Reading.of(
            folder.resolve("t"),
            new Field("n", Type.BIGINT),
            new Field("late", Type.BIGINT),
            new Field("never", Type.BIGINT));
    assertThat(reading.select("late").csv().endsWith("\n2\n")).isTrue();
    assertThatThrownBy(reading.select("never")::csv)
        .hasMessageContaining("\"never\" is declared, but no file");
  }
}
