package dev.daybreak.sql.rewrite;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.plan.table.Judged;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.sql.tree.Links;
import dev.daybreak.sql.tree.Mentions;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns that Spark's plan would read of each {@linkplain Mentions mention} of a table,
 * and has its scans {@linkplain Judged judge} records by those. It walks down the tree twice, with
 * what is surely used of each node and with what may be.
 */
public final class JudgedColumns {
  /** What the nearest operator above does not depend on. Each includes those before it. */
  private enum Ignored {
    NOTHING,
    ORDER,
    REPEATS;

    Ignored orOrder() {
      return this == NOTHING ? ORDER : this;
    }

    Ignored ofOrder() {
      return this == REPEATS ? ORDER : this;
    }
  }

  private record Visit(int shared, Set<Expr> used, Ignored ignored) {}

  private final Mentions mentions;
  private final boolean surely;
  private final UsedValues values;
  private final Map<Visit, SetMultimap<Integer, String>> visited = new HashMap<>();

  /** Of the rows of each Python function, what all their uses read. Spark plans each by itself. */
  private final Map<Integer, SetMultimap<Integer, String>> belowFunctions = new HashMap<>();

  /** The mentions in totals that Spark may compute in one scan, by what such have in common. */
  private final SetMultimap<Set<Object>, Integer> alikeTotals = HashMultimap.create();

  private JudgedColumns(Node root, Mentions mentions, boolean surely) {
    values = new UsedValues(root, surely);
    this.mentions = mentions;
    this.surely = surely;
  }

  public static Node apply(Node root, List<Symbol> outputs, Mentions mentions) {
    if (!mentions.areIn(root)) {
      return root;
    }
    var sure = new JudgedColumns(root, mentions, true).all(root, outputs);
    var possible = new JudgedColumns(root, mentions, false).all(root, outputs);
    return Nodes.rewrite(
        root,
        node ->
            node instanceof Node.Scan scan && mentions.of(scan) instanceof Integer mention
                ? new Node.Scan(
                    scan.id(),
                    scan.table(),
                    scan.columns(),
                    scan.filters(),
                    scan.outputs(),
                    new Judged(
                        List.copyOf(new TreeSet<>(possible.get(mention))),
                        List.copyOf(new TreeSet<>(sure.get(mention)))))
                : node);
  }

  private SetMultimap<Integer, String> all(Node root, List<Symbol> outputs) {
    SetMultimap<Integer, String> read = HashMultimap.create();
    visit(root, Set.copyOf(outputs), Ignored.NOTHING, read);
    belowFunctions.values().forEach(read::putAll);
    SetMultimap<Integer, String> merged = HashMultimap.create(read);
    for (var alike : alikeTotals.asMap().values()) {
      alike.forEach(one -> alike.forEach(other -> merged.putAll(one, read.get(other))));
    }
    return merged;
  }

  /** Adds the names that are read below the node. What is used are columns, or parts of them. */
  private void visit(
      Node node, Set<Expr> used, Ignored ignored, SetMultimap<Integer, String> read) {
    Interrupts.check();
    Set<Symbol> columns = Exprs.symbols(used);
    Set<Expr> below = new HashSet<>(used);
    // Spark's rules may reach through any operator, and surely do only through a few.
    Ignored next = surely ? ignored : Ignored.NOTHING;
    switch (node) {
      case Node.Scan n when mentions.of(n) instanceof Integer mention ->
          n.columns().stream()
              .filter(columns::contains)
              .forEach(column -> read.put(mention, column.name()));
      case Node.Shared n -> {
        visitShared(n, passed(used, n.outputs(), n.input().outputs()), ignored, read);
        return;
      }
      case Node.Union n -> {
        for (Node input : n.inputs()) {
          visit(input, passed(used, n.outputs(), input.outputs()), next, read);
        }
        return;
      }
      case Node.Join n when withoutUnusedSide(n, columns, ignored) instanceof Node kept -> {
        visit(kept, used, surely ? ignored.orOrder() : next, read);
        return;
      }
      case Node.Join n -> {
        values.addAll(n.residual(), below);
        noteTotal(n);
        // A subquery or a generator is no join to Spark, and leaves a sort in place.
        boolean written = n.kind() == JoinKind.INNER && !n.residual().isEmpty();
        next = surely ? ignored.orOrder() : written ? Ignored.ORDER : ignored.ofOrder();
      }
      case Node.Filter n -> {
        values.addAll(n.conjuncts(), below);
        next = surely ? ignored : ignored.ofOrder();
      }
      case Node.Project n -> {
        Mentions.Note note = Mentions.noteOf(n);
        if (isRead(note, ignored)) {
          n.outputs().stream().filter(each -> Mentions.noteOf(each) != null).forEach(below::add);
        }
        below = passed(below, n.outputs(), n.exprs());
        next = note == Mentions.Note.SORTED ? ignored.orOrder() : ignored;
      }
      case Node.Expand n -> {
        for (List<Expr> exprs : n.projections()) {
          below.addAll(passed(used, n.outputs(), exprs));
        }
      }
      case Node.Aggregate n -> {
        List<AggregateCall> calls =
            n.calls().stream().filter(call -> columns.contains(call.output())).toList();
        if (!(surely && calls.isEmpty() && mayBeRedundant(n, ignored))) {
          below.addAll(n.keys());
        }
        calls.stream()
            .filter(call -> !(surely && mayCountRows(call)))
            .map(AggregateCall::args)
            .forEach(below::addAll);
        next = ignoredBy(surely ? calls : n.calls());
      }
      case Node.Window n -> {
        List<WindowCall> calls =
            n.calls().stream()
                .filter(call -> columns.contains(call.output()))
                .filter(call -> !RowPlace.namesRows(call.output()))
                .toList();
        if (surely && !calls.isEmpty() && onlyPicksKeys(n, columns)) {
          below.addAll(n.partition());
          next = Ignored.ORDER;
        } else if (!calls.isEmpty()) {
          below.addAll(n.partition());
          below.addAll(keysOf(n.order()));
          values.addAll(calls.stream().flatMap(call -> call.args().stream()).toList(), below);
        }
      }
      case Node.Foreign n ->
          n.calls().stream()
              .filter(call -> !n.form().keepsRows() || columns.contains(call.output()))
              .map(Node.Foreign.Applied::args)
              .forEach(below::addAll);
      case Node.Sort n -> below.addAll(keysOf(n.order()));
      case Node.Unnest n -> below.add(n.text());
      default -> Nodes.inputs(node).stream().map(Node::outputs).forEach(below::addAll);
    }
    for (Node input : Nodes.inputs(node)) {
      Set<Symbol> own = Set.copyOf(input.outputs());
      Set<Expr> ofInput = Sets.filter(below, part -> own.containsAll(Exprs.symbols(part)));
      boolean onlyTested =
          surely
              && node instanceof Node.Join join
              && !join.kind().emitsRight()
              && input.equals(join.right());
      visit(input, Set.copyOf(ofInput), onlyTested ? Ignored.REPEATS : next, read);
    }
  }

  private void visitShared(
      Node.Shared use, Set<Expr> used, Ignored ignored, SetMultimap<Integer, String> read) {
    var visit = new Visit(use.id(), used, ignored);
    SetMultimap<Integer, String> own = visited.get(visit);
    if (own == null) {
      own = HashMultimap.create();
      visit(use.input(), used, ignored, own);
      visited.put(visit, own);
    }
    if (surely && use.input() instanceof Node.Foreign) {
      belowFunctions.putIfAbsent(use.id(), HashMultimap.create(own));
      belowFunctions.get(use.id()).entries().retainAll(own.entries());
    } else {
      read.putAll(own);
    }
  }

  private boolean isRead(Mentions.@Nullable Note note, Ignored ignored) {
    return switch (note) {
      case null -> false;
      case READ -> true;
      case MAYBE_READ -> !surely;
      case SORTED -> ignored == Ignored.NOTHING;
    };
  }

  /** What is used of the values, if that is used of the columns that they give. */
  private Set<Expr> passed(Set<Expr> used, List<Symbol> columns, List<? extends Expr> exprs) {
    Set<Expr> below = new HashSet<>();
    List<Expr> own =
        used.stream()
            .filter(part -> !(part instanceof Symbol column && RowPlace.namesRows(column)))
            .toList();
    values.addAll(Exprs.substitute(own, columns, exprs), below);
    return below;
  }

  private static List<Symbol> keysOf(List<SortKey> order) {
    return order.stream().map(SortKey::symbol).toList();
  }

  /** The one side of an outer join, if the other can change nothing that is used. */
  private @Nullable Node withoutUnusedSide(Node.Join written, Set<Symbol> used, Ignored ignored) {
    Node.Join join =
        written.kind() == JoinKind.RIGHT
            ? new Node.Join(
                JoinKind.LEFT,
                written.right(),
                written.left(),
                List.of(),
                written.residual(),
                written.outputs())
            : written;
    boolean unused =
        join.kind() == JoinKind.LEFT
            && Collections.disjoint(used, join.right().outputs())
            && (ignored == Ignored.REPEATS
                || Nodes.isUnique(join.right(), Links.rightKeys(join))
                || (surely
                    && Nodes.find(join.right(), Node.Sort.class).stream()
                        .anyMatch(sort -> sort.limit() <= 1)));
    return unused ? join.left() : null;
  }

  /** Whether it may be a dropDuplicates of sorted rows, of which only the keys are used. */
  private static boolean onlyPicksKeys(Node.Window window, Set<Symbol> used) {
    return window.calls().stream().allMatch(call -> call.function() == WindowFunction.ROW_NUMBER)
        && window.input().outputs().stream()
            .filter(used::contains)
            .allMatch(window.partition()::contains)
        && Nodes.find(window, Node.Project.class).stream()
            .anyMatch(each -> Mentions.noteOf(each) == Mentions.Note.SORTED);
  }

  /** Spark drops a DISTINCT of rows that are distinct, or whose repeats would not matter. */
  private static boolean mayBeRedundant(Node.Aggregate distinct, Ignored ignored) {
    return ignored == Ignored.REPEATS
        || Nodes.find(distinct.input(), Node.class).stream()
            .anyMatch(
                node ->
                    node instanceof Node.Aggregate
                        || (node instanceof Node.Sort sort && sort.limit() <= 1));
  }

  private Ignored ignoredBy(List<AggregateCall> calls) {
    if (calls.stream()
        .allMatch(call -> ignoresRepeats(call) || (surely && call.function().joinsStrings()))) {
      return surely || calls.stream().allMatch(JudgedColumns::ignoresOrder)
          ? Ignored.REPEATS
          : Ignored.NOTHING;
    }
    return calls.stream().allMatch(JudgedColumns::ignoresOrder) ? Ignored.ORDER : Ignored.NOTHING;
  }

  private boolean mayCountRows(AggregateCall call) {
    return call.function() == AggregateFunction.COUNT
        && !call.distinct()
        && call.args().stream().allMatch(values::mayBeNeverNull);
  }

  private static boolean ignoresRepeats(AggregateCall call) {
    return switch (call.function()) {
      case MIN, MAX, BIT_AND, BIT_OR, ARG_MIN, ARG_MAX -> true;
      default -> call.distinct();
    };
  }

  private static boolean ignoresOrder(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, MIN, MAX, BIT_AND, BIT_OR, BIT_XOR -> true;
      default -> call.args().stream().noneMatch(arg -> arg.type().floating() || arg.type().bytes());
    };
  }

  /** Spark merges subqueries of one value if they differ only in what they compute. */
  private void noteTotal(Node.Join join) {
    if (surely || !join.residual().isEmpty()) {
      return;
    }
    List<Node> sides = Nodes.inputs(join);
    for (Node side :
        sides.stream().allMatch(JudgedColumns::isTotal) ? sides : sides.subList(1, 2)) {
      if (isTotal(side)) {
        SetMultimap<Integer, String> tested = HashMultimap.create();
        new JudgedColumns(side, mentions, true).visit(side, Set.of(), Ignored.NOTHING, tested);
        Set<Object> common = new HashSet<>(tested.values());
        Nodes.find(side, Node.Scan.class).forEach(scan -> common.add(scan.table()));
        Nodes.find(side, Node.Filter.class).stream()
            .flatMap(filter -> filter.conjuncts().stream())
            .flatMap(JudgedColumns::shapeOf)
            .forEach(common::add);
        for (Node.Scan scan : Nodes.find(side, Node.Scan.class)) {
          if (mentions.of(scan) instanceof Integer mention) {
            alikeTotals.put(Set.of(common, scan.table()), mention);
          }
        }
      }
    }
  }

  private static boolean isTotal(Node node) {
    return node instanceof Node.Project project
        ? isTotal(project.input())
        : node instanceof Node.Aggregate total && total.keys().isEmpty();
  }

  private static Stream<Object> shapeOf(Expr expr) {
    return switch (expr) {
      case Call call ->
          Stream.concat(
              Stream.of(call.function()), call.args().stream().flatMap(JudgedColumns::shapeOf));
      case Literal literal -> Stream.of(literal);
      case Symbol _ -> Stream.empty();
    };
  }
}
