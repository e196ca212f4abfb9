package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** A folder of Parquet tables, one folder each, which both Daybreak and DuckDB can query. */
final class Warehouse implements AutoCloseable {
  /**
   * {@code -Dsample.scale} multiplies the big sample table, until it spills and fills many batches.
   */
  static final int SCALE = Integer.getInteger("sample.scale", 1);

  /** One process with plenty of memory: the fewest stages. */
  static final Reference.Options PLAIN = Reference.Options.defaults().withPool(1, 2, 1L << 30);

  /** In this shape every scan that could read a shared exchange does. */
  static final Reference.Options SHARING =
      PLAIN.withPool(5, 2, 64L << 20).withSizing(new Sizing(24L * SCALE));

  /** Pools and sizes under which small tables are shuffled, split and spilled as large ones are. */
  static final List<Reference.Options> SHAPES =
      List.of(
          PLAIN,
          PLAIN.withPool(3, 2, 4L << 20).withSizing(new Sizing(16L * SCALE)),
          PLAIN.withPool(8, 1, 64L << 20).withSizing(new Sizing(300L * SCALE)),
          SHARING);

  final DuckDb db;
  private final Path scratch;
  private final ObjectStores stores = ObjectStores.fromEnvironment();
  private final Map<String, TableSpec> tables = new TreeMap<>();

  /** DuckDB gets a copy of the tables, so that its Parquet reader plays no part. */
  Warehouse(Path folder, Path scratch, int threads) throws IOException {
    this(folder, scratch, threads, "TABLE");
  }

  private Warehouse(Path folder, Path scratch, int threads, String tableOrView) throws IOException {
    this.scratch = scratch;
    this.db = DuckDb.open(threads);
    for (String name : tableNames(folder)) {
      tables.put(name, TableSpec.of(folder.resolve(name).toString()));
      db.execute(
          "CREATE %s \"%s\" AS FROM read_parquet(%s)"
              .formatted(tableOrView, name, DuckDb.quote(folder.resolve(name, "*.parquet"))));
    }
  }

  /** For tables that may be too large to copy. */
  static Warehouse overFiles(Path folder, Path scratch) throws IOException {
    return new Warehouse(folder, scratch, 2, "VIEW");
  }

  static List<String> tableNames(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children
          .filter(Files::isDirectory)
          .map(child -> child.getFileName().toString())
          .toList();
    }
  }

  static HashCode digest(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256());
  }

  /** What Daybreak wrote. */
  record Output(Answer answer, HashCode digest) {}

  Output run(String sql, Reference.Options options) throws IOException {
    Path file = scratch.resolve(UUID.randomUUID() + ".parquet");
    try {
      write(sql, file, options);
      return new Output(Answer.read(db, file), digest(file));
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** The lines of the output as CSV. */
  List<String> csv(String sql) throws IOException {
    Path file = scratch.resolve(UUID.randomUUID() + ".csv");
    write(sql, file, PLAIN);
    return Files.readAllLines(file);
  }

  void write(String sql, Path output, Reference.Options options) {
    write(sql, output.toString(), options);
  }

  void write(String sql, String output, Reference.Options options) {
    Stager stager = new AdaptiveStager(options.sizing());
    Reference.run(
        sql,
        tables,
        output,
        stores,
        options,
        options.sizing().equals(SHARING.sizing()) ? new SharingStager(stager) : stager);
  }

  /** Asserts that the query gives DuckDB's answer, with the same bytes in every shape. */
  Output check(String sql, List<Reference.Options> shapes) throws IOException {
    Answer expected = Answer.expected(db, sql);
    Output first = null;
    for (Reference.Options shape : shapes) {
      Output output = run(sql, shape);
      first = first == null ? output : first;
      assertThat(expected.difference(output.answer))
          .as("%s\non %d workers", sql, shape.workers())
          .isEmpty();
      assertThat(output.digest)
          .as("%s\nthe bytes on %d workers", sql, shape.workers())
          .isEqualTo(first.digest);
    }
    return first;
  }

  /** Creates the tables of {@code tables.sql}, with values that depend on the seed. */
  static void writeSampleTables(Path folder, long seed) throws IOException {
    try (DuckDb db = DuckDb.open(1)) {
      for (String table : List.of("big", "mid", "few", "zero")) {
        Files.createDirectories(folder.resolve(table));
      }
      db.execute(
          resource("dev/daybreak/reference/tables.sql")
              .replace("{folder}", folder.toString())
              .replace("{more}", Integer.toString(3000 * (SCALE - 1)))
              .replace("{seed}", Long.toString(seed)));
    }
  }

  static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(name), StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    db.close();
    stores.close();
  }
}
