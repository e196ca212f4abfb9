package dev.daybreak.worker.control;

import dev.daybreak.plan.stage.Owners;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToWorker;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one owner of a stage's buckets has taken in so far. It only spares the tasks that read those
 * buckets their fetching: each still checks its own cover, and fetches what that lacks.
 */
final class Intake {
  /** What one holder has sent. */
  static final class Sent {
    final List<Range> runs = new ArrayList<>();

    /** The size of its runs when it last sent some. */
    long offeredBytes;
  }

  final StageState stage;
  final int owner;

  /** Disjoint runs, in files that have arrived. No task waits for its gaps. */
  final Need taken;

  /** The holders that have yet to be asked, by name. */
  final Map<String, ToWorker.TakeIn.Offer> offers = new LinkedHashMap<>();

  final Map<String, Sent> sent = new HashMap<>();

  /** The bytes expected of each holder that is being asked. */
  final Map<String, Long> asking = new HashMap<>();

  /** The buckets that tasks have come for. */
  final BitSet read = new BitSet();

  /** Of its folds. */
  int priority;

  int fetchPriority;

  /** The sum of {@link #asking}. */
  long comingBytes;

  /** Of the files in {@link #taken}, by whether a fold made them. */
  long foldedBytes;

  long unfoldedBytes;

  /** Whether its rows can be folded. */
  final boolean folds;

  /** The unfolded bytes of its last fold, if that came to nothing. */
  long failedBytes;

  @Nullable Blob folding;

  Intake(Blobs blobs, StageState stage, Owners owners, ToWorker.Own order, boolean folds) {
    this.stage = stage;
    this.owner = order.owner();
    this.folds = folds;
    taken =
        new Need(
            blobs,
            stage,
            owners.firstBucket(owner),
            owners.firstBucket(owner + 1),
            new Range(0, order.splits()),
            Command.Purpose.TASK);
  }

  /** The end of the buckets from this one on that lie within one intake, or outside them all. */
  static int nextEdge(StageState stage, int fromBucket, int toBucket) {
    int edge = toBucket;
    for (Intake intake : stage.intakes.values()) {
      int next =
          intake.taken.fromBucket > fromBucket ? intake.taken.fromBucket : intake.taken.toBucket;
      edge = next > fromBucket ? Math.min(edge, next) : edge;
    }
    return edge;
  }

  boolean serves(Need need) {
    return taken.splits.contains(need.splits)
        && taken.fromBucket <= need.fromBucket
        && need.toBucket <= taken.toBucket;
  }

  int width() {
    return taken.toBucket - taken.fromBucket;
  }

  long bytes() {
    return comingBytes + foldedBytes + unfoldedBytes;
  }

  boolean isBusy() {
    return folding != null || !asking.isEmpty();
  }

  /** The needs that wait for it. */
  List<Need> readers() {
    return stage.needs.stream().filter(need -> equals(need.intake)).toList();
  }

  void keep(Blob blob, List<Range> runs) {
    if (!runs.isEmpty()) {
      runs.forEach(run -> taken.add(run, blob));
      count(blob, blob.bytes);
    }
  }

  void lose(Blob blob) {
    if (taken.blobs().contains(blob)) {
      count(blob, -blob.bytes);
      taken.remove(blob, _ -> true);
    }
  }

  private void count(Blob blob, long bytes) {
    if (blob.folded) {
      foldedBytes += bytes;
    } else {
      unfoldedBytes += bytes;
    }
  }
}
