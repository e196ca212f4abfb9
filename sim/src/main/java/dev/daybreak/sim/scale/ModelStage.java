package dev.daybreak.sim.scale;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.sim.scale.ModelDisk.Holding;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The truth about one stage: which of its splits some live machine holds. */
final class ModelStage {
  /** As the scheduler names it. */
  final StageId id;

  /** One of the jobs that have it, and its number there. */
  final JobSpec job;

  final int number;
  final JobSpec.StageSpec spec;
  final Map<ModelWorker, Holding> holdings = new LinkedHashMap<>();

  /** The machines that died holding some of it. */
  final List<String> deadHolders = new ArrayList<>();

  private final int[] copies;
  private final BitSet absent = new BitSet();
  private final BitSet everDone = new BitSet();

  ModelStage(StageId id, JobSpec job, int number) {
    this.id = id;
    this.job = job;
    this.number = number;
    spec = job.stages().get(number);
    copies = new int[spec.splits()];
    absent.set(0, copies.length);
  }

  long bytes(Range range) {
    return range.size() * spec.splitOutputBytes();
  }

  /** Returns the planned time of those of the splits that had never been done. */
  long done(Range range) {
    long micros = 0;
    for (int split = range.start(); split < range.end(); split++) {
      micros += everDone.get(split) ? 0 : spec.micros(split);
    }
    everDone.set(range.start(), range.end());
    return micros;
  }

  void count(ModelWorker holder, Range range, int change) {
    for (int split = range.start(); split < range.end(); split++) {
      copies[split] += change;
      absent.set(split, copies[split] == 0);
    }
    Holding holding = holdings.computeIfAbsent(holder, _ -> new Holding(holder, id));
    if (change > 0) {
      holder.disk.add(holding, (double) bytes(range));
    } else {
      holder.disk.remove(holding, (double) bytes(range));
    }
    if (holding.bytes < 1) {
      holdings.remove(holder);
    }
  }

  /** Where a run is: with the reader, if it has it. */
  @Nullable Holding holdingOf(Range range, ModelWorker reader) {
    var run = new RunId(id, range);
    return reader.holds(run)
        ? holdings.get(reader)
        : holdings.values().stream()
            .filter(h -> h.worker.holds(run) && reader.asks(h.worker, id))
            .findFirst()
            .orElse(null);
  }

  /** The splits that none of the holders has which the reader would ask. */
  List<Range> gaps(Range among, ModelWorker reader) {
    return reader.asksAllOf(this) ? gaps(among, absent) : gaps(among, absentFor(reader));
  }

  private BitSet absentFor(ModelWorker reader) {
    var lacking = new BitSet();
    lacking.set(0, copies.length);
    for (ModelWorker holder : holdings.keySet()) {
      if (reader.asks(holder, id)) {
        holder.runsOf(id).forEach(run -> lacking.clear(run.start(), run.end()));
      }
    }
    return lacking;
  }

  private static List<Range> gaps(Range among, BitSet absent) {
    List<Range> gaps = new ArrayList<>();
    for (int start = absent.nextSetBit(among.start()); start >= 0 && start < among.end(); ) {
      int end = Math.min(among.end(), absent.nextClearBit(start));
      gaps.add(new Range(start, end));
      start = absent.nextSetBit(end);
    }
    return gaps;
  }
}
