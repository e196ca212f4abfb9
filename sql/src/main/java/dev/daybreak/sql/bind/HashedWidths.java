package dev.daybreak.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NarrowLeaves;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.syntax.Invocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives Spark's hashes to the whole numbers of CSV files. Spark reads such a column as INT if all
 * its values fit, and its hashes depend on the type. Here it stays a BIGINT, since a sample cannot
 * tell. The job looks through the column, and tells each hash which width to take.
 *
 * <p>Which width depends on which column, as in {@code hash(id + 1)} but not {@code hash(id + 1L)},
 * is found by binding the query again with INT columns.
 */
final class HashedWidths {
  static final Set<String> FUNCTIONS = Set.of("hash", "xxhash64");

  /** May change each call of a hash function as it is bound. */
  interface Hook {
    Expr bound(Invocation written, Call call);
  }

  /** Binds the query. In a trial, a view does not widen an INT to the BIGINT that it had. */
  interface Binder {
    Select bind(Map<String, TableSchema> tables, boolean trial, Hook hook);
  }

  /** A value within a call's arguments. The call in a function's body is bound at each use. */
  private record Leaf(int call, int use, int position) {}

  private interface LeafHook {
    Expr bound(Call call, Map<Leaf, Type> leaves);
  }

  private final Map<String, TableSchema> tables;
  private final Binder binder;
  private final IdentityHashMap<Invocation, Integer> callNumbers = new IdentityHashMap<>();

  /**
   * By a call's mark, for each of its leaves, the columns that must all fit if it is to be narrow.
   */
  private final Map<Expr, List<List<TableColumn>>> conditions = new HashMap<>();

  HashedWidths(Map<String, TableSchema> tables, Binder binder) {
    this.tables = tables;
    this.binder = binder;
  }

  /** Takes the query as it was bound, and the tables whose types were inferred from CSV. */
  Select apply(Select bound, Set<String> inferredFromCsv) {
    Set<TableColumn> columns = bigintsRead(bound, inferredFromCsv);
    if (columns.isEmpty()) {
      return bound;
    }
    Map<Leaf, Type> wide = leafTypes(Set.of());
    Set<Leaf> narrow = narrowed(wide, columns);
    Map<Leaf, List<TableColumn>> needed = new HashMap<>();
    findNeeded(List.copyOf(columns), columns, wide, narrow, needed);
    if (needed.isEmpty()) {
      return bound;
    }
    Select marked =
        bind(
            Set.of(),
            (call, leaves) ->
                marked(
                    call,
                    leaves.keySet().stream()
                        .map(leaf -> needed.getOrDefault(leaf, List.of()))
                        .toList()));
    var ids = new Ids(marked.nextId());
    Node root = Nodes.rewrite(marked.root(), node -> supplied(node, ids));
    return new Select(root, marked.columns(), marked.names(), marked.order(), ids.next());
  }

  private Set<TableColumn> bigintsRead(Select select, Set<String> inferredFromCsv) {
    Set<TableColumn> columns = new LinkedHashSet<>();
    for (Node.Scan scan : Nodes.find(select.root(), Node.Scan.class)) {
      if (inferredFromCsv.contains(scan.table())) {
        TableSchema table = requireNonNull(tables.get(scan.table()));
        scan.columns().stream()
            .filter(
                column -> column.type().equals(Type.BIGINT) && !table.isPartition(column.name()))
            .forEach(column -> columns.add(new TableColumn(scan.table(), column.name())));
      }
    }
    return columns;
  }

  /** Halves the suspects, so that a wide table takes few trials. */
  private void findNeeded(
      List<TableColumn> suspects,
      Set<TableColumn> all,
      Map<Leaf, Type> wide,
      Set<Leaf> narrow,
      Map<Leaf, List<TableColumn>> needed) {
    Set<Leaf> lost =
        Sets.difference(narrow, narrowed(wide, Sets.difference(all, Set.copyOf(suspects))));
    int half = suspects.size() / 2;
    if (half == 0) {
      lost.forEach(leaf -> needed.merge(leaf, suspects, Nodes::concat));
    } else if (!lost.isEmpty()) {
      findNeeded(suspects.subList(0, half), all, wide, narrow, needed);
      findNeeded(suspects.subList(half, suspects.size()), all, wide, narrow, needed);
    }
  }

  private Set<Leaf> narrowed(Map<Leaf, Type> wide, Set<TableColumn> ints) {
    Map<Leaf, Type> types = leafTypes(ints);
    return Set.copyOf(
        Sets.filter(
            wide.keySet(),
            leaf ->
                types.get(leaf) instanceof Type type
                    && NarrowLeaves.narrows(requireNonNull(wide.get(leaf)), type)));
  }

  private Map<Leaf, Type> leafTypes(Set<TableColumn> ints) {
    Map<Leaf, Type> types = new HashMap<>();
    try {
      var _ =
          bind(
              ints,
              (call, leaves) -> {
                types.putAll(leaves);
                return call;
              });
    } catch (JobException e) {
      Interrupts.check();
      if (e.code() == ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      // Spark refuses the query with such columns, so any hash that was not reached keeps its
      // width.
    }
    return types;
  }

  private Select bind(Set<TableColumn> ints, LeafHook hook) {
    Map<String, TableSchema> retyped = new LinkedHashMap<>(tables);
    retyped.replaceAll(
        (name, table) ->
            table.withColumns(
                table.columns().stream()
                    .map(
                        column ->
                            ints.contains(new TableColumn(name, column.name()))
                                ? new Field(column.name(), Type.INTEGER)
                                : column)
                    .toList()));
    Multiset<Integer> uses = HashMultiset.create();
    return binder.bind(
        retyped,
        !ints.isEmpty(),
        (written, call) -> {
          int number = callNumbers.computeIfAbsent(written, _ -> callNumbers.size());
          int use = uses.add(number, 1);
          Map<Leaf, Type> leaves = new LinkedHashMap<>();
          for (Type type : NarrowLeaves.leavesOf(call.args().getLast().type())) {
            leaves.put(new Leaf(number, use, leaves.size()), type);
          }
          return hook.bound(call, leaves);
        });
  }

  /** Equal conditions get equal marks, so that a call still matches its key of GROUP BY. */
  private Expr marked(Call call, List<List<TableColumn>> needed) {
    if (needed.stream().allMatch(List::isEmpty)) {
      return call;
    }
    Expr mark = Literal.of(NarrowLeaves.KEPT.repeat(needed.size()) + needed);
    conditions.put(mark, needed);
    return new Call(call.function(), Nodes.concat(call.args(), List.of(mark)), call.type());
  }

  /** The operator, with each mark replaced by a column that is joined to one of its inputs. */
  private Node supplied(Node node, Ids ids) {
    List<Node> inputs = new ArrayList<>(Nodes.inputs(node));
    Map<List<Object>, Expr> known = new HashMap<>();
    Node changed = Trees.mapExprs(node, expr -> supplied(expr, inputs, known, ids));
    return known.isEmpty() ? node : Nodes.withInputs(changed, List.copyOf(inputs));
  }

  private Expr supplied(Expr expr, List<Node> inputs, Map<List<Object>, Expr> known, Ids ids) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    List<Expr> args = new ArrayList<>(call.args());
    args.replaceAll(arg -> supplied(arg, inputs, known, ids));
    if (!args.isEmpty()
        && args.getLast() instanceof Literal mark
        && conditions.get(mark) instanceof List<List<TableColumn>> needed) {
      // A join's key must stay within one side.
      int side = Exprs.within(call, inputs.getLast()) ? inputs.size() - 1 : 0;
      args.set(
          args.size() - 1,
          known.computeIfAbsent(
              List.of(side, mark),
              _ -> {
                Node letters = letters(needed, ids);
                inputs.set(side, Trees.join(JoinKind.INNER, inputs.get(side), letters, List.of()));
                return letters.outputs().getFirst();
              }));
    }
    return new Call(call.function(), List.copyOf(args), call.type());
  }

  /** One row, with the {@link NarrowLeaves} of a call. */
  private static Node letters(List<List<TableColumn>> needed, Ids ids) {
    Map<String, List<Symbol>> scanned = new LinkedHashMap<>();
    needed.stream()
        .flatMap(List::stream)
        .distinct()
        .forEach(
            column ->
                scanned.merge(
                    column.table(),
                    List.of(ids.symbol(column.column(), Type.BIGINT)),
                    Nodes::concat));
    Map<TableColumn, Expr> fits = new HashMap<>();
    List<Node> bounds = new ArrayList<>();
    scanned.forEach(
        (table, columns) -> {
          List<AggregateCall> calls = new ArrayList<>();
          for (Symbol column : columns) {
            Symbol min = ids.symbol("min", Type.BIGINT);
            Symbol max = ids.symbol("max", Type.BIGINT);
            calls.add(AggregateCall.of(min, AggregateFunction.MIN, List.of(column), false));
            calls.add(AggregateCall.of(max, AggregateFunction.MAX, List.of(column), false));
            fits.put(
                new TableColumn(table, column.name()),
                Build.and(
                    Comparisons.compare(Function.LESS, Build.bigint(Integer.MIN_VALUE - 1L), min),
                    Comparisons.compare(Function.LESS, max, Build.bigint(Integer.MAX_VALUE + 1L))));
          }
          var scan = new Node.Scan(ids.fresh(), table, columns, List.of(), columns);
          bounds.add(new Node.Aggregate(scan, List.of(), List.copyOf(calls), false));
        });
    Expr kept = Literal.of(NarrowLeaves.KEPT);
    List<Expr> letters =
        needed.stream()
            .map(
                columns ->
                    columns.stream().map(column -> requireNonNull(fits.get(column))).toList())
            .map(
                all ->
                    all.isEmpty()
                        ? kept
                        : Build.ifElse(
                            Exprs.connect(Function.AND, all),
                            Literal.of(NarrowLeaves.NARROW),
                            kept))
            .toList();
    return new Node.Project(
        bounds.stream().reduce((a, b) -> Trees.join(JoinKind.INNER, a, b, List.of())).orElseThrow(),
        List.of(ids.symbol("widths", Type.VARCHAR)),
        List.of(
            letters.size() == 1
                ? letters.getFirst()
                : new Call(Function.CONCAT, letters, Type.VARCHAR)));
  }
}
