package dev.daybreak.planner.cost;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.ColumnStats;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.table.Splits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Estimates each operator's output, from the tables' statistics and the sizes of finished stages.
 */
public final class Estimator {
  private static final double SCATTERED_RANGE_PER_ROW = 16;

  /** An anti join's sides are usually related, so it keeps more than independence predicts. */
  private static final double MIN_ANTI_SHARE = 0.2;

  /** A computed key is usually coarser than what it is computed from. */
  private static final double CALL_DOMAIN_SHARE = 0.1;

  /** Few, so that a text's parts are seldom more than expected. */
  private static final double BYTES_PER_PART = 4;

  private final Map<String, PinnedTable> tables;
  private final Map<Integer, Node> definitions = new HashMap<>();
  private final Map<Integer, Estimate> stages = new HashMap<>();
  private final Map<Integer, StageSummary> summaries = new HashMap<>();
  private final Map<Node.Scan, Splits.Cut> reads = new HashMap<>();
  private final IdentityHashMap<Node, Estimate> known = new IdentityHashMap<>();

  public Estimator(Map<String, PinnedTable> tables, Node root) {
    this.tables = tables;
    learn(root);
  }

  /** Says what the tree's shared queries are. */
  public void learn(Node tree) {
    Nodes.find(tree, Node.Let.class).forEach(let -> definitions.put(let.id(), let.definition()));
    Nodes.find(tree, Node.Recursion.class)
        .forEach(loop -> definitions.put(loop.id(), loop.current()));
  }

  /** Says what a stage wrote, or is expected to. */
  public void learn(Remainder.Input stage) {
    Map<Symbol, Spread> columns = new HashMap<>();
    for (int i = 0; i < stage.columns().size(); i++) {
      Remainder.Belief belief = stage.beliefs().get(i);
      columns.put(
          stage.columns().get(i),
          new Spread(
              belief.domain(),
              belief.counted(),
              belief.tableRows(),
              Objects.requireNonNullElse(belief.sourceRows(), belief.tableRows()),
              Double.NaN,
              Double.NaN,
              Double.NaN,
              belief.bytes()));
    }
    stages.put(stage.stage(), new Estimate(Math.max(1, stage.estimatedRows()), columns));
  }

  /** Says that a stage holds all of a table's rows. */
  public void learn(int stage, Node.Scan rows) {
    stages.put(stage, unfiltered(rows));
  }

  /** Says how a complete stage's rows are spread over its buckets. */
  public void learn(int stage, StageSummary summary) {
    summaries.put(stage, summary);
  }

  /** What to remember of the node's columns once it has become a stage. */
  public List<Remainder.Belief> beliefs(Node node) {
    return node.outputs().stream()
        .map(of(node)::column)
        .map(
            spread ->
                new Remainder.Belief(
                    spread.domain(),
                    spread.counted(),
                    spread.tableRows(),
                    spread.sourceRows(),
                    spread.bytes()))
        .toList();
  }

  public double rows(Node node) {
    return of(node).rows();
  }

  /** As {@link #rows}, if no filter or join below it were to drop a row that is read. */
  public double rowsIfAllPass(Node node) {
    return switch (node) {
      case Node.Scan n -> Math.max(rows(n), rowsRead(n));
      case Node.Use n -> rowsIfAllPass(Objects.requireNonNull(definitions.get(n.id())));
      case Node.Let n -> rowsIfAllPass(n.body());
      case Node.Union n -> n.inputs().stream().mapToDouble(this::rowsIfAllPass).sum();
      case Node.Filter n -> rowsIfAllPass(n.input());
      case Node.Sort n -> Math.min(rowsIfAllPass(n.input()), Math.max(1, (double) n.limit()));
      case Node.Aggregate n when n.keys().isEmpty() -> 1;
      case Node.Unary n -> rows(n) * rowsIfAllPass(n.input()) / rows(n.input());
      case Node.Join n ->
          Math.max(
              rows(n),
              Math.max(
                  n.kind().emitsLeft() ? rowsIfAllPass(n.left()) : 0,
                  n.kind().emitsRight() ? rowsIfAllPass(n.right()) : 0));
      default -> rows(node);
    };
  }

  /** The bytes of a node that is only being considered, and whose estimate is not kept. */
  public double bytesOfCandidate(Node node) {
    Interrupts.check();
    double bytes = bytes(node);
    known.remove(node);
    return bytes;
  }

  /** The size of the node's output in memory. */
  public double bytes(Node node) {
    Estimate estimate = of(node);
    return estimate.rows()
        * (1
            + node.outputs().stream().mapToDouble(column -> estimate.column(column).bytes()).sum());
  }

  public PinnedTable table(Node.Scan scan) {
    return Objects.requireNonNull(tables.get(scan.table()), scan.table());
  }

  /** The rows in the parts of the table that the scan cannot skip. */
  public double rowsRead(Node.Scan scan) {
    return (double) read(scan).rows();
  }

  /** The parts of the table that the scan cannot skip. */
  public Splits.Cut read(Node.Scan scan) {
    return reads.computeIfAbsent(scan, _ -> Splits.whole(table(scan), scan));
  }

  public Estimate of(Node node) {
    Estimate estimate = known.get(node);
    if (estimate == null) {
      estimate = compute(node).settled();
      known.put(node, estimate);
    }
    return estimate;
  }

  private Estimate compute(Node node) {
    return switch (node) {
      case Node.Scan n -> scan(n);
      case Node.Read n -> read(n);
      case Node.Use n -> of(Objects.requireNonNull(definitions.get(n.id())));
      case Node.Let n -> of(n.body());
      case Node.Recursion n -> compute(new Node.Union(Nodes.inputs(n), n.outputs()));
      case Node.Values n -> new Estimate(Math.max(1, n.rows().size()), Map.of());
      case Node.Filter n -> Selectivity.filter(of(n.input()), n.conjuncts());
      case Node.Project n -> project(of(n.input()), n.outputs(), n.exprs());
      case Node.Expand n ->
          concatenated(
              n.outputs(),
              n.projections().stream()
                  .map(exprs -> project(of(n.input()), n.outputs(), exprs))
                  .toList());
      case Node.Unnest n -> unnested(n);
      case Node.Union n -> union(n);
      case Node.Aggregate n -> of(n.input()).withRows(of(n.input()).groups(n.keys()));
      case Node.TopPerGroup n ->
          of(n.input())
              .withRows(Math.min(rows(n.input()), of(n.input()).groups(n.partition()) * n.limit()));
      case Node.Sort n -> of(n.input()).withRows(Math.min(rows(n.input()), (double) n.limit()));
      case Node.Join n -> join(n);
      case Node.KeyFilter n -> of(n.input());
      case Node.BuildKeyFilter _ -> new Estimate(1, Map.of());
      case Node.Window n -> of(n.input());
      case Node.Foreign n -> of(n.input());
      case Node.CutWindow n -> of(n.input());
      case Node.WindowPiece n -> of(n.input());
      case Node.Shared n -> project(of(n.input()), n.outputs(), n.input().outputs());
    };
  }

  private Estimate union(Node.Union node) {
    Estimate all =
        concatenated(
            node.outputs(),
            node.inputs().stream()
                .map(input -> project(of(input), node.outputs(), input.outputs()))
                .toList());
    if (!Nodes.isParted(node)) {
      return all;
    }
    Node.Read combined = Nodes.spreadReads(node.inputs().getLast()).getFirst();
    if (!(summaries.get(combined.stage()) instanceof StageSummary summary)) {
      return all;
    }
    // The buckets that were combined first are a sample of the groups.
    double buckets = summary.bucketRows().length;
    double sampled = buckets - combined.bucketsLeftOut();
    return all.withRows(Math.min(all.rows(), (double) summary.rows() * buckets / sampled));
  }

  private Estimate unnested(Node.Unnest node) {
    Estimate input = of(node.input());
    return input.withRows(
        input.rows() * Math.max(1, input.column(node.text()).bytes() / BYTES_PER_PART));
  }

  private Estimate read(Node.Read read) {
    Estimate all = Objects.requireNonNull(stages.get(read.stage()));
    Node.Read.Buckets only = read.only();
    if ((only == null && read.except().isEmpty()) || !summaries.containsKey(read.stage())) {
      return all;
    }
    long[] rows = Objects.requireNonNull(summaries.get(read.stage())).bucketRows();
    only = Objects.requireNonNullElse(only, new Node.Read.Buckets(0, rows.length));
    return all.withRows((double) read.total(rows, only.from(), only.to()));
  }

  private Estimate scan(Node.Scan scan) {
    Estimate filtered = Selectivity.filter(unfiltered(scan), scan.filters());
    return filtered.withRows(Math.min(filtered.rows(), rowsRead(scan)));
  }

  /** The scan's columns in the whole table. */
  public Estimate unfiltered(Node.Scan scan) {
    PinnedTable table = table(scan);
    double rows = Math.max(1, table.rows());
    Map<Symbol, Spread> columns = new HashMap<>();
    for (Symbol column : scan.columns()) {
      ColumnStats stats = table.stats().get(column.name());
      columns.put(
          column,
          stats == null
              ? Spread.unknown(column.type(), rows)
              : Spread.of(column.type(), stats, rows));
    }
    return new Estimate(rows, columns);
  }

  private static Estimate project(
      Estimate input, List<Symbol> outputs, List<? extends Expr> exprs) {
    Map<Symbol, Spread> columns = new HashMap<>();
    for (int i = 0; i < outputs.size(); i++) {
      columns.put(outputs.get(i), spread(input, exprs.get(i)));
    }
    return new Estimate(input.rows(), columns);
  }

  private static Spread spread(Estimate input, Expr expr) {
    return switch (expr) {
      case Symbol symbol -> input.column(symbol);
      case Literal _ -> Spread.unknown(expr.type(), 1);
      case Call call -> {
        List<Spread> args = call.args().stream().map(arg -> spread(input, arg)).toList();
        double domain = args.stream().mapToDouble(Spread::domain).max().orElse(1);
        double tableRows = args.stream().mapToDouble(Spread::tableRows).max().orElse(1);
        boolean coarser =
            call.function() == Function.DATE_PART
                || call.function() == Function.DATE_TRUNC
                || call.function() == Function.CASE;
        yield Spread.unknown(expr.type(), tableRows)
            .within(args.stream().mapToDouble(Spread::sourceRows).max().orElse(1))
            .withDomain(
                expr.type().equals(Type.BOOLEAN) ? 2 : domain * (coarser ? CALL_DOMAIN_SHARE : 1));
      }
    };
  }

  private static Estimate concatenated(List<Symbol> outputs, List<Estimate> parts) {
    Map<Symbol, Spread> columns = new HashMap<>();
    for (Symbol output : outputs) {
      List<Spread> spreads = parts.stream().map(part -> part.column(output)).toList();
      columns.put(
          output,
          spreads.stream()
              .max(Comparator.comparingDouble(Spread::domain))
              .orElseThrow()
              .withMagnitude(spreads.stream().mapToDouble(Spread::magnitude).reduce(0, Math::max)));
    }
    return new Estimate(parts.stream().mapToDouble(Estimate::rows).sum(), columns);
  }

  /** A row matches at most as many as a key has in the smaller table, which is usually one. */
  private double mostMatches(Node.Join join) {
    Estimate left = of(join.left());
    Estimate right = of(join.right());
    double most =
        left.tableRows(join.leftKeys()) < right.tableRows(join.rightKeys())
            ? right.rows() * Math.max(1, left.rows() / left.domain(join.leftKeys()))
            : left.rows() * Math.max(1, right.rows() / right.domain(join.rightKeys()));
    // Footers say little of how many groups there are, but each row meets at most one of them.
    most = Nodes.isUnique(join.left(), join.leftKeys()) ? Math.min(most, right.rows()) : most;
    return Nodes.isUnique(join.right(), join.rightKeys()) ? Math.min(most, left.rows()) : most;
  }

  /**
   * How many keys a join's rows are drawn from. The smaller table is taken to hold the key that the
   * other refers to, unless the other's values are fewer and lie in a narrower range. Or the larger
   * numbers its rows, and the smaller has a scattered few of those numbers, as a night's changes
   * do.
   */
  public double keyDomain(Node.Join join) {
    Estimate left = of(join.left());
    Estimate right = of(join.right());
    if (left.tableRows(join.leftKeys()) < right.tableRows(join.rightKeys())) {
      return keyDomain(right, join.rightKeys(), left, join.leftKeys());
    }
    return keyDomain(left, join.leftKeys(), right, join.rightKeys());
  }

  private static double keyDomain(
      Estimate referring, List<Symbol> keys, Estimate smaller, List<Symbol> ofSmaller) {
    double domain = referring.domain(keys);
    if (keys.size() == 1 && keys.getFirst().type().integral()) {
      Spread key = referring.column(keys.getFirst());
      double range = key.max() - key.min() + 1;
      domain = range > domain ? range : domain;
      if (Math.abs(range - key.tableRows()) < key.tableRows() / 2
          && range > SCATTERED_RANGE_PER_ROW * smaller.tableRows(ofSmaller)) {
        return domain;
      }
    }
    return Math.min(domain, smaller.domain(ofSmaller));
  }

  private Estimate join(Node.Join join) {
    Estimate left = of(join.left());
    Estimate right = of(join.right());
    double domain = keyDomain(join);
    Estimate both = left.with(right.columns());
    Map<Symbol, Spread> keys = new HashMap<>();
    for (Node.Join.Key key : join.keys()) {
      Spread one = left.column(key.left());
      Spread other = right.column(key.right());
      double shared = Math.min(one.domain(), other.domain());
      double sources = Math.min(one.sourceRows(), other.sourceRows());
      keys.put(key.left(), one.withDomain(shared).within(sources));
      keys.put(key.right(), other.withDomain(shared).within(sources));
    }
    Estimate inner =
        Selectivity.filter(
            both.with(keys)
                .withRows(Math.min(left.rows() * right.rows() / domain, mostMatches(join))),
            join.residual());
    double matches = inner.rows();
    // With no condition an anti join keeps all rows or none, and plans must be ready for all.
    double leastKept = join.keys().isEmpty() && join.residual().isEmpty() ? 1 : MIN_ANTI_SHARE;
    return switch (join.kind()) {
      case INNER -> inner;
      case LEFT -> both.withRows(Math.max(matches, left.rows()));
      case RIGHT -> both.withRows(Math.max(matches, right.rows()));
      case FULL -> both.withRows(Math.max(matches, left.rows() + right.rows()));
      case SEMI -> left.with(keys).withRows(Math.min(left.rows(), matches));
      case RIGHT_SEMI -> right.with(keys).withRows(Math.min(right.rows(), matches));
      case ANTI -> left.withRows(Math.max(left.rows() * leastKept, left.rows() - matches));
      case RIGHT_ANTI -> right.withRows(Math.max(right.rows() * leastKept, right.rows() - matches));
    };
  }
}
