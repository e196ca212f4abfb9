package dev.daybreak.connect.plan;

import com.google.protobuf.Message;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.connect.proto.Drop;
import org.apache.spark.connect.proto.Expression.UnresolvedAttribute;
import org.apache.spark.connect.proto.Relation;

/** A filter or a sort just after {@code agg} may use aggregates of its own, as HAVING does. */
record LateAggregates(Frames frames, Trees tree) {

  /**
   * The same relation, with any such aggregates made in its {@code agg}, and dropped at the end.
   */
  Relation lifted(Relation relation) {
    if (!relation.hasFilter() && !relation.hasSort()) {
      return relation;
    }
    Relation.Builder changed = relation.toBuilder();
    Relation.Builder below =
        relation.hasFilter()
            ? changed.getFilterBuilder().getInputBuilder()
            : changed.getSortBuilder().getInputBuilder();
    List<org.apache.spark.connect.proto.Expression> added = new ArrayList<>();
    if (relation.hasFilter()) {
      changed
          .getFilterBuilder()
          .setCondition(
              (org.apache.spark.connect.proto.Expression)
                  replaced(relation.getFilter().getCondition(), added));
    } else {
      changed
          .getSortBuilder()
          .getOrderBuilderList()
          .forEach(
              key ->
                  key.setChild(
                      (org.apache.spark.connect.proto.Expression) replaced(key.getChild(), added)));
    }
    if (added.isEmpty()) {
      return relation;
    }
    while (below.hasFilter()) {
      below = below.getFilterBuilder().getInputBuilder();
    }
    if (!below.hasAggregate() || below.getAggregate().hasPivot()) {
      return relation;
    }
    below.getAggregateBuilder().addAllAggregateExpressions(added);
    return Relation.newBuilder()
        .setCommon(relation.getCommon())
        .setDrop(
            Drop.newBuilder()
                .setInput(changed.clearCommon())
                .addAllColumnNames(added.stream().map(each -> each.getAlias().getName(0)).toList()))
        .build();
  }

  private Message replaced(Message part, List<org.apache.spark.connect.proto.Expression> added) {
    if (part instanceof org.apache.spark.connect.proto.Expression value
        && frames.isAggregate(Names.fold(value.getUnresolvedFunction().getFunctionName()))) {
      String name = "#" + tree.serial();
      added.add(
          org.apache.spark.connect.proto.Expression.newBuilder()
              .setAlias(
                  org.apache.spark.connect.proto.Expression.Alias.newBuilder()
                      .setExpr(value)
                      .addName(name))
              .build());
      return org.apache.spark.connect.proto.Expression.newBuilder()
          .setUnresolvedAttribute(UnresolvedAttribute.newBuilder().setUnparsedIdentifier(name))
          .build();
    }
    return part instanceof org.apache.spark.connect.proto.Expression.Window
        ? part
        : Messages.withChildren(part, child -> replaced(child, added));
  }
}
