package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.ViewCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names that are made, changed and listed beside what the pool may not use or cannot read. */
class CatalogNamesTest {
  @TempDir Path scratch;

  @Test
  void aViewWithALongHistoryIsRenamed() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run("CREATE VIEW lake.v AS SELECT -1 x");
      ((ViewCatalog) rig.server.tables())
          .loadView(TableIdentifier.of("lake", "v"))
          .updateProperties()
          .set("version.history.num-entries", "1000")
          .commit();
      for (int n = 0; n < 215; n++) {
        rig.run("CREATE OR REPLACE VIEW lake.v AS SELECT %d x".formatted(n));
      }
      rig.run("ALTER VIEW lake.v SET TBLPROPERTIES ('team' = 'pricing')");
      assertThat(rig.run("ALTER VIEW lake.v RENAME TO lake.w; SELECT * FROM lake.w"))
          .containsExactly("214");
    }
  }

  private static void forbid(ScriptRig rig, Predicate<String> forbidden) {
    forbid(rig, forbidden, StoreRequest::pass);
  }

  static void forbid(ScriptRig rig, Predicate<String> forbidden, StoreProxy.Rule others) {
    rig.proxy.follow(
        request ->
            forbidden.test(request.head() + new String(request.body(), UTF_8))
                ? request.reply(
                    403,
                    "{\"error\":{\"message\":\"Forbidden name\",\"type\":\"ForbiddenException\",\"code\":403}}")
                : others.answer(request));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET", "POST", "DELETE"})
  void aSchemaKeepsItsLetterCaseThoughHiddenOnesAreForbidden(String method) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      forbid(rig, request -> request.startsWith(method) && request.contains("daybreak_transit"));
      for (String name : List.of("Sales", "sales", "SALES")) {
        assertThat(rig.run("CREATE SCHEMA %s; SHOW SCHEMAS".formatted(name)))
            .containsExactlyInAnyOrder("lake", name);
        rig.run("DROP SCHEMA sales");
      }
    }
  }

  @Test
  void aSpellingThatTheCatalogRefusesIsNotTriedAgain() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      forbid(rig, request -> request.contains("[\"Sales\"]"));
      rig.refuses("CREATE SCHEMA Sales", "Forbidden name");
      assertThat(rig.run("CREATE SCHEMA sales; SHOW SCHEMAS")).containsExactly("lake", "sales");
    }
  }

  @Test
  void aDamagedViewOrFunctionFailsNoList() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run(
          """
          CREATE TABLE lake.t (n INT); CREATE VIEW lake.v AS SELECT 1 n;
          CREATE FUNCTION lake.f() RETURNS INT RETURN 1""");
      Files.writeString(Path.of(rig.folder, "lake/v/metadata/view.json"), "{");
      Files.writeString(Path.of(rig.folder, "lake/f/metadata/function.json"), "");
      assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,t,false", "lake,v,false");
      assertThat(rig.run("SHOW VIEWS IN lake")).containsExactly("lake,v,false");
      assertThat(rig.run("SHOW USER FUNCTIONS IN lake")).containsExactly("lake.f");
      assertThat(String.join("\n", rig.run("SHOW TABLE EXTENDED IN lake LIKE '*'")))
          .containsPattern("lake,v,false,\"[^\"]*Type: VIEW");
      rig.refuses("SELECT * FROM lake.v", "is damaged");
      rig.refuses("DROP SCHEMA lake CASCADE", "is damaged");
    }
  }
}
