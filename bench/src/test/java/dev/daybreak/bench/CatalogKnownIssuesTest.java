package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.Bound;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.testkit.KnownIssue;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The open bugs of tables and catalogs. */
class CatalogKnownIssuesTest {

  @TempDir Path scratch;

  @Test
  void aHardLinkLeavesAPinnedFileAsItWas() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      Path file = Files.writeString(scratch.resolve("input.csv"), "n\n1\n");
      rig.tables.put("t", TableSpec.of(file.toString()));
      Supplier<String> pin =
          () ->
              ((Bound.Rows) rig.bind("SELECT * FROM t"))
                  .query()
                  .tables()
                  .get("t")
                  .files()
                  .getFirst()
                  .etag();
      String pinned = pin.get();
      assertThat(pin.get()).isEqualTo(pinned);

      Files.createLink(scratch.resolve("backup"), file);
      KnownIssue.shows(
          "chmod-fails-reader", "expected", () -> assertThat(pin.get()).isEqualTo(pinned));
    }
  }

  @Test
  void aFailedJobsVersionGoesInAStoreThatDeletesOnNoCondition() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.BUCKET, scratch)) {
      rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
      Interrupted.Fault emptying =
          call -> {
            rig.stores
                .list(rig.folder + "/lake/t/", 100)
                .forEach(file -> rig.stores.delete(file.url()));
            return call.call();
          };
      ObjectStore heedless =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (method.getName().equals("delete")) {
                  rig.stores.delete((String) arguments[0]);
                  return null;
                }
                try {
                  return method.invoke(rig.stores, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });
      assertThatThrownBy(
              () ->
                  Interrupted.run(
                      rig,
                      heedless,
                      "INSERT INTO lake.t VALUES (2)",
                      Interrupted.COMMIT,
                      1,
                      emptying))
          .hasMessageContaining("no table");
      KnownIssue.shows(
          "failed-jobs-version-stays",
          "v2.metadata.json",
          () -> assertThat(rig.files("t")).isEmpty());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE lake.t AS SELECT 1 AS n, DROP TABLE lake.t",
    "CREATE TABLE lake.t (n INT), ALTER TABLE lake.t RENAME TO u",
    "CREATE VIEW lake.t AS SELECT 1 AS n, DROP VIEW lake.t"
  })
  void aCreationSucceedsThoughAnotherJobTakesItAwayAtOnce(String creation, String rival)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      var published = new AtomicBoolean();
      rig.proxy.follow(
          request -> {
            byte[] reply = request.pass();
            if (request.target().endsWith("/rename") && !published.getAndSet(true)) {
              rig.run(rival);
            }
            return reply;
          });
      KnownIssue.shows(
          "own-drop-doubts-creation", "may have (been committed|changed)", () -> rig.run(creation));
    }
  }

  /** The control makes the schema again before the creation is swept. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCreationThatLosesItsSchemaLeavesNoData(boolean control) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      var dropped = new AtomicBoolean();
      rig.proxy.follow(
          request -> {
            if (!new String(request.body(), UTF_8).contains("assert-create")
                || dropped.getAndSet(true)) {
              return request.pass();
            }
            rig.run("DROP SCHEMA lake CASCADE");
            byte[] refusal = request.pass();
            if (control) {
              rig.run("CREATE SCHEMA lake");
            }
            return refusal;
          });
      assertThatThrownBy(() -> rig.run("CREATE TABLE lake.t AS SELECT 1 AS n"))
          .isInstanceOf(JobException.class);

      Runnable noData = () -> assertThat(rig.files("t")).noneMatch(n -> n.endsWith(".parquet"));
      if (control) {
        noData.run();
      } else {
        KnownIssue.shows("cascade-keeps-creations-files", "parquet", noData::run);
      }
    }
  }
}
