package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Rates;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.coordinator.witness.MarkFolder;
import dev.daybreak.coordinator.witness.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeniedTest {
  private static CoordinatorConfig denying(String entry) {
    var members = List.of(new Member("c", "127.0.0.1", 1, 2, 3));
    Path dir = Path.of("/node");
    return new CoordinatorConfig(
        "c",
        dir,
        members,
        "/state",
        dir,
        "",
        List.of(),
        Map.of(),
        List.of(entry),
        Rates.UNKNOWN,
        null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://lake/hr/*",
        "iceberg:s3://lake/hr",
        "s3://lake//hr",
        "s3://lake/x/../hr",
        "S3://lake/hr",
        "s3://lake/hr ",
        "file:///hr",
        "/hr/*"
      })
  void anEntryThatWouldCloseNothingIsRefused(String entry) {
    assertThatThrownBy(() -> denying(entry)).hasMessageContaining("would close nothing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://lake/{hr,legal}", "s3://lake/h?", "s3://lake/h[q-s]"})
  void anEntryThatMayBeAGlobClosesBothReadings(String entry) {
    PathGuard guard = denying(entry).guard();
    for (String folder : List.of("s3://lake/hr", entry)) {
      assertThatThrownBy(() -> guard.checkRead(folder + "/pay.csv", null))
          .hasMessageContaining("closed to jobs");
    }
    guard.checkRead("s3://lake/hrs/pay.csv", null);
  }

  @Test
  void noJobMayUseAPoolsMark() {
    PathGuard guard = denying("s3://lake/hr").guard();
    String mark = MarkFolder.urlIn("s3://lake", "s3://lake/state", "pool");
    assertThatThrownBy(() -> guard.checkRead(mark + "/0-1-1-1", null))
        .hasMessageContaining("closed to jobs");
    assertThatThrownBy(() -> guard.checkWrite(mark + "/9-9-9-9", null))
        .hasMessageContaining("closed to jobs");
  }

  @Test
  void aGlobMayLieBelowAFolderWithBracketsInItsName() {
    PathGuard guard = denying("s3://lake/x [2026]/sec-?").guard();
    assertThatThrownBy(() -> guard.checkRead("s3://lake/x [2026]/sec-1/a.csv", null))
        .hasMessageContaining("closed to jobs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sec-?/x [2026]            | sec-1/x [2026]      | sec-1/x [2025]
          sec-?/x [2026]            | sec-1/x 2           | sec-1/x 2026
          x [202?]                  | x [2026]            | x [2016]
          x {/sec-?/y}              | x {/sec-1/y}        | x {/sec-12/y}
          x {/sec-[12]/y}           | x {/sec-1/y}        | x {/sec-3/y}
          sec-? [2026]              | sec-1 [2026]        | sec-12 [2026]
          [ab]/x [2026]/[cd]        | a/x [2026]/d        | a/x [2026]/e
          {hr,legal [old]}/{draft}  | legal [old]/{draft} | legal/{draft}
          sec-?/x [2026-01]         | sec-1/x [2026-01]   | sec-1/x 2
          sec-?/x [/y {/z []        | sec-1/x [/y {/z []  | sec-1/x [/y
          sec-?/a\\b                | sec-1/a\\b          | sec-1/a
          """)
  void eachBracketMayStandForItself(String entry, String closed, String open) {
    PathGuard guard = denying("s3://lake/" + entry).guard();
    assertThatThrownBy(() -> guard.checkRead("s3://lake/" + closed + "/a.csv", null))
        .hasMessageContaining("closed to jobs");
    guard.checkRead("s3://lake/" + open + "/a.csv", null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://lake/hr", "s3a://lake/hr//", "s3://lake"})
  void anyOtherCloses(String entry) {
    PathGuard guard = denying(entry).guard();
    assertThatThrownBy(() -> guard.checkRead("s3://lake/hr/pay.csv", null))
        .hasMessageContaining("closed to jobs");
  }
}
