package dev.daybreak.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;

/** Runs queries over tables in a test's folder, and changes those as another engine would. */
final class TestTable implements AutoCloseable {
  final DuckDb duck = DuckDb.open();
  final ObjectStores store = ObjectStores.fromEnvironment();
  final Path root;
  private final Path folder;
  private int files;

  TestTable(Path folder) {
    this.folder = folder;
    root = folder.resolve("table");
  }

  String url() {
    return IcebergUrl.of(root.toString());
  }

  /** The answer as CSV, without its header. The table is {@code t}. */
  List<String> query(String sql) {
    String output = folder.resolve("answer-" + files++ + ".csv").toString();
    Reference.run(sql, Map.of("t", TableSpec.of(url())), output, store, options());
    return new String(store.get(output).orElseThrow().bytes(), UTF_8).lines().skip(1).toList();
  }

  List<String> expected(String sql) {
    return duck.rows(sql).stream()
        .map(
            row ->
                row.stream()
                    .map(value -> value == null ? "" : value)
                    .collect(Collectors.joining(",")))
        .toList();
  }

  void write(String sql, TableWrite.Mode mode, String... partitionBy) {
    write(sql, new TableWrite(mode, List.of(partitionBy)), options());
  }

  void write(String sql, TableWrite how, Reference.Options options) {
    Reference.run(sql, Map.of("t", TableSpec.of(url())), url(), how, store, options);
  }

  /** Writes, and does something else just before the first file whose name ends so is put. */
  void writeInterrupted(String sql, TableWrite.Mode mode, String ending, Runnable meanwhile) {
    writeInterrupted(sql, mode, ending, _ -> meanwhile.run());
  }

  /** The same, with that file's URL. */
  void writeInterrupted(
      String sql, TableWrite.Mode mode, String ending, Consumer<String> meanwhile) {
    var due = new AtomicBoolean(true);
    ObjectStore interrupted =
        storeThatFirst(
            (method, url) -> {
              if (method.equals("put") && url.endsWith(ending) && due.getAndSet(false)) {
                aside(() -> meanwhile.accept(url));
              }
            });
    var how = new TableWrite(mode, List.of());
    Reference.run(sql, Map.of("t", TableSpec.of(url())), url(), how, interrupted, options());
    assertThat(due).isFalse();
  }

  /** On another thread, as that of a write is bound to the folder that it judged. */
  static void aside(Runnable work) {
    CompletableFuture.runAsync(work, Thread::startVirtualThread).join();
  }

  /** The store, which first gives each call's name and URL to this. */
  ObjectStore storeThatFirst(BiConsumer<String, String> before) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              before.accept(method.getName(), arguments[0].toString());
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  Path metadata(String name) {
    return root.resolve("metadata").resolve(name);
  }

  static Reference.Options options() {
    return Reference.Options.defaults().withPool(1, 2, 256 << 20);
  }

  /** How many files a scan with this filter opens. */
  long filesRead(String filter) {
    Set<String> read = new HashSet<>();
    Reference.run(
        "SELECT count(*) FROM t WHERE " + filter,
        Map.of("t", TableSpec.of(url())),
        folder.resolve("answer-" + files++ + ".csv").toString(),
        store,
        options()
            .withOnStage(
                stage ->
                    stage.splits().stream()
                        .flatMap(split -> split.parts().stream())
                        .flatMap(part -> part.pieces().stream())
                        .forEach(piece -> read.add(piece.file().url()))));
    return read.size();
  }

  Table create(Schema schema, PartitionSpec spec, int version) {
    Map<String, String> properties = Map.of(TableProperties.FORMAT_VERSION, "" + version);
    new Operations()
        .commit(null, TableMetadata.newTableMetadata(schema, spec, "file:" + root, properties));
    return table();
  }

  Table table() {
    return new BaseTable(new Operations(), "t");
  }

  /** Has DuckDB write a file, with these field ids unless they are empty. */
  Path parquet(String sql, String ids) {
    Path file = folder.resolve("file-" + files++ + ".parquet");
    duck.execute(
        "COPY (%s) TO %s (ROW_GROUP_SIZE 4096%s)"
            .formatted(sql, DuckDb.quote(file), ids.isEmpty() ? "" : ", FIELD_IDS {" + ids + "}"));
    return file;
  }

  DataFiles.Builder dataFile(Table table, Path file) {
    return DataFiles.builder(table.spec())
        .withPath("file:" + file)
        .withFileSizeInBytes(file.toFile().length())
        .withRecordCount(Long.parseLong(duck.value("SELECT count(*) FROM " + DuckDb.quote(file))));
  }

  List<DataFile> liveFiles() {
    List<DataFile> live = new ArrayList<>();
    table().newScan().includeColumnStats().planFiles().forEach(task -> live.add(task.file()));
    live.sort(Comparator.comparing(DataFile::location));
    return live;
  }

  @Override
  public void close() {
    duck.close();
    store.close();
  }

  private final class Operations implements TableOperations {
    private int version() {
      int version = 0;
      while (Files.exists(Path.of(fileOf(version + 1)))) {
        version++;
      }
      return version;
    }

    private String fileOf(int version) {
      return metadataFileLocation("v" + version + ".metadata.json");
    }

    @Override
    public TableMetadata current() {
      return TableMetadataParser.read(io(), fileOf(version()));
    }

    @Override
    public TableMetadata refresh() {
      return current();
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
      TableMetadataParser.write(next, io().newOutputFile(fileOf(version() + 1)));
    }

    @Override
    public FileIO io() {
      return new LocalIo();
    }

    @Override
    public String metadataFileLocation(String name) {
      return root + "/metadata/" + name;
    }

    @Override
    public LocationProvider locationProvider() {
      return LocationProviders.locationsFor(root.toString(), Map.of());
    }
  }

  @SuppressWarnings("serial")
  private static final class LocalIo implements FileIO {
    @Override
    public InputFile newInputFile(String path) {
      return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      return org.apache.iceberg.Files.localOutput(path.replaceFirst("^file:", ""));
    }

    @Override
    public void deleteFile(String path) {
      assertThat(Path.of(path).toFile().delete()).isTrue();
    }
  }
}
