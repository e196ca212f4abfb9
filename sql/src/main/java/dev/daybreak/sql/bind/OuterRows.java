package dev.daybreak.sql.bind;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Rows that subqueries are joined to, and earlier forms of them that are cheaper to copy. */
final class OuterRows {
  /**
   * Each copy of the whole tree doubles its written size, which is limited. After so many, the
   * conditions are tested once more on the base.
   */
  private static final int MAX_DOUBLINGS = 3;

  private final Context context;
  private Node node;

  /** The tree before subqueries were joined in. Its rows have every value that the tree's have. */
  private Node base;

  /** The tree as it was when it last lost rows. */
  private Node kept;

  /** The conditions that have dropped rows of the base. */
  private final List<Expr> passed = new ArrayList<>();

  private int doublings;

  OuterRows(Context context, Node node) {
    this.context = context;
    this.node = node;
    this.base = node;
    this.kept = node;
  }

  Node node() {
    return node;
  }

  /** The rows still lack a key that joins their tables, so there may be too many to store. */
  void keepUnshared() {
    doublings = MAX_DOUBLINGS;
  }

  /** Goes on from the same rows, with more columns. */
  void widen(Node above) {
    node = above;
  }

  /** Goes on from a filter or a join that may drop rows. Those that stay meet the condition. */
  void narrow(Node above, Expr condition) {
    node = above;
    kept = above;
    passed.add(condition);
  }

  /**
   * The distinct values of those of the symbols that are its columns, in the rows that meet the
   * conditions. The result is for copying. This may replace {@link #node} by an equal tree.
   *
   * @param exact whether to leave out the values of the rows that subqueries have removed
   */
  @SuppressWarnings("ReferenceEquality")
  Node values(Collection<Symbol> symbols, List<Expr> conditions, boolean exact) {
    List<Symbol> used = own(symbols);
    boolean retests = exact && doublings >= MAX_DOUBLINGS;
    Node earlier = exact && !retests ? kept : base;
    List<Symbol> tested =
        Nodes.concat(retests ? passed : List.of(), conditions).stream()
            .flatMap(each -> context.subqueries.inputsOf(each).stream())
            .toList();
    boolean suffices = earlier.outputs().containsAll(Nodes.concat(used, own(tested)));
    Node source = suffices ? earlier : node;
    List<Expr> all = conditions;
    if (Trees.breaksTies(source)) {
      node = withTiesShared(node);
      kept = node;
      source = node;
      if (Trees.breaksTies(base)) {
        base = node;
        passed.clear();
      } else {
        doublings++;
      }
    } else if (retests && suffices) {
      all = Nodes.concat(passed.stream().map(context.subqueries::lenient).toList(), conditions);
    } else if (exact && source == node && node != base) {
      // Or else each condition of a WHERE would double the work of those before it.
      node = Trees.freeSymbols(node).isEmpty() ? shared(node) : node;
      doublings += source instanceof Node.Shared ? 0 : 1;
      kept = node;
      source = node;
    }
    Relation rows = new Relation(context, source);
    rows.joinSubqueries(all);
    return Trees.distinct(Nodes.filter(rows.node(), all), used);
  }

  /** Whether it is one row that is computed from the columns of one of these, and nothing else. */
  boolean aloneMakes(Node.Project row) {
    Set<Symbol> used = Exprs.symbols(row.exprs());
    return row.input().equals(FromBinder.ONE_ROW)
        && !used.isEmpty()
        && node.outputs().containsAll(used);
  }

  /** The distinct rows that such a projection makes of the {@link #values}. */
  Node allMade(Node.Project row, List<Expr> conditions, boolean exact) {
    Node values = values(Exprs.symbols(row.exprs()), conditions, exact);
    Node copy = Trees.copy(values, context);
    List<Expr> exprs = Exprs.substitute(row.exprs(), values.outputs(), copy.outputs());
    return Trees.distinct(new Node.Project(copy, row.outputs(), exprs), row.outputs());
  }

  private List<Symbol> own(Collection<Symbol> symbols) {
    return symbols.stream().filter(node.outputs()::contains).toList();
  }

  /** Ties break on the columns that are in use, so a narrower copy could keep other rows. */
  private Node withTiesShared(Node tree) {
    if (!Trees.breaksTies(tree)) {
      return tree;
    }
    if (Trees.freeSymbols(tree).isEmpty()) {
      return shared(tree);
    }
    if (tree instanceof Node.Sort || tree instanceof Node.Window) {
      return Trees.withTiesSettled(tree);
    }
    return Nodes.withInputs(tree, Nodes.inputs(tree).stream().map(this::withTiesShared).toList());
  }

  private Node shared(Node tree) {
    return tree instanceof Node.Shared
        ? tree
        : new Node.Shared(context.ids.fresh(), Trees.copy(tree, context), tree.outputs());
  }
}
