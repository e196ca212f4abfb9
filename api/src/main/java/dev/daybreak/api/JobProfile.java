package dev.daybreak.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;

/**
 * What a job did.
 *
 * @param plan the optimised plan, as text; empty until the inputs are pinned
 * @param redone what lost workers made it do again
 * @param slotWaitS since its first task, the time in which none ran for lack of slots
 */
public record JobProfile(
    String plan,
    List<StageProfile> stages,
    List<Redo> redone,
    @JsonSetter(nulls = Nulls.AS_EMPTY) double slotWaitS) {
  public static final JobProfile EMPTY = new JobProfile("", List.of(), List.of(), 0);

  /** The loss of a worker that held some of the job, and what it cost this job. */
  public record Redo(Instant at, String worker, String text) {}
}
