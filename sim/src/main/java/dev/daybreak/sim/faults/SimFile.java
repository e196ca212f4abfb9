package dev.daybreak.sim.faults;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.StageId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A file on a worker: a run, or some buckets of several runs. */
final class SimFile {
  final StageId stage;

  /** Set if it is a whole run, which outlives the process. */
  final @Nullable Range run;

  final Map<Range, long[]> rows = new TreeMap<>();
  final List<StageSummary.Result> results = new ArrayList<>();
  long bytes;

  /** A checksum would fail. */
  boolean corrupt;

  SimFile(StageId stage, @Nullable Range run) {
    this.stage = stage;
    this.run = run;
  }

  StageSummary summary() {
    long[] sums = requireNonNull(rows.get(requireNonNull(run)));
    return new StageSummary(sums, new long[Recipe.KEYS], List.of(), List.of(), List.of(), results);
  }
}
