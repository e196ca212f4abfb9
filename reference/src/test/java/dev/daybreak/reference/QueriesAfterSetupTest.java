package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.Environment;
import dev.daybreak.testkit.KnownIssue;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueriesAfterSetupTest {
  @Test
  void aQueryWithAnOutputMayFollowAViewInDuckDbsDialect() {
    var duckDb = new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of());
    String sql = "CREATE TEMP VIEW v AS SELECT 1 AS n; FROM v";
    KnownIssue.shows(
        "night-refuses-query-after-setup",
        "is one SELECT query",
        () -> assertThat(duckDb.parse(sql).definitions()).hasSize(1));
  }
}
