package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.api.Account;
import dev.daybreak.api.PoolEvent;
import dev.daybreak.api.SlotSeconds;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One thing in the {@link Ledger}. It replaces any earlier entry about the same. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Entry {
  record Event(PoolEvent event) implements Entry {}

  /**
   * A worker that has registered with some leader.
   *
   * @param goneAt null unless it is down
   * @param stopped whether it was drained before it went
   */
  record Worker(
      String name,
      String address,
      @Nullable String rack,
      int slots,
      @Nullable Instant goneAt,
      boolean stopped)
      implements Entry {}

  /** For how long an unfinished job has run, by its leaders' monotonic clocks. */
  record Ran(String job, double seconds) implements Entry {}

  /** The workers that may keep something of an unfinished job, with their incarnations. */
  record Holders(String job, Map<String, Long> workers) implements Entry {}

  /**
   * How an unfinished job stood, for the next leader to show until it has timed the job itself.
   *
   * @param slotWaitS under all leaders so far
   * @param lateEnd its forecast when it was found to be late; null if it is not
   */
  record Standing(String job, double progress, double slotWaitS, @Nullable Instant lateEnd)
      implements Entry {}

  /**
   * What a stage has taken under all leaders so far, with its running tasks' time up to then.
   *
   * @param splitsMade those that were done for the first time
   */
  record Stage(
      String job,
      int id,
      boolean shared,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int splitsMade,
      int splitsRedone,
      @Nullable Instant startedAt,
      @Nullable Instant finishedAt,
      SlotSeconds slotS,
      double medianTaskS,
      double maxTaskS,
      Account account)
      implements Entry {}
}
