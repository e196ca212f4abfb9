package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.Resources;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A team that may write only the schema {@code mine} creates tables with a LOCATION. */
class LocationGrantsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE %s (a INT) LOCATION '%s'",
        "CREATE TABLE %s LOCATION '%s' AS SELECT 1 AS a"
      })
  void aFolderOfItsOwnGivesNoNameInAnotherSchema(String create, @TempDir Path scratch)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      rig.run("CREATE SCHEMA mine");
      Resources all = rig.resourcesOver(rig.stores);
      Resources team =
          Reflection.newProxy(
              Resources.class,
              (_, method, args) -> {
                if (method.getName().matches("writable|checkWrite")
                    && !args[0].toString().contains("/mine/")) {
                  throw new JobException(ErrorCode.ACCESS_DENIED, "Not granted");
                }
                return method.invoke(all, args);
              });
      String folder = rig.folder + "/mine/elsewhere";

      assertThat(rig.bind(create.formatted("mine.t", folder), team)).isNotNull();
      assertThatThrownBy(() -> rig.bind(create.formatted("lake.t", folder), team))
          .hasMessageContaining("may not write lake.t");
    }
  }
}
