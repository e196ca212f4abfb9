package dev.daybreak.sim.scale;

import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The truth about one stage: which of its splits some live machine holds. */
final class ModelStage {
  final JobSpec job;
  final int number;
  final JobSpec.StageSpec spec;
  final Stage plan;
  final Map<ModelWorker, Long> bytesHeld = new LinkedHashMap<>();

  /** The machines that died holding some of it. */
  final List<String> deadHolders = new ArrayList<>();

  private @Nullable List<Range> gaps;
  private final int[] copies;
  private final BitSet absent = new BitSet();

  ModelStage(JobSpec job, int number) {
    this.job = job;
    this.number = number;
    spec = job.stages().get(number);
    plan = job.plan(number);
    copies = new int[spec.splits()];
    absent.set(0, copies.length);
  }

  long bytes(Range range) {
    return range.size() * spec.splitOutputBytes();
  }

  void count(ModelWorker holder, Range range, int change) {
    gaps = null;
    for (int split = range.start(); split < range.end(); split++) {
      copies[split] += change;
      absent.set(split, copies[split] == 0);
    }
    long held = bytesHeld.getOrDefault(holder, 0L) + change * bytes(range);
    if (held > 0) {
      bytesHeld.put(holder, held);
    } else {
      bytesHeld.remove(holder);
    }
  }

  List<Range> gaps() {
    if (gaps != null) {
      return gaps;
    }
    gaps = new ArrayList<>();
    for (int start = absent.nextSetBit(0); start >= 0; ) {
      int end = absent.nextClearBit(start);
      gaps.add(new Range(start, end));
      start = absent.nextSetBit(end);
    }
    return gaps;
  }
}
