package dev.daybreak.script;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Names;
import java.util.List;

/** What is left to do of a statement whose rows nobody wants. */
public final class Discarded {
  private Discarded() {}

  /** A query still works out every value, since any may fail, but keeps only their counts. */
  public static Bound rowsOf(Bound statement, SessionState session) {
    return switch (statement) {
      case Bound.Listing _ -> new Bound.SessionChange(session);
      case Bound.Rows(Query query) ->
          KnownRows.of(query).isPresent()
              ? new Bound.SessionChange(session)
              : new Bound.Rows(counting(query));
      default -> statement;
    };
  }

  private static Query counting(Query query) {
    Select select = query.select();
    var ids = new Ids(select.nextId());
    List<AggregateCall> counts =
        select.columns().stream()
            .distinct()
            .map(
                column ->
                    AggregateCall.of(
                        ids.symbol("count", Type.BIGINT),
                        AggregateFunction.COUNT,
                        List.of(column),
                        false))
            .toList();
    var root = new Node.Aggregate(select.root(), List.of(), counts, false);
    List<String> names = Names.distinct(root.outputs().stream().map(Symbol::name).toList());
    return new Query(
        new Select(root, root.outputs(), names, List.of(), ids.next()),
        query.tables(),
        query.format());
  }
}
