package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.reference.Reference;
import dev.daybreak.script.Resources;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Who may use a stored view or function, and who sees its text. */
@ParameterizedClass
@EnumSource(names = {"WAREHOUSE", "REST"})
class StoredDefinitionUsersTest {
  @Parameter ScriptRig.Kind kind;
  @TempDir Path scratch;
  private ScriptRig rig;

  @BeforeEach
  void start() throws Exception {
    rig = new ScriptRig(kind, scratch);
    rig.run(
        """
        USE lake;
        CREATE TABLE t AS SELECT explode(array(1, 2)) AS n;
        CREATE VIEW v AS SELECT 4711 AS rate;
        CREATE FUNCTION priced(x INT) RETURNS INT RETURN x * 4711;
        CREATE FUNCTION above(least INT) RETURNS TABLE (m INT) RETURN SELECT n FROM t WHERE n > least
        """);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aJobWithAnOutputCallsStoredFunctions() throws IOException {
    for (Language language : Language.values()) {
      assertThat(job(language, "SELECT lake.priced(n) AS p FROM lake.t"))
          .containsExactly("p", "4711", "9422");
      assertThat(job(language, "SELECT m FROM lake.above(1)")).containsExactly("m", "2");
      assertThatThrownBy(() -> job(language, "SELECT lake.absent(n) FROM lake.t"))
          .hasMessageContaining("no function");
    }
  }

  @Test
  void aTeamThatMayOnlyWriteSeesNoText() {
    Resources all = rig.resourcesOver(rig.stores);
    Resources writer =
        Reflection.newProxy(
            Resources.class,
            (_, method, args) -> {
              if (method.getName().equals("checkRead")) {
                throw new JobException(ErrorCode.ACCESS_DENIED, "No grant to read " + args[0]);
              }
              return method.invoke(all, args);
            });

    for (String sql : List.of("SHOW CREATE TABLE lake.v", "DESCRIBE FUNCTION lake.priced")) {
      assertThat(rig.bind(sql).toString()).contains("4711");
      assertThatThrownBy(() -> rig.bind(sql, writer))
          .isInstanceOfSatisfying(
              JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ACCESS_DENIED));
    }
    assertThat(rig.bind("DESCRIBE EXTENDED lake.v").toString()).contains("4711");
    assertThat(rig.bind("DESCRIBE EXTENDED lake.v", writer).toString())
        .contains("rate")
        .doesNotContain("4711");
    assertThat(rig.bind("SHOW CREATE TABLE lake.t", writer).toString()).contains("CREATE TABLE");
  }

  private List<String> job(Language language, String sql) throws IOException {
    Path rows = scratch.resolve(UUID.randomUUID() + ".csv");
    Reference.run(
        sql,
        Map.of(),
        rows.toString(),
        rig.stores,
        Reference.Options.defaults()
            .withPool(1, 2, 256L << 20)
            .withCatalog(rig.catalog)
            .withEnvironment(new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), language)));
    return Files.readAllLines(rows);
  }
}
