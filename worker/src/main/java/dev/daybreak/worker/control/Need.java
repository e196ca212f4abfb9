package dev.daybreak.worker.control;

import dev.daybreak.protocol.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some buckets of a range of a stage's splits, and the cover of them that has been put together so
 * far. Tasks that want the same share one.
 *
 * <p>Invariant: the parts are disjoint and lie within the splits. So they are an exact cover just
 * when their sizes add up.
 */
final class Need {
  final StageState stage;
  final int fromBucket;
  final int toBucket;
  final Range splits;
  final Command.Purpose purpose;

  int tasks;

  /** That of the latest task to want it. */
  int priority;

  /** The planner's estimate of its size. */
  long expectedBytes;

  /** For a broadcast: the leader's pings since a task last ended with it. */
  int idlePings;

  /** The holders that may be sending its blocks along with their lists. */
  final Set<Holder> asking = new HashSet<>();

  /** Set while it waits for the end of what this owner of its buckets has under way. */
  @Nullable Intake intake;

  /** Whether it began with runs that were taken in, which their holders must not send again. */
  boolean primed;

  private final Blobs blobs;
  // A stage may have 300,000 runs, so each takes a reference and some bits, and no object.
  private final Map<Blob, List<Range>> runs = new LinkedHashMap<>();
  private final BitSet covered = new BitSet();
  private final Set<Blob> awaited = new HashSet<>();
  private int coveredSplits;

  Need(
      Blobs blobs,
      StageState stage,
      int fromBucket,
      int toBucket,
      Range splits,
      Command.Purpose purpose) {
    this.blobs = blobs;
    this.stage = stage;
    this.fromBucket = fromBucket;
    this.toBucket = toBucket;
    this.splits = splits;
    this.purpose = purpose;
  }

  boolean hasGaps() {
    return coveredSplits < splits.size();
  }

  /** Whether its gaps should be filled now. */
  boolean isHungry() {
    return hasGaps() && tasks > 0 && intake == null;
  }

  boolean isLocal() {
    return !hasGaps() && awaited.isEmpty();
  }

  boolean awaits(Blob blob) {
    return awaited.contains(blob);
  }

  /** Those that owe it blocks or a list. A broadcast has none, since it may come through others. */
  Stream<Holder> awaitedHolders() {
    if (purpose == Command.Purpose.BROADCAST) {
      return Stream.empty();
    }
    Stream<Holder> listing =
        isHungry()
            ? stage.holders.values().stream()
                .filter(holder -> holder.state == Holder.State.ASKED || asking.contains(holder))
            : Stream.empty();
    return Stream.concat(awaited.stream().flatMap(blob -> Stream.ofNullable(blob.source)), listing);
  }

  /** Whether a run lies wholly in a gap. */
  boolean fits(Range run) {
    if (!splits.contains(run)) {
      return false;
    }
    for (int split = run.start(); split < run.end(); split++) {
      if (covered.get(split)) {
        return false;
      }
    }
    return true;
  }

  void add(Range run, Blob blob) {
    if (!fits(run)) {
      throw new IllegalStateException("Splits " + run + " would count twice in " + stage.id);
    }
    if (!runs.containsKey(blob)) {
      blobs.retain(blob);
    }
    runs.computeIfAbsent(blob, _ -> new ArrayList<>(1)).add(run);
    covered.set(run.start(), run.end());
    coveredSplits += run.size();
    if (!blob.present) {
      awaited.add(blob);
    }
  }

  void arrived(Blob blob) {
    awaited.remove(blob);
  }

  /**
   * Adds what fits of another's runs, and of a fold all or none. Its files may have more buckets.
   */
  void addAll(Need other) {
    other.runs.forEach(
        (blob, inBlob) -> {
          if (!blob.folded || inBlob.stream().allMatch(this::fits)) {
            inBlob.stream().filter(this::fits).toList().forEach(run -> add(run, blob));
          }
        });
  }

  /** Lets go of the unwanted runs of one file, or of all that have been folded with one. */
  void remove(Blob blob, Predicate<Range> named) {
    List<Range> inBlob = runs.get(blob);
    if (inBlob == null) {
      return;
    }
    // Invariant: no run counts twice. Its rows cannot be taken out of a fold.
    Predicate<Range> unwanted = blob.folded && inBlob.stream().anyMatch(named) ? _ -> true : named;
    for (Range run : inBlob.stream().filter(unwanted).toList()) {
      covered.clear(run.start(), run.end());
      coveredSplits -= run.size();
    }
    inBlob.removeIf(unwanted);
    if (inBlob.isEmpty()) {
      runs.remove(blob);
      awaited.remove(blob);
      blobs.release(blob);
    }
  }

  /** The same for every file. */
  void remove(Predicate<Range> unwanted) {
    List.copyOf(runs.keySet()).forEach(blob -> remove(blob, unwanted));
  }

  Set<Blob> blobs() {
    return runs.keySet();
  }

  List<Range> gaps() {
    List<Range> gaps = new ArrayList<>();
    for (int start = covered.nextClearBit(splits.start()); start < splits.end(); ) {
      int next = covered.nextSetBit(start);
      int end = next < 0 ? splits.end() : next;
      gaps.add(new Range(start, end));
      start = covered.nextClearBit(end);
    }
    return gaps;
  }

  boolean hasFolded() {
    return runs.keySet().stream().anyMatch(blob -> blob.folded);
  }

  Command.Input toInput(int number) {
    return new Command.Input(number, fromBucket, toBucket, splits, sources());
  }

  /** In order. */
  List<Command.Source> sources() {
    List<Command.Source> sources = new ArrayList<>();
    runs.forEach(
        (blob, inBlob) -> inBlob.forEach(run -> sources.add(new Command.Source(blob.file, run))));
    sources.sort(Comparator.comparing(Command.Source::range));
    return sources;
  }
}
