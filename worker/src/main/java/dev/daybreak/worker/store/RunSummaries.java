package dev.daybreak.worker.store;

import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.StageSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Merges the summaries of stored runs, with only a few of them in memory at once. */
public final class RunSummaries {
  /** A disk that takes longer over one request is slow. */
  private static final Duration SLOW = Duration.ofSeconds(5);

  private static final int AT_ONCE = 64;

  private final FileStore store;
  private List<StageSummary> parts = new ArrayList<>();
  private long sinceNanos = System.nanoTime();

  public RunSummaries(FileStore store) {
    this.store = store;
  }

  /**
   * Adds a run's summary, or throws {@link dev.daybreak.task.run.CorruptRunException}.
   *
   * @param whenSlow is run every few seconds for as long as the reading takes
   */
  public void add(long file, Runnable whenSlow) {
    parts.add(store.summary(file));
    if (parts.size() == AT_ONCE) {
      parts = new ArrayList<>(List.of(StageSummary.merge(parts)));
    }
    if (System.nanoTime() - sinceNanos > SLOW.toNanos()) {
      sinceNanos = System.nanoTime();
      whenSlow.run();
    }
  }

  public PackedSummary pack(int mostSamples) {
    return PackedSummary.of(StageSummary.merge(parts), mostSamples);
  }
}
