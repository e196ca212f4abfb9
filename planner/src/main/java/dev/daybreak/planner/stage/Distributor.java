package dev.daybreak.planner.stage;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.planner.rewrite.AggregateSteps;
import java.util.ArrayList;
import java.util.List;

/** Walks what is left of a query, and cuts a stage wherever an operator needs its rows moved. */
public final class Distributor {
  /**
   * An aggregate is spread by only some of its keys if they have this many values for each slot.
   */
  private static final int MIN_KEYS_PER_SLOT = 32;

  private final Cutter cutter;
  private final BucketedUnions unions;
  private final ColdPartitions cold = new ColdPartitions();

  public Distributor(Cutter cutter) {
    this.cutter = cutter;
    unions = new BucketedUnions(cutter, this);
  }

  public Flow visit(Node node) {
    return visit(node, List.of());
  }

  /**
   * The subtree after every cut that can be made now.
   *
   * @param wanted columns by which the operator above will need rows grouped
   */
  public Flow visit(Node node, List<Symbol> wanted) {
    return switch (unions.prepare(node)) {
      case Node.Scan n -> cutter.bucketed().flowOf(n);
      case Node.Values n -> Flow.single(n);
      case Node.Use n -> Flow.waiting(n);
      case Node.Read n -> read(n);
      case Node.Project n -> project(n, wanted);
      case Node.Expand n -> expand(n, wanted);
      case Node.Aggregate n when !n.partial() -> aggregate(n, wanted);
      case Node.TopPerGroup n when !n.partial() -> top(n, wanted);
      case Node.Window n -> window(n);
      case Node.Sort n -> limit(n);
      case Node.Join n -> new JoinStaging(cutter, this).visit(n, wanted);
      case Node.Union n -> union(CutBuckets.unlessStillHot(cutter, n));
      case Node.Let n -> let(n);
      case Node.Recursion n -> new RecursionLevels(cutter, this).visit(n);
      case Node.KeyFilter n -> keyFilter(n);
      case Node.Foreign n ->
          new StoringStages(cutter)
              .foreign(n, n.goesByBatches() ? chain(n.input()) : visit(n.input(), n.keys()));
      case Node.Unary n -> {
        Flow input = visit(n.input(), wanted);
        yield input.with(Nodes.withInput(n, input.node()));
      }
    };
  }

  /**
   * The input of functions, in which those of their {@linkplain ForeignChains chain} end no stage.
   */
  private Flow chain(Node node) {
    if (!ForeignChains.endsInCalls(node)) {
      return visit(node);
    }
    var step = (Node.Unary) node;
    Flow input = chain(step.input());
    return input.with(Nodes.withInput(step, input.node()));
  }

  private Flow read(Node.Read node) {
    Node.Read read = node.withWhole(false);
    if (!cutter.isComplete(read)) {
      return Flow.waiting(read);
    }
    return switch (cutter.input(read).sink()) {
      case Sink.Hash hash -> Flow.hashed(read, hash.keys(), false);
      case Sink.Refine refine ->
          Flow.hashed(
              read,
              refine.keys(),
              cutter.input(read).shared()
                  && read.only() == null
                  && read.except().isEmpty()
                  && SharedStages.isSkewed(refine));
      default -> Flow.spread(read);
    };
  }

  private Flow project(Node.Project node, List<Symbol> wanted) {
    Flow flow = visit(node.input(), UseKeys.below(node, wanted));
    return flow.through(node).with(Nodes.withInput(node, flow.node()));
  }

  /** A column that is the same in every copy of a row is as good as projected. */
  private Flow expand(Node.Expand node, List<Symbol> wanted) {
    List<Symbol> same = new ArrayList<>();
    List<Expr> first = node.projections().getFirst();
    for (int i = 0; i < first.size(); i++) {
      int column = i;
      if (node.projections().stream().allMatch(row -> row.get(column).equals(first.get(column)))) {
        same.add(node.outputs().get(column));
      }
    }
    var kept = new Node.Project(node.input(), same, Nodes.pick(first, node.outputs(), same));
    Flow flow = visit(node.input(), UseKeys.below(kept, wanted));
    return flow.through(kept).with(Nodes.withInput(node, flow.node()));
  }

  private Flow keyFilter(Node.KeyFilter node) {
    Flow input = visit(node.input());
    boolean ready =
        Nodes.find(node.filter(), Node.Read.class).stream().allMatch(cutter::isComplete);
    Node filtered = new Node.KeyFilter(input.node(), node.keys(), node.filter());
    return ready ? input.with(filtered) : Flow.waiting(filtered);
  }

  /** An operator that needs each group whole: in place if it can be, or else after a move. */
  private Flow grouped(
      Node.Unary node,
      Flow input,
      List<Symbol> keys,
      java.util.function.Function<Flow, Node> move) {
    Node inPlace = Nodes.withInput(node, input.node());
    if (input.isWaiting()) {
      return input.with(cold.over(node, input.node(), keys) instanceof Node each ? each : inPlace);
    }
    if (input.groups(keys)) {
      Node cooled = new HotGroups(cutter, input).apart(node, keys, move);
      return cooled == null ? input.with(inPlace) : visit(cooled);
    }
    Node.Read stored = input.stored();
    boolean gathered = keys.isEmpty() && stored != null && !cutter.input(stored).shared();
    return gathered || cutter.isSmall(inPlace)
        ? Flow.single(inPlace)
        : Flow.waiting(move.apply(input));
  }

  private Node exchange(Node.Unary consumer, Flow input, List<Symbol> keys) {
    return Nodes.withInput(consumer, cutter.cut(input, cutter.sinkBy(keys, input.node())));
  }

  /**
   * Brings together rows that each split has combined. If they lie by some of the group's keys, and
   * only a hot bucket was cut among splits, all but that bucket's stay where they are.
   *
   * @param inPlace the whole operator, over the same rows
   */
  private Node merge(
      Node inPlace, Node.Unary consumer, Flow combined, List<Symbol> group, List<Symbol> keys) {
    List<Symbol> lyingBy = combined.hashedAmong(group).stream().map(group::get).toList();
    if (!lyingBy.isEmpty() && combined.readsAllBuckets()) {
      return CutBuckets.of(cutter, combined.node()) instanceof CutBuckets buckets
          ? buckets.apart(inPlace, combined.node(), consumer, lyingBy)
          : Nodes.withInput(consumer, cutter.cutInPlace(combined, lyingBy));
    }
    Sink sink =
        OwnedExchanges.ofCombined(cutter, combined.node(), cutter.sinkBy(keys, combined.node()));
    return Nodes.withInput(consumer, cutter.cut(combined, sink));
  }

  private Flow aggregate(Node.Aggregate node, List<Symbol> wanted) {
    return grouped(
        node,
        visit(node.input(), LoneKeys.below(node, cutter).orElse(node.keys())),
        node.keys(),
        input -> {
          AggregateSteps steps = AggregateSteps.of(node.calls(), cutter.ids());
          List<Symbol> spreading = spreadingKeys(node, input, node.keys(), wanted);
          if (LoneKeys.joinedLater(node, input, spreading, steps, cutter) instanceof Node later) {
            return later;
          }
          Node partial = new Node.Aggregate(input.node(), node.keys(), steps.first(), true);
          Node merging = new Node.Aggregate(partial, node.keys(), steps.second(), false);
          return merge(
              Nodes.withInput(node, input.node()),
              (Node.Unary) merging,
              input.with(partial),
              node.keys(),
              spreading);
        });
  }

  /** Those of its keys that also suit the operator above, which saves that one a move. */
  private List<Symbol> spreadingKeys(
      Node node, Flow input, List<Symbol> keys, List<Symbol> wanted) {
    List<Symbol> common = wanted.stream().filter(keys::contains).distinct().toList();
    return !input.isPart() && spreadsWell(node, common) ? common : keys;
  }

  /** Whether the keys have enough values to keep the pool busy. */
  boolean spreadsWell(Node node, List<Symbol> keys) {
    return cutter.estimator().of(node).groups(keys)
        >= (double) MIN_KEYS_PER_SLOT * cutter.pool().slots();
  }

  private Flow window(Node.Window node) {
    Flow input = visit(node.input(), node.partition());
    Flow uncut = input.filtered() == null ? input : input.uncut();
    HotWindows hot = new HotWindows(cutter, node);
    if (hot.apart(uncut) instanceof Node cooled) {
      cold.note(node, cooled);
      return Flow.waiting(cooled);
    }
    // A move by the keys that the rows lie by would only bring a hot bucket together again.
    Flow rows = uncut.isSpreadBy(node.partition()) ? uncut : input;
    return grouped(node, rows, node.partition(), hot::exchange);
  }

  private Flow top(Node.TopPerGroup node, List<Symbol> wanted) {
    return grouped(
        node,
        visit(node.input(), node.partition()),
        node.partition(),
        input ->
            merge(
                Nodes.withInput(node, input.node()),
                node,
                input.with(
                    new Node.TopPerGroup(
                        input.node(), node.partition(), node.order(), node.limit(), true)),
                node.partition(),
                spreadingKeys(node, input, node.partition(), wanted)));
  }

  private Flow limit(Node.Sort node) {
    long needed =
        node.limit() > Node.Sort.NO_LIMIT - node.offset()
            ? Node.Sort.NO_LIMIT
            : node.offset() + node.limit();
    if (new FirstRows(cutter).of(node, needed) instanceof Flow first) {
      return first;
    }
    return grouped(
        node,
        visit(node.input()),
        List.of(),
        input ->
            exchange(
                node,
                needed == Node.Sort.NO_LIMIT
                    ? input
                    : input.with(new Node.Sort(input.node(), node.order(), 0, needed)),
                List.of()));
  }

  /**
   * Each split of a spread union runs one branch, so a branch that is one split is stored first.
   */
  private Flow union(Node.Union node) {
    List<Flow> branches = node.inputs().stream().map(this::visit).toList();
    Node.Union union = new Node.Union(branches.stream().map(Flow::node).toList(), node.outputs());
    if (branches.stream().anyMatch(Flow::isWaiting)) {
      return Flow.waiting(union);
    }
    if (unions.flowOf(union, branches) instanceof Flow inBuckets) {
      return inBuckets;
    }
    if (cutter.isSmall(union)) {
      return Flow.single(union);
    }
    if (branches.stream().noneMatch(Flow::isSingle)) {
      return Flow.spread(union);
    }
    List<Node> stored =
        branches.stream()
            .map(
                branch ->
                    branch.isSingle()
                        ? cutter.cut(branch, cutter.sinkBy(List.of(), 0))
                        : branch.node())
            .toList();
    return Flow.waiting(new Node.Union(stored, node.outputs()));
  }

  private Flow let(Node.Let node) {
    UseKeys uses = new UseKeys(node);
    List<Symbol> wanted = uses.best(keys -> spreadsWell(node.definition(), keys));
    Flow definition = visit(node.definition(), uses.suited(wanted) > 1 ? wanted : List.of());
    if (definition.isWaiting()) {
      return Flow.waiting(new Node.Let(node.id(), definition.node(), visit(node.body()).node()));
    }
    if (StoringStages.onlyScansStoredRows(definition.node())) {
      return visit(new StoringStages(cutter).withScansForUses(node, definition.node()));
    }
    List<Symbol> columns = definition.node().outputs();
    List<Symbol> hashed = definition.hashedAmong(columns).stream().map(columns::get).toList();
    boolean moves =
        !definition.isSingle() && uses.suited(wanted) > Math.max(1, uses.suited(hashed));
    List<Symbol> keys = moves ? wanted : hashed;
    Node.Read read = cutter.cut(definition, cutter.sinkBy(keys, definition.node()), true);
    return visit(
        Nodes.rewrite(
            node.body(),
            each ->
                each instanceof Node.Use use && use.id() == node.id()
                    ? Nodes.select(cutter.again(read), use.outputs())
                    : each));
  }
}
