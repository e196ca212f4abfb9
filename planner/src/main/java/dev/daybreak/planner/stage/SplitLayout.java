package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.table.Splits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Cuts a stage's input into splits of about equal cost. */
final class SplitLayout {
  /** What a split should take from each holder's disk, where it may lie in a few files. */
  private static final int LONG_READ_BYTES = 1 << 20;

  /** A split that pays for asking more is long enough to be noticed at the end of a night. */
  private static final int HOLDERS_OF_BRIEF_SPLIT = 100;

  private static final double HOT_SPLITS = 2.5;

  private final Cutter cutter;
  private final Node root;
  private final double micros;
  private final boolean keepCount;

  SplitLayout(Cutter cutter, Node root, double micros) {
    this(cutter, root, micros, false);
  }

  private SplitLayout(Cutter cutter, Node root, double micros, boolean keepCount) {
    this.keepCount = keepCount;
    this.cutter = cutter;
    this.root = root;
    this.micros = micros;
  }

  /** The rows that a pipeline shares among its splits. */
  static double inputRows(Cutter cutter, Node root) {
    double rows = 1;
    for (Node node : Nodes.find(root, Node.class)) {
      if (node instanceof Node.Scan scan) {
        rows += (double) cutter.estimator().read(scan).effort();
      } else if (node instanceof Node.Read read && !read.whole()) {
        rows += cutter.estimator().rows(read);
      }
    }
    return rows;
  }

  /** The input rows that a split of this pipeline should have, given the cost of them all. */
  static double targetRows(Cutter cutter, Node root, double micros) {
    double rows = inputRows(cutter, root);
    Sizing sizing = cutter.sizing();
    List<Node.Read> shared =
        Nodes.find(root, Node.Read.class).stream().filter(read -> !read.whole()).toList();
    double bytes =
        shared.stream()
            .filter(cutter::isComplete)
            .mapToDouble(read -> cutter.slice(read).bytes())
            .sum();
    double work = PoolShape.work(micros, bytes);
    PoolShape part = sizing.partOf(cutter.pool(), work);
    int producers = shared.stream().mapToInt(read -> cutter.input(read).splits()).sum();
    // The stages that it reads are taken to have been about as wide as it is.
    int holders = Math.min(producers, part.workers());
    // Those that ran in place may lie on the whole pool. Splits long enough for all of it would
    // save the most requests, and delay a job on an idle pool, so brief ones go half of the way.
    double halfWay = Math.sqrt((double) holders * Math.min(producers, cutter.pool().workers()));
    double asked = Math.max(holders, Math.min(halfWay, HOLDERS_OF_BRIEF_SPLIT));
    double slotShare = micros / Math.max(1, part.slots());
    double heldBytes = bytes / Math.max(1, holders);
    // What a holder has of a large input is on its disk.
    double forLongReads =
        heldBytes > (double) Math.max(LONG_READ_BYTES, part.slotMemoryBytes())
            ? Math.min(slotShare, micros * LONG_READ_BYTES / heldBytes)
            : 0;
    double toFitMemory =
        part.slotMemoryBytes() > 0 && bytes > 0
            ? micros * (double) part.slotMemoryBytes() / PoolShape.TASKS_IN_MEMORY / bytes
            : slotShare;
    double forRequests = asked * sizing.microsPerHolder();
    int perSlot = PoolShape.splitsPerSlot(slotShare, forRequests);
    double splitMicros =
        Math.clamp(
            Math.max(
                Math.max(Math.min(slotShare / (double) perSlot, toFitMemory), forLongReads),
                forRequests * micros / Math.max(1, work)),
            sizing.minSplitMicros(),
            sizing.maxSplitMicros());
    return Math.max(1, rows * splitMicros / Math.max(micros, splitMicros));
  }

  /** A bucket or a key with more rows than this would make a split far longer than the others. */
  static double hotRows(Cutter cutter, Node root) {
    return HOT_SPLITS * targetRows(cutter, root, cutter.costs().micros(root));
  }

  List<Split> splits(boolean single) {
    return single ? costed(List.of()) : splitsOf(targetRows(cutter, root, micros));
  }

  List<Split> splitsOf(double targetRows) {
    return costed(shares(root, true, targetRows));
  }

  /**
   * Of a pipeline that is spread by hash: each split has one range of it, and they are in order.
   *
   * @param count makes a power of two of the number of splits that there would usually be
   */
  List<Split> inRanges(IntUnaryOperator count) {
    double targetRows = targetRows(cutter, root, micros);
    int usual = (int) Math.ceil(inputRows(cutter, root) / targetRows);
    Lanes lanes = new Lanes(cutter, root, false, targetRows);
    return costed(withCopies(lanes.evenShares(count.applyAsInt(usual)), root));
  }

  /** About so many splits of a scan, or fewer if its row groups do not allow them. */
  static List<Split> scanIn(int count, Cutter cutter, Node root, double micros) {
    double rows =
        Nodes.find(root, Node.Scan.class).stream()
            .mapToDouble(scan -> (double) cutter.estimator().read(scan).rows())
            .sum();
    return new SplitLayout(cutter, root, micros, true).splitsOf(rows / count);
  }

  private List<Split> costed(List<Share> found) {
    List<Share> shares = found.isEmpty() ? List.of(everything()) : found;
    double rows = shares.stream().mapToDouble(share -> share.rows() + 1).sum();
    return shares.stream()
        .map(
            share ->
                new Split(
                    share.parts(),
                    share.slices(),
                    share.lanes(),
                    1 + (long) (micros * (share.rows() + 1) / rows),
                    null))
        .toList();
  }

  private Share everything() {
    List<Split.TablePart> parts = new ArrayList<>();
    for (Node.Scan scan : Nodes.find(root, Node.Scan.class)) {
      parts.add(new Split.TablePart(scan.id(), cutter.estimator().read(scan).pieces()));
    }
    return new Share(
        parts,
        Nodes.find(root, Node.Read.class).stream().distinct().map(cutter::slice).toList(),
        1,
        0);
  }

  private List<Share> shares(Node node, boolean rowWise, double targetRows) {
    return switch (node) {
      case Node.Scan scan when rowWise -> scanShares(scan, targetRows);
      case Node.Union union when rowWise && !Nodes.isParted(union) ->
          union.inputs().stream()
              .flatMap(branch -> shares(branch, rowWise, targetRows).stream())
              .toList();
      case Node.Unary unary when !Lanes.gathersMatches(unary) ->
          shares(unary.input(), rowWise && Lanes.isRowWise(unary), targetRows);
      case Node.KeyFilter filter ->
          withCopies(shares(filter.input(), rowWise, targetRows), filter.filter());
      case Node.Join join
          when !cutter.copies(join.right()).isEmpty()
              && Nodes.find(join.right(), Node.Read.class).stream().allMatch(Node.Read::whole)
              && Nodes.find(join.right(), Node.Scan.class).isEmpty() ->
          withCopies(shares(join.left(), rowWise, targetRows), join.right());
      default -> withCopies(new Lanes(cutter, node, rowWise, targetRows).shares(), node);
    };
  }

  private List<Share> scanShares(Node.Scan scan, double targetRows) {
    PinnedTable table = cutter.estimator().table(scan);
    double bytesPerRow =
        (double) table.files().stream().mapToLong(PinnedFile::size).sum()
            / (double) Math.max(1, table.rows());
    long rows =
        (long)
            Math.max(
                1,
                Math.min(
                    targetRows,
                    (double) cutter.sizing().maxSplitBytes() / Math.max(1, bytesPerRow)));
    List<Splits.Cut> cuts =
        keepCount
            ? Splits.cut(table, scan, (long) targetRows, true)
            : Splits.cutEvenly(table, scan, rows);
    return cuts.stream()
        .map(
            cut ->
                new Share(
                    List.of(new Split.TablePart(scan.id(), cut.pieces())),
                    List.of(),
                    1,
                    (double) cut.effort()))
        .toList();
  }

  private List<Share> withCopies(List<Share> shares, Node node) {
    List<Slice> copies = cutter.copies(node);
    return shares.stream().map(share -> share.plus(copies)).toList();
  }
}
