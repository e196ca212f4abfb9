package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.KeyBucket;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Settings of tables, catalogs and buckets that are either followed or refused by name. */
class ForeignSettingsTest {
  @TempDir Path scratch;

  @Test
  void theLayoutForObjectStoresPutsAHashBeforeEachName() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      assertThat(
              rig.run(
                  """
          CREATE TABLE lake.t TBLPROPERTIES ('write.object-storage.enabled' = 'true') AS SELECT 1 AS n;
          CREATE OR REPLACE TABLE lake.t AS SELECT 2 AS n;
          INSERT INTO lake.t VALUES (3), (4); DELETE FROM lake.t WHERE n = 3; SELECT * FROM lake.t"""))
          .containsExactly("2", "4");
      assertThat(rig.files("t"))
          .filteredOn(name -> name.endsWith(".parquet"))
          .hasSize(4)
          .allMatch(name -> name.matches("[01]{20}-.*") && KeyBucket.ofFile(name) != null);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"write.data.path", "write.object-storage.path", "write.metadata.path"})
  void anotherFolderForNewFilesIsRefused(String key) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      String elsewhere = "TBLPROPERTIES ('%s' = '%s/other')".formatted(key, rig.folder);
      rig.refuses("CREATE TABLE lake.t %s AS SELECT 1 AS n".formatted(elsewhere), key);
      rig.run("CREATE TABLE lake.t AS SELECT 1 AS n; ALTER TABLE lake.t SET " + elsewhere);
      rig.refuses("INSERT INTO lake.t VALUES (2)", key);
      rig.refuses("UPDATE lake.t SET n = 2", key);
      rig.refuses("CREATE OR REPLACE TABLE lake.t AS SELECT 2 AS n", key);

      String own = rig.folder + "/lake/t/" + (key.contains("metadata") ? "metadata" : "data/");
      rig.run("ALTER TABLE lake.t SET TBLPROPERTIES ('%s' = '%s')".formatted(key, own));
      assertThat(rig.run("INSERT INTO lake.t VALUES (2); SELECT * FROM lake.t"))
          .containsExactly("1", "2");
    }
  }

  @Test
  void aCatalogThatWantsSignaturesIsRefused() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.proxy.follow(
          request ->
              request.reply(403, "{}", "x-amzn-ErrorType: MissingAuthenticationTokenException"));
      rig.refuses("SELECT * FROM lake.t", "needs AWS SigV4");
      rig.proxy.follow(
          request ->
              request.reply(
                  200, "{\"defaults\": {\"rest.sigv4-enabled\": \"true\"}, \"overrides\": {}}"));
      assertThatThrownBy(() -> rig.bind("SELECT * FROM lake.t"))
          .hasMessageContaining("needs AWS SigV4");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"config\": {\"s3.remote-signing-enabled\": \"true\"}",
        "\"storage-credentials\": [{\"prefix\": \"/\", \"config\": {\"s3.access-key-id\": \"k\"}}]"
      })
  void aTableThatNeedsTheCatalogsKeysIsRefused(String offer) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
      var table = (BaseTable) rig.server.tables().loadTable(TableIdentifier.parse("lake.t"));
      String reply =
          "{\"metadata\": %s, %s}"
              .formatted(TableMetadataParser.toJson(table.operations().current()), offer);
      rig.proxy.follow(
          request ->
              request.target().contains("/tables/t?") ? request.reply(200, reply) : request.pass());
      assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1");

      var closed =
          (ObjectStore)
              Proxy.newProxyInstance(
                  ObjectStore.class.getClassLoader(),
                  new Class<?>[] {ObjectStore.class},
                  (_, _, _) -> {
                    throw new StoreException(StoreException.Kind.REFUSED, "Access denied");
                  });
      for (String sql : List.of("SELECT * FROM lake.t", "INSERT INTO lake.t VALUES (2)")) {
        assertThatThrownBy(() -> rig.bind(sql, rig.resourcesOver(closed)))
            .hasMessageContaining("vended credentials");
      }
    }
  }

  @Test
  void aDirectoryBucketIsNotWritten() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.BUCKET, scratch)) {
      String url = "s3://lake--use1-az4--x-s3/t.csv";
      assertThatThrownBy(() -> rig.stores.put(url, "n".getBytes(UTF_8), Condition.ALWAYS))
          .hasMessageContaining("directory buckets");
      assertThatThrownBy(() -> rig.stores.createUpload(url, "job"))
          .hasMessageContaining("directory buckets");
    }
  }
}
