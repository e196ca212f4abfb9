package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.reference.LocalResources;
import dev.daybreak.reference.Reference;
import dev.daybreak.reference.ReferenceScript;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.Resources;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.StatementBinder;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogSettings;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.S3Settings;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A warehouse or a REST catalog with the schema {@code lake}, and scripts that run in this process.
 */
final class ScriptRig implements AutoCloseable {
  enum Kind {
    WAREHOUSE,
    BUCKET,
    REST
  }

  final EmbeddedS3 s3;
  final ObjectStores stores;
  final String folder;
  final Catalog catalog;
  final Map<String, TableSpec> tables = new TreeMap<>();
  final EmbeddedCatalog server;
  final StoreProxy proxy;
  private final Path scratch;

  ScriptRig(Kind kind, Path scratch) throws Exception {
    this.scratch = scratch;
    s3 = kind == Kind.BUCKET ? EmbeddedS3.start(scratch.resolve("s3")) : null;
    stores =
        s3 == null
            ? ObjectStores.fromEnvironment()
            : ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()));
    folder = (s3 == null ? scratch.toRealPath() : s3.createBucket("lake")) + "/warehouse";
    server = kind == Kind.REST ? new EmbeddedCatalog(folder, "lake", 0) : null;
    proxy = server == null ? null : new StoreProxy(server.uri());
    catalog = catalogOver(stores);
    run("CREATE SCHEMA IF NOT EXISTS lake");
  }

  Catalog catalogOver(ObjectStore store) {
    return server == null
        ? Catalog.warehouse(store, folder)
        : new Catalog(CatalogSettings.of(proxy.endpoint().toString()));
  }

  /** The last statement's rows as lines of CSV, without the header. */
  List<String> run(String script) {
    return run(Language.SPARK, script).stream().skip(1).toList();
  }

  /** The same, with the header. */
  List<String> run(Language language, String script) {
    Path rows = scratch.resolve(UUID.randomUUID() + ".csv");
    var options =
        Reference.Options.defaults()
            .withPool(1, 2, 256L << 20)
            .withCatalog(catalog)
            .withEnvironment(new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), language));
    ReferenceScript.run(script, tables, rows.toString(), stores, options);
    try {
      return Files.exists(rows) ? Files.readAllLines(rows) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Bound bind(String statement) {
    return bind(statement, resourcesOver(stores));
  }

  Bound bind(String statement, Resources resources) {
    return bind(statement, SessionState.INITIAL, resources);
  }

  Bound bind(String statement, SessionState session, Resources resources) {
    var environment = new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), Language.SPARK);
    return StatementBinder.bind(
        new StatementText(statement, 1, 1), session, environment, resources, OutputFormat.CSV);
  }

  /** As it comes back from the log. */
  CatalogIntent intent(String statement) {
    return Stored.decode(
        Stored.encode(((Bound.CatalogChange) bind(statement)).intent()), CatalogIntent.class);
  }

  /** Carries it out while these queries are running. */
  void apply(CatalogIntent intent, String job, boolean again, Query... running) {
    CatalogChanges.apply(
        intent,
        new Attempt(job, again),
        resourcesOver(stores),
        folder -> TableNeeds.of(Stream.of(running), folder));
  }

  Resources resourcesOver(ObjectStore store) {
    return new LocalResources(store, catalogOver(store), tables);
  }

  void refuses(String script, String cause) {
    assertThatThrownBy(() -> run(script))
        .as(script)
        .isInstanceOf(JobException.class)
        .hasMessageContaining(cause);
  }

  /** As a gateway that strips the Idempotency-Key. */
  static byte[] passWithoutKey(StoreRequest request) throws IOException {
    String head = request.head().replaceFirst("(?i)Idempotency-Key:.*\r\n", "");
    return new StoreRequest(request.store(), head, request.body()).pass();
  }

  /** The names of the files in a table's folder. */
  List<String> files(String table) {
    return stores.list(folder + "/lake/" + table + "/", Integer.MAX_VALUE).stream()
        .map(file -> file.url().substring(file.url().lastIndexOf('/') + 1))
        .toList();
  }

  @Override
  public void close() {
    if (server != null) {
      try {
        proxy.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      server.close();
    }
    stores.close();
    if (s3 != null) {
      s3.close();
    }
  }
}
