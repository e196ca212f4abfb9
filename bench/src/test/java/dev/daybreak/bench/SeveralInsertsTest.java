package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another writer comes before or between the commits of a statement's inserts. */
class SeveralInsertsTest {
  private ScriptRig rig;

  @BeforeEach
  void start(@TempDir Path scratch) throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.REST, scratch);
    rig.run(
        "USE lake; CREATE TABLE s AS SELECT 1 AS v; CREATE TABLE a (v INT); CREATE TABLE b AS SELECT 8 AS v");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private void atFirstCommit(String rival) {
    var came = new AtomicBoolean();
    rig.proxy.follow(
        request -> {
          if (new String(request.body(), UTF_8).contains("add-snapshot") && !came.getAndSet(true)) {
            rig.run("USE lake; " + rival);
          }
          return request.pass();
        });
  }

  @Test
  void theInsertsThatAreLeftReadTheSameRows() {
    atFirstCommit("INSERT INTO b VALUES (9); INSERT INTO s VALUES (2)");
    assertThat(
            rig.run(
                "USE lake; FROM s INSERT INTO a SELECT v INSERT OVERWRITE b SELECT v; SELECT * FROM a, b"))
        .containsExactly("1,1");
    assertThat(rig.run("SELECT * FROM lake.s")).containsExactly("1", "2");
  }

  @Test
  void anOverwriteOfTheSourceLosesNoRowThatItHasNotRead() {
    atFirstCommit("INSERT INTO s VALUES (2)");
    rig.refuses(
        "USE lake; FROM s INSERT INTO a SELECT v INSERT OVERWRITE s SELECT v + 10",
        "first 1 insert(s) have been committed");
    assertThat(rig.run("SELECT * FROM lake.a, lake.s")).containsExactly("1,1", "1,2");
  }

  @Test
  void anEmptyTargetIsKnownUnderASecondName() {
    rig.tables.put("seen", TableSpec.of("catalog:lake.a"));
    atFirstCommit("INSERT INTO a VALUES (1)");
    assertThat(
            rig.run(
                "INSERT INTO lake.a SELECT 1 WHERE NOT EXISTS (SELECT * FROM seen); SELECT * FROM lake.a"))
        .containsExactly("1");
  }

  @Test
  void aLaterInsertThatReadsItsTargetNoticesARival() {
    atFirstCommit("INSERT INTO b VALUES (1)");
    rig.refuses(
        "USE lake; FROM s INSERT INTO a SELECT v INSERT INTO b SELECT v WHERE v NOT IN (SELECT v FROM b)",
        "first 1 insert(s)");
    assertThat(rig.run("SELECT * FROM lake.b")).containsExactly("1", "8");
  }
}
