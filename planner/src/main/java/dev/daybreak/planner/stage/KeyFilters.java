package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.planner.cost.Spread;
import dev.daybreak.planner.stage.KeyedScans.Target;
import java.util.List;
import java.util.stream.Stream;

/** Lets the scans under a join's left side skip rows whose keys its stored right side lacks. */
final class KeyFilters {
  /** A right side with more than this share of the keys is not worth waiting for. */
  private static final double MAX_SHARE = 0.5;

  private static final double MIN_SCANNED_PER_ROW = 2;

  /** Keys that must be hashed cost more, on both sides, than numbers in a narrow range. */
  private static final double MIN_SCANNED_PER_HASHED_KEY = 4;

  /** A filter whose use no statistic shows is tried if it is cheap. */
  private static final double MIN_SCANNED_PER_GUESS = 8;

  /** A filter's holder may serve this many times what the filter drops on one worker. */
  private static final int SERVED_SHARES = 4;

  private static final int TASKS_PER_SLOT = 2;
  private static final int BITS_PER_KEY = 12;

  /** A bit for each number of a range is quicker to test, so it may take this many times more. */
  private static final int RANGE_BITS_PER_BLOOM_BIT = 8;

  private static final double MAX_EXACT_DOUBLE = 0x1p52;
  private static final int MIN_BITS = 1 << 10;
  private static final int CACHED_BITS = 1 << 20;

  /** A larger filter has half the bits for each key, and lets 1 to 7% of the others by. */
  private static final int CHEAPLY_COPIED_BITS = 1 << 23;

  private static final int MAX_BITS = 1 << 28;

  private final Cutter cutter;
  private final Node.Join join;
  private final List<Target> targets;

  /** The filters that are worth making: one of all the keys, or else any of a single key. */
  static List<KeyFilters> of(Cutter cutter, Node.Join join) {
    KeyFilters whole = new KeyFilters(cutter, join);
    Stream<KeyFilters> candidates =
        whole.targets.isEmpty() && join.keys().size() > 1
            ? join.keys().stream().map(key -> new KeyFilters(cutter, KeyedScans.onlyOn(join, key)))
            : Stream.of(whole);
    return candidates.filter(each -> each.rowsDropped() > 0).toList();
  }

  private KeyFilters(Cutter cutter, Node.Join join) {
    this.cutter = cutter;
    this.join = join;
    targets = KeyedScans.of(cutter, join).stream().filter(this::isLargeEnough).toList();
  }

  private boolean isLargeEnough(Target target) {
    double scanned = cutter.estimator().rows(target.rows());
    Spread key = cutter.estimator().of(target.rows()).column(target.keys().getFirst());
    boolean narrow = target.keys().size() == 1 && key.max() - key.min() < MAX_BITS;
    return scanned > (double) cutter.sizing().laneRows()
        && (narrow || scanned > MIN_SCANNED_PER_HASHED_KEY * keyCount())
        && scanned > MIN_SCANNED_PER_ROW * cutter.estimator().rows(join.right());
  }

  /** How many scanned rows the filters would drop, or zero if they are not worth making. */
  double rowsDropped() {
    double share = keyCount() / cutter.estimator().keyDomain(join);
    double scanned = targets.stream().map(Target::rows).mapToDouble(cutter.estimator()::rows).sum();
    if (mayBeSelective() && scanned > MIN_SCANNED_PER_GUESS * keyCount()) {
      share = Math.min(share, MAX_SHARE);
    }
    boolean pays =
        share <= MAX_SHARE && keyCount() * BITS_PER_KEY <= MAX_BITS && repaysItsCopies(1 - share);
    return pays ? (1 - share) * scanned : 0;
  }

  /**
   * Estimates take the smaller table to hold every key of the larger. But no statistic counts the
   * combinations of several keys, and the source of a MERGE has few of its target's. Where the
   * smaller side cannot be copied, that mistake would move the whole table.
   */
  private boolean mayBeSelective() {
    return join.keys().size() > 1
        || !join.kind().mayCopyRight()
        || targets.stream()
            .anyMatch(
                target ->
                    target.rows() instanceof Node.Scan scan && scan.table().equals(RowEdit.ROWS));
  }

  /**
   * Every worker that scans fetches the whole filter, which may be more than the dropped rows. And
   * one worker serves all those copies, while the rows would have moved over everybody's links.
   */
  private boolean repaysItsCopies(double droppedShare) {
    double dropped =
        droppedShare
            * targets.stream().map(Target::rows).mapToDouble(cutter.estimator()::bytes).sum();
    PoolShape part = scanningPart();
    // On a busy pool, a short stage's tasks go to whichever workers have room.
    int readers = Math.min(cutter.pool().workers(), TASKS_PER_SLOT * part.slots());
    double mostServed =
        Math.max((double) cutter.sizing().quicklyServedBytes(), SERVED_SHARES * dropped / readers);
    return (part.workers() - 1) * bytes() <= dropped && (readers - 1) * bytes() <= mostServed;
  }

  private PoolShape scanningPart() {
    double micros = targets.stream().map(Target::rows).mapToDouble(cutter.costs()::micros).sum();
    return cutter.sizing().partOf(cutter.pool(), micros);
  }

  private double bytes() {
    Spread key = cutter.estimator().of(join.right()).column(join.rightKeys().getFirst());
    double span = key.max() - key.min();
    int bloomBits = bloomBits(keyCount());
    return (join.keys().size() == 1 && span < bloomBits ? span : bloomBits) / Byte.SIZE;
  }

  /** Whether the filter is still worth making, now that the right side is stored. */
  KeyFilterTrial.Verdict trial(Flow right, Node.Read stored) {
    if (targets.size() > 1) {
      return KeyFilterTrial.Verdict.MAY_PAY;
    }
    Target only = targets.getFirst();
    Target bounded =
        new Target(KeyRanges.bounded(cutter, join, only, stored, true, true), only.keys());
    // The keys first go to the worker that makes the filter.
    double moved = (double) cutter.slice(stored).bytes() + (scanningPart().workers() - 1) * bytes();
    return KeyFilterTrial.of(cutter, join, bounded, right, stored, moved);
  }

  /** The left side, with its scans told only the range of the keys. */
  Node placeBounds(Node left, Node.Read stored) {
    return KeyedScans.change(
        left, targets, target -> KeyRanges.bounded(cutter, join, target, stored, true, true));
  }

  private static int bloomBits(double keys) {
    double ample = 2 * keys * BITS_PER_KEY;
    double most = Math.min(ample, Math.max(ample / 2, CHEAPLY_COPIED_BITS));
    return Integer.highestOneBit((int) Math.clamp(most, MIN_BITS, MAX_BITS));
  }

  private double keyCount() {
    return cutter.estimator().of(join.right()).groups(join.rightKeys());
  }

  /** The left side with the filters in it. */
  Node place(Node left, Flow right, Node.Read stored) {
    Node filter = build(right, stored);
    return KeyedScans.change(
        left,
        targets,
        target ->
            new Node.KeyFilter(
                KeyRanges.bounded(cutter, join, target, stored, true, true),
                target.keys(),
                filter));
  }

  /**
   * A filter of few rows in few runs is made by each worker that uses it, and any other by a stage
   * of its own.
   */
  private Node build(Flow right, Node.Read stored) {
    double rows = cutter.estimator().rows(right.node());
    int bits = bloomBits(rows);
    StageSummary.Bounds range = KeyRanges.ofOnlyKey(cutter, join, stored);
    // Two more: the range includes both ends, and the last bit stays clear.
    double span = (double) range.max() - (double) range.min() + 2;
    boolean narrow =
        targets.stream().noneMatch(target -> target.keys().getFirst().type().wide())
            && Math.abs((double) range.min()) < MAX_EXACT_DOUBLE
            && span <= Math.clamp((double) bits * RANGE_BITS_PER_BLOOM_BIT, CACHED_BITS, MAX_BITS);
    if (narrow) {
      bits = Integer.highestOneBit(2 * Math.max(MIN_BITS, (int) span) - 1);
    }
    boolean inline =
        rows <= 2.0 * (double) cutter.sizing().laneRows()
            && !new Broadcasts(cutter, stored).isScatteredFor(join);
    Node keys =
        Nodes.rewrite(
            right.node(),
            each -> each instanceof Node.Read read ? cutter.again(read).withWhole(inline) : each);
    Node filter =
        new Node.BuildKeyFilter(
            keys,
            join.rightKeys(),
            bits,
            narrow ? range.min() : null,
            cutter.ids().symbol("filter", Type.BINARY));
    return inline
        ? filter
        : cutter.cut(Flow.single(filter), cutter.sinkBy(List.of(), 0)).withWhole(true);
  }
}
