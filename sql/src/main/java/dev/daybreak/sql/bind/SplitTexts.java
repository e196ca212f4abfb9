package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Functions;
import java.util.List;
import java.util.Map;

/**
 * Unnests the parts of a text, or the elements of an array.
 *
 * <p>Invariant: no part carries its whole text to say which it is of, since that would cost the
 * square of the parts. It carries a short fingerprint.
 */
final class SplitTexts {
  private static final int PLAIN_LENGTH = 64;

  private SplitTexts() {}

  static Table unnest(Expr text, String separator, Context context) {
    Relation rows = new Relation(context, FromBinder.ONE_ROW);
    List<Symbol> columns = rows.compute(List.of(text, fingerprint(text)));
    Symbol part =
        context.ids.symbol("part", text.type().nested() ? text.type().element() : Type.VARCHAR);
    Symbol position = context.ids.symbol("position", Type.BIGINT);
    if (part.type().nested()) {
      context.sparkLists.pass(NestedExprs.element(text, position), part);
    }
    return new Table(
        new Node.Unnest(
            rows.node(),
            columns.getFirst(),
            separator,
            part,
            position,
            List.of(columns.getLast(), part, position)),
        List.of(Column.of("item", part)),
        List.of(SortKey.ascending(columns.getLast()), SortKey.ascending(position)));
  }

  /**
   * The subquery, in which each text that is computed from the outer row alone is found by its
   * fingerprint among all such texts. The outer rows gain a column for it.
   *
   * @param reach as for {@link OuterRows#values}, as is {@code exact}
   */
  static Node byFingerprints(
      Node subquery, OuterRows outer, List<Expr> reach, boolean exact, Context context) {
    if (subquery instanceof Node.Shared) {
      return subquery;
    }
    if (!(subquery instanceof Node.Unnest unnest
        && unnest.input() instanceof Node.Project project
        && outer.aloneMakes(project))) {
      return Nodes.mapInputs(
          subquery, input -> byFingerprints(input, outer, reach, exact, context));
    }
    Node texts = outer.allMade(project, reach, exact);
    Symbol own = project.outputs().getLast();
    Symbol sought = context.symbolLike(own);
    outer.widen(
        Nodes.extend(
            outer.node(), Map.of(sought, Failures.nullIfRejected(project.exprs().getLast()))));
    return Nodes.withInput(
        unnest, Nodes.filter(texts, List.of(Exprs.test(Function.EQUAL, own, sought))));
  }

  /** A short text itself; of a longer one, its start and its digest. */
  private static Expr fingerprint(Expr text) {
    if (text.type().nested()) {
      return Lambdas.let(Call.of(Function.HEX, Type.VARCHAR, text), SplitTexts::fingerprint);
    }
    Expr start = Functions.call("left", List.of(text, Build.bigint(PLAIN_LENGTH)));
    Expr size = Functions.call("strlen", List.of(text));
    return Build.ifElse(
        Exprs.test(Function.GREATER, size, Build.bigint(PLAIN_LENGTH)),
        Functions.call("||", List.of(start, Functions.call("sha256", List.of(text)))),
        text);
  }
}
