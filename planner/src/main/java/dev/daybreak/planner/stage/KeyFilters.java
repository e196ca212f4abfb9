package dev.daybreak.planner.stage;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.planner.cost.Spread;
import dev.daybreak.planner.rewrite.Joins;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Lets the scans under a join's left side skip rows whose keys its stored right side lacks. */
final class KeyFilters {
  /** A right side with more than this share of the keys is not worth waiting for. */
  private static final double MAX_SHARE = 0.5;

  private static final double MIN_SCANNED_PER_ROW = 2;

  /** Keys that must be hashed cost more, on both sides, than numbers in a narrow range. */
  private static final double MIN_SCANNED_PER_HASHED_KEY = 4;

  /** No statistic counts the combinations of several keys, so a cheap filter of them is tried. */
  private static final double MIN_SCANNED_PER_GUESS = 8;

  private static final int BITS_PER_KEY = 12;

  /** A bit for each number of a range is quicker to test, so it may take this many times more. */
  private static final int RANGE_BITS_PER_BLOOM_BIT = 8;

  private static final double MAX_EXACT_DOUBLE = 0x1p52;
  private static final int MIN_BITS = 1 << 10;
  private static final int CACHED_BITS = 1 << 20;
  private static final int MAX_BITS = 1 << 28;

  private static final Set<Function> INEQUALITIES =
      Set.of(Function.LESS, Function.LESS_EQUAL, Function.GREATER, Function.GREATER_EQUAL);

  /** A scan, and its columns that become the join's left keys. */
  private record Target(Node.Scan scan, List<Symbol> keys) {}

  private final Cutter cutter;
  private final Node.Join join;
  private final List<Target> targets = new ArrayList<>();

  /** The filters that are worth making: one of all the keys, or else any of a single key. */
  static List<KeyFilters> of(Cutter cutter, Node.Join join) {
    KeyFilters whole = new KeyFilters(cutter, join);
    Stream<KeyFilters> candidates =
        whole.targets.isEmpty() && join.keys().size() > 1
            ? join.keys().stream().map(key -> new KeyFilters(cutter, onlyOn(join, key)))
            : Stream.of(whole);
    return candidates.filter(each -> each.rowsDropped() > 0).toList();
  }

  /**
   * The left side, with its scans told how far the stored right side's columns reach, where the
   * join compares with one. So a subquery's value prunes as a constant does.
   */
  static Node withinInequalities(Cutter cutter, Node.Join join, Node.Read stored) {
    Node left = join.left();
    for (Expr condition : join.residual()) {
      if (condition instanceof Call(var function, var args, _)
          && INEQUALITIES.contains(function)
          && args.getFirst() instanceof Symbol one
          && args.getLast() instanceof Symbol other) {
        boolean straight = join.left().outputs().contains(one);
        Node.Join.Key pair =
            new Node.Join.Key(straight ? one : other, straight ? other : one, false);
        boolean above =
            straight == (function == Function.GREATER || function == Function.GREATER_EQUAL);
        if (join.left().outputs().contains(pair.left())
            && join.right().outputs().contains(pair.right())) {
          KeyFilters filters = new KeyFilters(cutter, onlyOn(join, pair));
          left = filters.atTargets(left, target -> filters.bounded(target, stored, above, !above));
        }
      }
    }
    return left;
  }

  private static Node.Join onlyOn(Node.Join join, Node.Join.Key key) {
    return new Node.Join(
        join.kind(), join.left(), join.right(), List.of(key), List.of(), join.outputs());
  }

  private KeyFilters(Cutter cutter, Node.Join join) {
    this.cutter = cutter;
    this.join = join;
    if (!join.keys().isEmpty() && !join.kind().keepsUnmatchedLeft()) {
      find(join.left(), join.leftKeys());
    }
  }

  /** How many scanned rows the filters would drop, or zero if they are not worth making. */
  double rowsDropped() {
    double share = keyCount() / cutter.estimator().keyDomain(join);
    double scanned = targets.stream().map(Target::scan).mapToDouble(cutter.estimator()::rows).sum();
    if (join.keys().size() > 1 && scanned > MIN_SCANNED_PER_GUESS * keyCount()) {
      share = Math.min(share, MAX_SHARE);
    }
    return share > MAX_SHARE || keyCount() * BITS_PER_KEY > MAX_BITS ? 0 : (1 - share) * scanned;
  }

  private double keyCount() {
    return cutter.estimator().of(join.right()).groups(join.rightKeys());
  }

  /** The left side with the filters in it. */
  Node place(Node left, Flow right, Node.Read stored) {
    Node filter = build(right, stored);
    return atTargets(
        left,
        target -> new Node.KeyFilter(bounded(target, stored, true, true), target.keys(), filter));
  }

  /** A target's scan may have gained filters since it was found. */
  private Node atTargets(Node left, java.util.function.Function<Target, Node> change) {
    return Nodes.rewrite(
        left,
        node -> {
          for (Target target : targets) {
            if (node instanceof Node.Scan scan && scan.id() == target.scan().id()) {
              return change.apply(new Target(scan, target.keys()));
            }
          }
          return node;
        });
  }

  /** A small filter is made by each worker that uses it, and a large one by a stage of its own. */
  private Node build(Flow right, Node.Read stored) {
    double rows = cutter.estimator().rows(right.node());
    int bits = Integer.highestOneBit((int) Math.clamp(2 * rows * BITS_PER_KEY, MIN_BITS, MAX_BITS));
    StageSummary.Bounds range = KeyRanges.ofOnlyKey(cutter, join, stored);
    // Two more: the range includes both ends, and the last bit stays clear.
    double span = (double) range.max() - (double) range.min() + 2;
    boolean narrow =
        Math.abs((double) range.min()) < MAX_EXACT_DOUBLE
            && span <= Math.clamp((double) bits * RANGE_BITS_PER_BLOOM_BIT, CACHED_BITS, MAX_BITS);
    if (narrow) {
      bits = Integer.highestOneBit(2 * Math.max(MIN_BITS, (int) span) - 1);
    }
    boolean inline = rows <= 2.0 * (double) cutter.sizing().laneRows();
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

  /**
   * The scan, told the range of the right side's keys where that lets it skip parts of the table.
   */
  private Node.Scan bounded(Target target, Node.Read stored, boolean byMin, boolean byMax) {
    Node.Scan scan = target.scan();
    List<Symbol> keys = target.keys();
    Set<Expr> filters = new LinkedHashSet<>(scan.filters());
    for (int i = 0; i < keys.size(); i++) {
      Symbol key = keys.get(i);
      StageSummary.Bounds range = KeyRanges.of(cutter, stored, join.rightKeys().get(i));
      boolean needsNulls = join.keys().get(i).nullsMatch() && range.min() <= 0 && range.max() >= 0;
      if (!range.equals(StageSummary.Bounds.UNKNOWN)
          && !needsNulls
          && key.type().equals(join.rightKeys().get(i).type())) {
        if (byMin) {
          filters.add(Exprs.test(Function.GREATER_EQUAL, key, Literal.of(key.type(), range.min())));
        }
        if (byMax) {
          filters.add(Exprs.test(Function.LESS_EQUAL, key, Literal.of(key.type(), range.max())));
        }
      }
    }
    Node.Scan narrowed =
        new Node.Scan(
            scan.id(), scan.table(), scan.columns(), List.copyOf(filters), scan.outputs());
    return cutter.estimator().rowsRead(narrowed) < cutter.estimator().rowsRead(scan)
        ? narrowed
        : scan;
  }

  /** Follows the keys down through operators where dropping a row drops only rows with its key. */
  private void find(Node node, List<Symbol> keys) {
    switch (node) {
      case Node.Scan scan -> {
        double scanned = cutter.estimator().rows(scan);
        Spread key = cutter.estimator().of(scan).column(keys.getFirst());
        boolean narrow = keys.size() == 1 && key.max() - key.min() < MAX_BITS;
        if (scanned > (double) cutter.sizing().laneRows()
            && (narrow || scanned > MIN_SCANNED_PER_HASHED_KEY * keyCount())
            && scanned > MIN_SCANNED_PER_ROW * cutter.estimator().rows(join.right())) {
          targets.add(new Target(scan, keys));
        }
      }
      case Node.Filter n -> find(n.input(), keys);
      case Node.KeyFilter n when !n.keys().containsAll(keys) -> find(n.input(), keys);
      case Node.Project n -> {
        List<Expr> sources = Nodes.pick(n.exprs(), n.outputs(), keys);
        if (sources.stream().allMatch(Symbol.class::isInstance)) {
          find(n.input(), sources.stream().map(Symbol.class::cast).toList());
        }
      }
      case Node.Union n ->
          n.inputs().forEach(input -> find(input, Nodes.pick(input.outputs(), n.outputs(), keys)));
      case Node.Aggregate n when n.keys().containsAll(keys) -> find(n.input(), keys);
      case Node.Window n when n.partition().containsAll(keys) -> find(n.input(), keys);
      case Node.TopPerGroup n when n.partition().containsAll(keys) -> find(n.input(), keys);
      case Node.Join n when join.keys().stream().noneMatch(Node.Join.Key::nullsMatch) -> {
        findInLeft(n, keys);
        findInLeft(Joins.flipped(n), keys);
      }
      default -> {}
    }
  }

  /**
   * Any kind of join will do: a right row that loses its match is then given with a null key, or
   * with one that the filter lacks, and the filter's own join drops both.
   */
  private void findInLeft(Node.Join below, List<Symbol> keys) {
    List<Symbol> onLeft = new ArrayList<>();
    for (Symbol key : keys) {
      int position = below.rightKeys().indexOf(key);
      if (below.left().outputs().contains(key)) {
        onLeft.add(key);
      } else if (position >= 0) {
        onLeft.add(below.leftKeys().get(position));
      }
    }
    if (onLeft.size() == keys.size()) {
      find(below.left(), onLeft);
    }
  }
}
