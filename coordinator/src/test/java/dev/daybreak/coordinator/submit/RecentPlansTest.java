package dev.daybreak.coordinator.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.store.HeapBudget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentPlansTest {
  private static Query reader() {
    var table =
        new PinnedTable(
            new TableSchema(List.of(), 0),
            List.of(new PinnedFile("/lake/read/1.parquet", 1, "")),
            1,
            Map.of());
    return new Query(
        new Select(new Node.Values(List.of(), List.of()), List.of(), List.of(), List.of(), 0),
        Map.of("t", table),
        OutputFormat.CSV);
  }

  @Test
  void aLongDeletionKnowsEveryPlanThatWasMadeMeanwhile() {
    var nanos = new AtomicLong();
    var plans =
        new RecentPlans(
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    Blob blob = Blob.of("plan");
    plans.kept("before", reader(), blob);
    try (var deletion = plans.watch()) {
      plans.kept("during", reader(), blob);
      nanos.addAndGet(Duration.ofHours(1).toNanos());
      assertThat(deletion.await("/lake/read", Duration.ZERO).kept())
          .containsOnlyKeys("before", "during");
      try (var next = plans.watch()) {
        assertThat(next.await("/lake/read", Duration.ZERO).kept()).isEmpty();
      }
      plans.kept("last", reader(), blob);
      assertThat(deletion.await("/lake/read", Duration.ZERO).kept()).containsKey("last");
    }
  }

  @ParameterizedTest
  @CsvSource({"/lake/read,2", "/lake/other,1"})
  void aSlowPlanHoldsUpNoDeletionAndIsMadeAgainIfItReadsThatFolder(String folder, int tries) {
    Query query = reader();
    var plans = new RecentPlans();
    var made = new AtomicInteger();
    var _ =
        plans.planning(
            () -> {
              if (made.incrementAndGet() == 1) {
                assertThat(plans.await(folder, Duration.ZERO).made()).isEmpty();
              }
              return query;
            },
            List::of);
    assertThat(made).hasValue(tries);
    assertThat(plans.await(folder, Duration.ZERO).made()).containsExactly(query);
  }

  @ParameterizedTest
  @CsvSource({"true,INPUT_CHANGED,2", "false,INPUT_CHANGED,1", "true,STORE_UNAVAILABLE,1"})
  void aFailureCountsUnlessADeletionMayHaveCausedIt(boolean deletes, ErrorCode code, int tries) {
    var plans = new RecentPlans();
    var made = new AtomicInteger();
    assertThatThrownBy(
            () ->
                plans.<Query>planning(
                    () -> {
                      if (made.incrementAndGet() == 1 && deletes) {
                        assertThat(plans.await("/lake/read", Duration.ZERO).made()).isEmpty();
                      }
                      throw new JobException(code, "Try " + made);
                    },
                    List::of))
        .hasMessage("Try " + tries);
  }

  @Test
  void aTryThatIsRepeatedGivesBackItsMemory() {
    var plans = new RecentPlans();
    var made = new AtomicInteger();
    boolean hasRoom =
        new HeapBudget(1000, 100)
            .keeping(
                "team",
                () -> {
                  int tries =
                      plans.planning(
                          () -> {
                            HeapBudget.current().take(60);
                            if (made.incrementAndGet() == 1) {
                              assertThat(plans.await("/lake/read", Duration.ZERO).made()).isEmpty();
                              throw new JobException(
                                  ErrorCode.INPUT_CHANGED, "A manifest is gone.");
                            }
                            return made.get();
                          },
                          _ -> List.of());
                  assertThat(tries).isEqualTo(2);
                  return HeapBudget.current().tryTake(40);
                });
    assertThat(hasRoom).isTrue();
  }
}
