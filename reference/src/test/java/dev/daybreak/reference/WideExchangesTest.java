package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Owners;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WideExchangesTest extends StagedQueries {
  private static final String TOTALS =
      "SELECT id, count(*) AS n, max(v) AS most FROM facts GROUP BY id";

  /** Seven is no divisor of the buckets. */
  @Test
  void eachOwnerReadsItsBucketsInAsManySplitsAsAnyOther() {
    List<Stage> stages = run(TOTALS, 7);
    Owners owners = stages.getFirst().program().owners();
    assertThat(owners.count()).isEqualTo(7);
    List<Slice> slices =
        stages.get(1).splits().stream().map(split -> split.slices().getFirst()).toList();
    assertThat(slices)
        .allMatch(
            slice ->
                owners.of(slice.fromBucket(), slice.fromBucket() + 1)
                    == owners.of(slice.toBucket() - 1, slice.toBucket()));
    var each =
        slices.stream()
            .collect(
                Collectors.groupingBy(
                    slice -> owners.of(slice.fromBucket(), slice.toBucket()),
                    Collectors.counting()));
    assertThat(each.values())
        .hasSize(7)
        .containsOnly(each.get(0))
        .allMatch(count -> count % 2 == 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          One worker                | 1  | SELECT id, max(v) AS most FROM facts GROUP BY id
          Few rows for each worker  | 60 | SELECT id, max(v) AS most FROM facts GROUP BY id
          Few groups                | 7  | SELECT tag, max(v) AS most FROM facts GROUP BY tag
          Rows that nothing combines | 7 | SELECT lag(id) OVER (PARTITION BY v ORDER BY id) AS x FROM facts
          """)
  void otherExchangesHaveNoOwners(String why, int workers, String sql) {
    assertThat(run(sql, workers))
        .as(why)
        .hasSizeGreaterThan(1)
        .allMatch(stage -> stage.program().owners() == null);
  }

  private static List<Stage> run(String sql, int workers) {
    List<Stage> stages = new ArrayList<>();
    Path output = write(sql, "parquet", SMALL, workers, stages);
    assertThat(duck.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
    return stages;
  }
}
