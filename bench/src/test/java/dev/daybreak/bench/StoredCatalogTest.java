package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.storage.store.Condition;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a leader leaves in a REST catalog and beside its tables. Never change these samples. */
class StoredCatalogTest {
  private static final String CREATED =
      "/lake/u/metadata/j1-catalog-6caeba44-4797-3281-a011-0e0c80ad5814.created";
  private static final String UNPUBLISHED = "daybreak_new_7b774effe46caeba4447901234567890";
  private static final TableIdentifier TABLE = TableIdentifier.parse("lake.t");

  private ScriptRig rig;
  private InMemoryCatalog catalog;
  private String uuid;

  @BeforeEach
  void open(@TempDir Path scratch) throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.REST, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 7 AS n");
    catalog = rig.server.tables();
    uuid = catalog.loadTable(TABLE).uuid().toString();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aRenameInTransitIsFinished() {
    var transit = Namespace.of("daybreak_transit_762168b8ff7bcb0faa0ca8c40123456789ab");
    catalog.createNamespace(
        transit,
        Map.ofEntries(
            Map.entry("daybreak.kind", "TABLE"),
            Map.entry("daybreak.from", "lake.t"),
            Map.entry("daybreak.to", "lake.u"),
            Map.entry("daybreak.uuid", uuid),
            Map.entry("daybreak.job-id", "j1")));
    catalog.renameTable(TABLE, TableIdentifier.of(transit, "t"));

    rig.refuses("ALTER TABLE %s.t RENAME TO lake.t".formatted(transit), "is half done");
    assertThat(catalog.listTables(transit)).hasSize(1);
    assertThat(rig.run("DESCRIBE lake.u; SELECT n FROM lake.u")).containsExactly("7");
  }

  @Test
  void aNotedTableIsPublished() {
    CatalogIntent creation = rig.intent("CREATE TABLE lake.u (n INT)");
    catalog.loadTable(TABLE).updateProperties().set("daybreak.created-by", "j1").commit();
    catalog.renameTable(TABLE, TableIdentifier.of("lake", UNPUBLISHED));
    put(CREATED, uuid + " " + UNPUBLISHED);

    rig.apply(creation, "j1", true);
    assertThat(catalog.loadTable(TableIdentifier.parse("lake.u")).uuid()).hasToString(uuid);
  }

  @Test
  void aWithdrawnOneIsNot() {
    CatalogIntent creation = rig.intent("CREATE TABLE lake.u (n INT)");
    put(CREATED, uuid + " " + UNPUBLISHED);
    put(CREATED + ".withdrawn", "");

    rig.apply(creation, "j1", true);
    assertThat(catalog.loadTable(TableIdentifier.parse("lake.u")).uuid().toString())
        .isNotEqualTo(uuid);
  }

  @Test
  void aDropIsKnownByItsNote() {
    var drop =
        new CatalogIntent.DropTable(
            "lake.u",
            IcebergUrl.inCatalog("lake.u", rig.folder + "/lake/u"),
            "9dd4e461-268c-3034-b5c8-564e155c67a6");
    assertThatThrownBy(() -> rig.apply(drop, "j1", true)).isInstanceOf(JobException.class);

    put("/lake/u/metadata/f9e17e7388023583879f263355a2159b.dropped", "j1");
    rig.apply(drop, "j1", true);
  }

  @Test
  void aFunctionIsAView() {
    catalog
        .buildView(TableIdentifier.parse("lake.daybreak_function_twice"))
        .withSchema(new Schema())
        .withDefaultNamespace(Namespace.of("lake"))
        .withQuery("spark", "(x INT) RETURNS INT RETURN x * 2")
        .create();

    assertThat(rig.run("SELECT lake.twice(n) FROM lake.t")).containsExactly("14");
  }

  private void put(String file, String text) {
    rig.stores.put(rig.folder + file, text.getBytes(UTF_8), Condition.ALWAYS);
  }
}
