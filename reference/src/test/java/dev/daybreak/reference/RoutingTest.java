package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Sink;
import org.junit.jupiter.api.Test;

class RoutingTest extends StagedQueries {
  @Test
  void aJobThatMeetsNoTablesLayoutIsRoutedReversiblyThroughout() {
    String sql =
        """
        WITH t AS (SELECT v, count(*) AS n FROM facts GROUP BY v)
        SELECT region, sum(a.n * b.n)::BIGINT AS n
        FROM t a JOIN t b ON a.v = b.v + 1 JOIN owners ON owners.k = b.v GROUP BY region""";
    assertThat(run(sql).stream().map(stage -> stage.program().sink()))
        .filteredOn(Sink.Hash.class::isInstance)
        .hasSizeGreaterThan(1)
        .allMatch(sink -> ((Sink.Hash) sink).reversible());
  }
}
