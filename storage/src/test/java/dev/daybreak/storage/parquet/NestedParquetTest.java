package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.DuckDbParquetTest.test;
import static dev.daybreak.testkit.DuckDb.quote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.store.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.Type.Repetition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists, maps and structs are read as other programs wrote them, and DuckDB reads Daybreak's. */
class NestedParquetTest {
  @TempDir static Path folder;
  static DuckFiles files;

  @BeforeAll
  static void start() {
    files = new DuckFiles(folder);
    files.db.execute("CREATE TABLE t AS " + DuckFiles.nested(12_000));
  }

  @AfterAll
  static void stop() {
    files.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION snappy",
        "COMPRESSION zstd, PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 0"
      })
  void theyAreReadWholeAndFiltered(String options) {
    Reading reading =
        Reading.of(files.write("all.parquet", "FROM t", "ROW_GROUP_SIZE 5000, " + options));
    files.assertSame(reading.csv(), "FROM t");

    reading.where(test(Function.LESS, reading.column("tiny"), Literal.of(Type.TINYINT, -100)));
    files.assertSame(reading.csv(), "FROM t WHERE tiny < -100");

    Expr ids =
        Call.of(Function.MODULO, Type.BIGINT, reading.column("id"), Literal.of(Type.BIGINT, 5001));
    reading.where(test(Function.LESS, ids, Literal.of(Type.BIGINT, 3))).withMemory(100_000);
    files.assertSame(reading.csv(), "FROM t WHERE id % 5001 < 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ['a'] | list_transform(range(130), lambda x: repeat('abcdefghij', 100 + x % 3))
          ['a'] | [repeat('abcdefghij', 13000)]
          [0] | range(20000)
          {n: 0, s: 'a'} | {n: i, s: repeat('abcdefghij', 13000)}
          """)
  void longValuesAfterShortOnesComeInShortBatches(String brief, String lengthy) {
    String query =
        "SELECT if(i < 3000, %s, %s) AS v FROM range(3100) r(i)".formatted(brief, lengthy);
    Reading reading = Reading.of(files.write("uneven.parquet", query, "FORMAT parquet"));
    reading.forEach(
        reading.pieces(),
        batch -> {
          int[] lengths = ((StringColumn) batch.column(0)).lengths();
          assertThat(Arrays.stream(lengths, 0, batch.rows()).sum()).isLessThan(2 << 20);
        });
    files.assertSame(reading.csv(), query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"FROM t", "SELECT i, range(i % 3 // 2 * 1000000) AS long FROM range(7) t(i)"})
  void duckDbReadsThemAsTheyWereWritten(String query) throws IOException {
    Reading reading = Reading.of(files.write("in.parquet", query, "FORMAT parquet"));
    byte[] bytes = reading.encode(OutputFormat.PARQUET, reading.pieces());
    Path out = Files.write(folder.resolve("out.parquet"), bytes);
    files.assertSame(files.csv("FROM " + quote(out)), query);
    Reading again = Reading.of(out);
    assertThat(again.encode(OutputFormat.PARQUET, again.pieces())).isEqualTo(bytes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          repeated int32 c;                                                            | [1, 2]
          repeated group c { required int32 x; repeated int32 y; }                     | [{'x': 1, 'y': [2, 3]}, {'x': 4, 'y': [5, 6]}]
          optional group c (LIST) { repeated int32 array; }                            | [1, 2]
          optional group c (LIST) { repeated group bag { optional int32 array_element; } } | [1, 2]
          required group c (LIST) { repeated group list { required int32 item; } }     | [1, 2]
          optional group c (LIST) { repeated group array { required int32 x; } }       | [{'x': 1}, {'x': 2}]
          optional group c (LIST) { repeated group c_tuple { required int32 x; } }     | [{'x': 1}, {'x': 2}]
          optional group c (LIST) { repeated group e { required int32 x; optional int32 y; } } | [{'x': 1, 'y': 2}, {'x': 3, 'y': 4}]
          optional group c (LIST) { repeated group array (LIST) { repeated int32 array; } } | [[1, 2], [3, 4]]
          optional group c (MAP) { repeated group map (MAP_KEY_VALUE) { required int32 key; optional int32 value; } } | {1=2, 3=4}
          optional group c (MAP_KEY_VALUE) { repeated group map { optional int32 k; required int32 v; } } | {1=2, 3=4}
          optional group c (MAP) { repeated group key_value { required int32 key; } }  | [1, 2]
          """)
  void olderFormsAreReadAsTheSpecificationSays(String column, String value) throws IOException {
    var schema = MessageTypeParser.parseMessageType("message m { %s }".formatted(column));
    Path file = folder.resolve("old.parquet");
    for (WriterVersion version : WriterVersion.values()) {
      try (var writer =
          ExampleParquetWriter.builder(new LocalOutputFile(file))
              .withType(schema)
              .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
              .withWriterVersion(version)
              .build()) {
        Group row = new SimpleGroup(schema);
        fill(row, new AtomicInteger());
        writer.write(row);
      }
      assertThat(Reading.of(file).csv()).isEqualTo("c\n\"%s\"\n".formatted(value));
    }
  }

  /** Gives each repeated field two values, and each other field one. */
  private static void fill(Group group, AtomicInteger last) {
    for (var field : group.getType().getFields()) {
      for (int left = field.isRepetition(Repetition.REPEATED) ? 2 : 1; left > 0; left--) {
        if (field.isPrimitive()) {
          group.add(field.getName(), last.incrementAndGet());
        } else {
          fill(group.addGroup(field.getName()), last);
        }
      }
    }
  }

  @Test
  void fieldsAreMatchedByNameAndWidened() {
    files.write("grown/1.parquet", "SELECT {a: 1, tags: []} AS s", "FORMAT parquet");
    files.write("grown/2.parquet", "SELECT {b: true, tags: ['x'], A: 2.5} AS s", "FORMAT parquet");
    files.write("grown/3.parquet", "SELECT NULL AS s", "FORMAT parquet");
    files.assertSame(
        Reading.of(folder.resolve("grown")).csv(),
        "FROM (VALUES ({a: 1.0, tags: [], b: NULL}), ({a: 2.5, tags: ['x'], b: true}), (NULL)) t(s)");
  }

  private static Field listOf(Field... fields) {
    return new Field("s", Type.array(Type.struct(List.of(fields))));
  }

  @Test
  void aFieldThatIsNotUsedIsNotFetched() throws IOException {
    String rows = "SELECT [{n: i %% 2, text: %s}, NULL][:i %% 3] AS s FROM range(30000) t(i)";
    byte[] file =
        Files.readAllBytes(
            files.write("wide.parquet", rows.formatted("md5(i::TEXT)"), "FORMAT parquet"));
    var store = new MemoryStore();
    store.put("s3://b/t.parquet", file, Condition.ALWAYS);
    Reading reading =
        new Reading(store, TableSpec.of("s3://b/t.parquet"))
            .pinnedWith(listOf(new Field("n", Type.BIGINT), new Field("text", Type.UNTYPED)));
    files.assertSame(reading.csv(), rows.formatted("NULL"));
    assertThat(store.bytesRead).hasValueLessThan(file.length / 5);
  }

  @Test
  void aFileWithNoUsedFieldStillGivesLengthsAndNulls() {
    String rows = "SELECT [%s, NULL][:i %% 3] AS s FROM range(9) t(i)";
    Path file = files.write("other.parquet", rows.formatted("{old: [1, 2]}"), "FORMAT parquet");
    Field wanted = listOf(new Field("added", Type.DATE));
    files.assertSame(Reading.of(file, wanted).csv(), rows.formatted("{added: NULL}"));
    assertThatThrownBy(() -> Reading.of(file).pinnedWith(wanted).csv())
        .hasMessageContaining("a field \"old\" that the sampled files lack");
  }

  @Test
  void aListIsNoStructAndNoText() {
    Path file = files.write("list.parquet", "SELECT [1] AS s", "FORMAT parquet");
    for (Field declared :
        List.of(new Field("s", Type.VARCHAR), listOf(new Field("n", Type.BIGINT)))) {
      assertThatThrownBy(() -> Reading.of(file, declared).csv())
          .hasMessageContainingAll("\"s\"", "cannot become");
    }
  }
}
