package dev.daybreak.api;

import java.time.Instant;
import java.util.List;

/**
 * What a job did.
 *
 * @param plan the optimised plan, as text; empty until the inputs are pinned
 * @param redone what lost workers made it do again
 */
public record JobProfile(String plan, List<StageProfile> stages, List<Redo> redone) {
  public static final JobProfile EMPTY = new JobProfile("", List.of(), List.of());

  /** The splits of one stage that were lost with one worker. */
  public record Redo(Instant at, String worker, int stage, int splits) {}
}
