package dev.daybreak.connect.plan;

import com.google.protobuf.Message;
import dev.daybreak.sql.syntax.DataFrames;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.connect.proto.CachedRemoteRelation;
import org.apache.spark.connect.proto.Hint;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.SubqueryExpression;
import org.apache.spark.connect.proto.WithRelations;

/** Reads the plans that stand in statements. */
public final class PlanReader implements DataFrames {
  @Override
  public Query relation(Position at, List<String> arguments) {
    Relation plan = PlanText.decode(arguments.getFirst(), Relation.parser());
    PlanText.Form form =
        com.google.common.base.Enums.getIfPresent(PlanText.Form.class, arguments.getLast())
            .or(PlanText.Form.TABLE);
    Map<Long, Relation> references = new HashMap<>();
    for (WithRelations with : Messages.find(plan, WithRelations.class)) {
      with.getReferencesList().forEach(each -> references.put(each.getCommon().getPlanId(), each));
    }
    var tree = new Trees();
    List<Syntax> parts = new ArrayList<>();
    gather(plan, List.of(), new Expressions(tree), tree, parts);
    return new Query.Frame(
        at,
        parts,
        frames -> {
          var steps = new Steps(frames, new Trees(), references, null);
          Frame rows = steps.bind(plan, Set.of());
          return new Presentation(steps.tree())
              .of(form == PlanText.Form.ROWS ? rows.asStored(frames) : rows, form);
        });
  }

  @Override
  public Expression column(Position at, List<String> arguments) {
    org.apache.spark.connect.proto.Expression value =
        PlanText.decode(arguments.getFirst(), org.apache.spark.connect.proto.Expression.parser());
    if (!Messages.find(value, SubqueryExpression.class).isEmpty()) {
      throw Messages.unsupported("A subquery in this place");
    }
    return new Expressions(new Trees()).value(value);
  }

  /** Collects what names tables and functions, where a query may read DataFrames by these names. */
  private static void gather(
      Message part, List<String> named, Expressions values, Trees tree, List<Syntax> parts) {
    switch (part) {
      case org.apache.spark.connect.proto.Expression value -> parts.add(values.item(value));
      case Read read -> parts.add(Leaves.sourceOf(read, tree));
      case Hint hint -> {
        CachedFrames.viewIn(hint, tree).ifPresent(parts::add);
        gather(hint.getInput(), named, values, tree, parts);
      }
      case CachedRemoteRelation checkpoint ->
          parts.add(new Source.Named(tree.at(), tree.name(CachedFrames.viewOf(checkpoint))));
      case SQL sql ->
          parts.add(
              tree.with(
                  named,
                  _ -> Query.selecting(tree.at(), List.of(), null),
                  Leaves.queryOf(sql.getQuery())));
      case WithRelations with -> {
        gather(with.getRoot(), Leaves.namesIn(with), values, tree, parts);
        with.getReferencesList().forEach(each -> gather(each, List.of(), values, tree, parts));
      }
      default ->
          Messages.children(part).forEach(child -> gather(child, named, values, tree, parts));
    }
  }
}
