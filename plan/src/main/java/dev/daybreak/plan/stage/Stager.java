package dev.daybreak.plan.stage;

import dev.daybreak.plan.Query;
import java.util.Map;

/** Cuts a query into stages, a few at a time, as the sizes of earlier ones become known. Pure. */
public interface Stager {
  /** What is left of a query before any stage. */
  Remainder start(Query query);

  /**
   * The stages that can start now, which may be none. Call it after {@link #start}, and again
   * whenever another of the remainder's inputs is complete, but never while a step is being logged.
   *
   * @param complete by stage: the summaries of those of the remainder's inputs that are complete
   */
  Step advance(
      Query query, Remainder remainder, Map<Integer, StageSummary> complete, PoolShape pool);
}
