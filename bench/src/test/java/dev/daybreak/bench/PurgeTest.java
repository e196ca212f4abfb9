package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.storage.iceberg.TableNeeds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code DROP TABLE … PURGE} in a REST catalog. */
class PurgeTest {
  private static final String SETUP =
      "CREATE TABLE lake.t AS SELECT 1 AS n; INSERT OVERWRITE lake.t VALUES (2)";
  private static final String PURGE = "DROP TABLE lake.t PURGE";

  @TempDir Path scratch;

  private ScriptRig rigAt(String name) throws Exception {
    var rig = new ScriptRig(ScriptRig.Kind.REST, Files.createDirectory(scratch.resolve(name)));
    rig.run(SETUP);
    return rig;
  }

  private static List<String> tableFiles(ScriptRig rig) {
    return rig.files("t").stream().filter(name -> name.matches(".*(parquet|avro|purged)")).toList();
  }

  private static boolean sweep(ScriptRig rig, CatalogIntent intent) {
    return CatalogChanges.sweep(intent, "job", rig.resourcesOver(rig.stores), _ -> TableNeeds.NONE);
  }

  @Test
  void onlyPurgeDeletesFilesAndOnlyThatTables() throws Exception {
    try (var rig = rigAt("one")) {
      rig.run("DROP TABLE lake.t");
      List<String> first = tableFiles(rig);
      assertThat(first).isNotEmpty();
      rig.run(SETUP + ";" + PURGE);
      assertThat(tableFiles(rig)).isEqualTo(first);
      rig.refuses(
          "CREATE TABLE lake.t TBLPROPERTIES ('gc.enabled' = 'false') AS SELECT 1 AS n;" + PURGE,
          "gc.enabled");
    }
  }

  /** If the catalog heeds no keys, the copies can drop a newer table. Its files must stay. */
  @Test
  void aStalledServersCopiesOfItDeleteNoFile() throws Exception {
    try (var rig = rigAt("one")) {
      List<StoreRequest> copies = new CopyOnWriteArrayList<>();
      rig.proxy.follow(
          request -> {
            if (!request.method().equals("GET")) {
              copies.add(request);
            }
            return ScriptRig.passWithoutKey(request);
          });
      rig.run(PURGE);
      rig.proxy.follow(ScriptRig::passWithoutKey);
      rig.run(SETUP);
      List<String> newer = tableFiles(rig);
      for (StoreRequest copy : copies) {
        ScriptRig.passWithoutKey(copy);
      }
      assertThat(copies).isNotEmpty().noneMatch(each -> each.target().contains("Requested=true"));
      assertThat(tableFiles(rig)).isEqualTo(newer);
    }
  }

  @Test
  void theNextLeaderFinishesItAfterAnyLostReply() throws Exception {
    for (int n = 1; ; n++) {
      try (var rig = rigAt("at" + n)) {
        CatalogIntent intent = rig.intent(PURGE);
        var left = new AtomicInteger(n);
        rig.proxy.follow(
            request -> {
              if (left.get() == 0) {
                return request.reply(403, "Cut off");
              }
              byte[] reply = request.pass();
              return !request.method().equals("GET") && left.decrementAndGet() == 0
                  ? request.reply(504, "Lost")
                  : reply;
            });
        try {
          rig.apply(intent, "job", false);
          assertThat(n).isGreaterThan(3);
          return;
        } catch (JobException _) {
          rig.proxy.follow(StoreRequest::pass);
        }
        rig.apply(intent, "job", true);
        assertThat(tableFiles(rig)).isEmpty();

        rig.run("CREATE TABLE lake.t AS SELECT 7 AS n");
        rig.apply(intent, "job", true);
        assertThat(sweep(rig, intent)).isFalse();
        assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
      }
    }
  }

  @Test
  void aTableWhoseDropWasRefusedKeepsItsFilesUnderAnyName() throws Exception {
    try (var rig = rigAt("one")) {
      CatalogIntent intent = rig.intent(PURGE);
      rig.proxy.follow(
          request ->
              request.method().equals("DELETE") && request.target().contains("/tables/")
                  ? request.reply(403, "No")
                  : request.pass());
      assertThatThrownBy(() -> rig.apply(intent, "job", false)).isInstanceOf(JobException.class);
      rig.proxy.follow(StoreRequest::pass);
      rig.run("ALTER TABLE lake.t RENAME TO lake.u");
      assertThat(sweep(rig, intent)).isFalse();
      assertThat(rig.run("SELECT * FROM lake.u")).containsExactly("2");
    }
  }

  @Test
  void aPinnedFileGoesOnlyOnceItsJobHasEnded() throws Exception {
    try (var rig = rigAt("one")) {
      Query reader = ((Bound.Rows) rig.bind("SELECT * FROM lake.t")).query();
      CatalogIntent intent = rig.intent(PURGE);
      rig.apply(intent, "job", false, reader);
      assertThat(tableFiles(rig)).singleElement().asString().endsWith(".parquet");
      assertThat(sweep(rig, intent)).isFalse();
      assertThat(tableFiles(rig)).isEmpty();
    }
  }
}
