package dev.daybreak.sql.bind;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.Collection;
import java.util.List;

/** Rows that subqueries are joined to, and earlier forms of them that are cheaper to copy. */
final class OuterRows {
  /** Each copy of the whole tree doubles its written size, which is limited. */
  private static final int MAX_DOUBLINGS = 6;

  private final Context context;
  private Node node;

  /** The tree before subqueries were joined in. Its rows have every value that the tree's have. */
  private Node base;

  /** The tree as it was when it last lost rows, or when it last could be doubled. */
  private Node kept;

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

  /** Goes on from the same rows, with more columns. */
  void widen(Node above) {
    node = above;
  }

  /** Goes on from a filter or a join that may drop rows. */
  void narrow(Node above) {
    node = above;
    kept = doublings < MAX_DOUBLINGS ? above : kept;
  }

  /** Whether {@link #values} is supported. */
  boolean canBeCopied() {
    return Nodes.find(node, Node.class).stream()
        .filter(each -> each instanceof Node.Sort || each instanceof Node.Window)
        .allMatch(each -> Trees.freeSymbols(each).isEmpty());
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
    Node earlier = exact ? kept : base;
    List<Symbol> tested =
        conditions.stream().flatMap(each -> context.subqueries.inputsOf(each).stream()).toList();
    boolean suffices = earlier.outputs().containsAll(Nodes.concat(used, own(tested)));
    Node source = suffices ? earlier : node;
    if (Trees.breaksTies(source)) {
      node = withTiesShared(node);
      base = node;
      kept = node;
      source = node;
    } else if (exact && source == node && node != base) {
      // Or else each condition of a WHERE would double the work of those before it.
      node = Trees.freeSymbols(node).isEmpty() ? shared(node) : node;
      doublings += source instanceof Node.Shared ? 0 : 1;
      kept = node;
      source = node;
    }
    Relation rows = new Relation(context, source);
    rows.joinSubqueries(conditions);
    return Trees.distinct(Nodes.filter(rows.node(), conditions), used);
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
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A subquery that depends on a correlated LIMIT or window is supported only with equalities.");
    }
    return Nodes.withInputs(tree, Nodes.inputs(tree).stream().map(this::withTiesShared).toList());
  }

  private Node shared(Node tree) {
    return tree instanceof Node.Shared
        ? tree
        : new Node.Shared(context.ids.fresh(), Trees.copy(tree, context), tree.outputs());
  }
}
