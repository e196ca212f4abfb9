package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Compares the statements that change rows with the tables that they left in real Spark. */
class SparkChangesTest {
  private static final String GIVEN = "given ";
  private static final String REWRITE = "Write coalesce(x IN (SELECT …), false)";
  private static final Environment ENVIRONMENT =
      new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK);

  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> eachScriptLeavesSparksRows() throws IOException {
    return scriptsOf("spark/changes.txt");
  }

  @TestFactory
  Stream<DynamicTest> aDefinitionIsFollowed() throws IOException {
    return scriptsOf("spark/definitions.txt");
  }

  @TestFactory
  Stream<DynamicTest> aTableTakesRowsAsOneOfItsDeclaredFormat() throws IOException {
    return scriptsOf("spark/formats.txt");
  }

  @TestFactory
  Stream<DynamicTest> aViewKeepsItsMeaning() throws IOException {
    return scriptsOf("spark/views.txt");
  }

  @TestFactory
  Stream<DynamicTest> aCachedViewHasSparksClock() throws IOException {
    return scriptsOf("spark/caches.txt");
  }

  @TestFactory
  Stream<DynamicTest> aNotReachesAnInWhereSparkBringsIt() throws IOException {
    return Stream.concat(scriptsOf("spark/flags.txt"), scriptsOf("spark/flag-shapes.txt"));
  }

  @Test
  void aValueBesideAFlagDoesNotMultiplyWithEachSelectList() throws IOException {
    String rows = "SELECT double(id) AS x, id IN (SELECT 1L) AS f FROM range(2)";
    for (int i = 0; i < 25; i++) {
      rows = "SELECT if(x > 0, x, -x) AS x, f FROM (%s)".formatted(rows);
    }
    assertThat(answer("SELECT int(x) AS x, NOT f AS u FROM (%s)".formatted(rows)))
        .isEqualTo("x,u | [0,true;1,false]");
  }

  @Test
  void aFlagInDoubtFailsOnlyOnAnUnknownRowAndItsRewriteWorks() throws IOException {
    String query =
        "SELECT n FROM (SELECT n, array(%s) s FROM VALUES (1), (3), (%s) v(n)) WHERE NOT s[0]";
    String test = "n IN (SELECT id FROM range(2))";
    assertThat(answer(query.formatted(test, "4"))).isEqualTo("n | [3;4]");
    assertThatThrownBy(() -> answer(query.formatted(test, "NULL"))).hasMessageContaining(REWRITE);
    assertThat(answer(query.formatted("coalesce(" + test + ", false)", "NULL")))
        .isEqualTo("n | [;3]");
  }

  @TestFactory
  Stream<DynamicTest> aQueryFollowsSparksRulesAndNotDuckDbs() throws IOException {
    return scriptsOf("spark/rules.txt");
  }

  private Stream<DynamicTest> scriptsOf(String file) throws IOException {
    List<String> all = ExpectedRows.lines(file).toList();
    String given =
        all.stream()
            .filter(line -> line.startsWith(GIVEN))
            .map(line -> line.substring(GIVEN.length()) + ";\n")
            .collect(Collectors.joining());
    return Lists.partition(all.stream().filter(line -> !line.startsWith(GIVEN)).toList(), 2)
        .stream()
        .map(
            pair ->
                DynamicTest.dynamicTest(
                    pair.getFirst(), () -> check(given, pair.getFirst(), pair.getLast().strip())));
  }

  @Test
  void theManualsExampleGivesWhatItShows() throws IOException {
    List<String> blocks =
        Splitter.onPattern("```\\w*\n")
            .splitToList(Files.readString(Path.of("../docs/changing-tables.md")));
    assertThat(run(blocks.get(1))).hasContent(blocks.get(3));
  }

  private void check(String given, String script, String expected) throws IOException {
    if (script.endsWith("-- in doubt")) {
      assertThatThrownBy(() -> answer(given + script), "%s", script).hasMessageContaining(REWRITE);
    } else if (expected.equals("fails") || script.endsWith("-- refused")) {
      assertThatThrownBy(() -> answer(given + script), "%s", script)
          .isInstanceOf(JobException.class);
    } else {
      // CSV does not show the types.
      assertThat(answer(given + script))
          .as("%s", script)
          .isEqualTo(expected.replaceFirst(" \\| .*? \\| ", " | "));
    }
  }

  private Path run(String sql) throws IOException {
    Path own = Files.createTempDirectory(folder, "case");
    Path output = own.resolve("out.csv");
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      ReferenceScript.run(
          sql,
          Map.of(),
          output.toString(),
          store,
          TestTable.options()
              .withEnvironment(ENVIRONMENT)
              .withCatalog(Catalog.warehouse(store, own.resolve("lake").toString())));
    }
    return output;
  }

  private String answer(String sql) throws IOException {
    List<String> lines =
        Files.readAllLines(run(sql)).stream().map(line -> line.replace("\"", "")).toList();
    return lines.getFirst()
        + " | "
        + lines.stream().skip(1).sorted().collect(Collectors.joining(";", "[", "]"));
  }
}
