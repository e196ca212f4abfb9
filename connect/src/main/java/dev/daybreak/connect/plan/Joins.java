package dev.daybreak.connect.plan;

import com.google.common.collect.Streams;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.connect.proto.Join;
import org.apache.spark.connect.proto.LateralJoin;

/** Joins two DataFrames. */
record Joins(Steps steps) {

  Frame join(Join join, Frame left, Frame right) {
    Trees tree = steps.tree();
    Source.JoinType type = typeOf(join.getJoinType());
    if (join.hasJoinDataType()) {
      throw Messages.unsupported("joinWith");
    }
    List<Attribute> leftKeys =
        join.getUsingColumnsList().stream()
            .map(name -> left.only(left.called(name), name))
            .toList();
    List<Attribute> rightKeys =
        join.getUsingColumnsList().stream()
            .map(name -> right.only(right.called(name), name))
            .toList();
    List<Expression> on = new ArrayList<>();
    Streams.forEachPair(
        leftKeys.stream(),
        rightKeys.stream(),
        (one, other) -> on.add(tree.operator("=", left.nameOf(one), right.nameOf(other))));
    if (join.hasJoinCondition()) {
      on.add(steps.valuesOf(left, right).value(join.getJoinCondition()));
    }
    boolean hasRight = type != Source.JoinType.SEMI && type != Source.JoinType.ANTI;
    boolean full = type == Source.JoinType.FULL;
    List<Expression> items = new ArrayList<>();
    List<Attribute> keys = new ArrayList<>();
    for (int i = 0; i < leftKeys.size(); i++) {
      Frame side = type == Source.JoinType.RIGHT ? right : left;
      Attribute key = (type == Source.JoinType.RIGHT ? rightKeys : leftKeys).get(i);
      items.add(
          full
              ? tree.as(
                  tree.call("coalesce", left.nameOf(key), right.nameOf(rightKeys.get(i))),
                  key.name())
              : side.nameOf(key));
      keys.add(full ? Attribute.fresh(i, key.name(), Nulls.ANYWHERE) : key.at(i));
    }
    List<Attribute> columns = new ArrayList<>(keys);
    for (Frame side : hasRight ? List.of(left, right) : List.of(left)) {
      boolean isLeft = side.equals(left);
      boolean padded = full || type == (isLeft ? Source.JoinType.RIGHT : Source.JoinType.LEFT);
      for (Attribute column : side.columns) {
        boolean isKey = (isLeft ? leftKeys : rightKeys).contains(column);
        if (keys.stream().noneMatch(key -> isKey && key.identity().equals(column.identity()))) {
          columns.add(
              (isKey ? column.seen(Attribute.Sight.MERGED) : column)
                  .at(items.size())
                  .orNull(padded));
          items.add(side.nameOf(column));
        }
      }
    }
    var from =
        new Source.Join(
            tree.at(),
            type,
            left.source(),
            right.source(),
            false,
            false,
            false,
            tree.all(on),
            List.of());
    return new Frame(
        steps
            .frames()
            .bind(
                Query.selecting(
                    tree.at(), items.isEmpty() ? List.of(tree.nothing()) : items, from)),
        columns,
        left.local && right.local,
        tree);
  }

  Frame lateral(LateralJoin join, Frame left) {
    Trees tree = steps.tree();
    String alias = join.getRight().getSubqueryAlias().getAlias();
    Source right =
        new Source.Renamed(
            tree.at(),
            new Source.Derived(
                tree.at(), steps.subquery(join.getRight(), steps.referencesOf(false, left))),
            tree.name(alias),
            List.of());
    Expression on =
        join.hasJoinCondition()
            ? steps.valuesOf(left).value(join.getJoinCondition())
            : tree.all(List.of());
    Frame all =
        steps.fresh(
            tree.everything(
                new Source.Join(
                    tree.at(),
                    typeOf(join.getJoinType()),
                    left.source(),
                    right,
                    false,
                    false,
                    true,
                    on,
                    List.of())),
            left.local);
    List<Attribute> own = left.shown();
    return all.with(
        all.columns.stream()
            .map(
                column ->
                    column.place() < own.size()
                        ? own.get(column.place()).at(column.place())
                        : column.in(alias))
            .toList());
  }

  private static Source.JoinType typeOf(Join.JoinType type) {
    return switch (type) {
      case JOIN_TYPE_INNER, JOIN_TYPE_CROSS -> Source.JoinType.INNER;
      case JOIN_TYPE_FULL_OUTER -> Source.JoinType.FULL;
      case JOIN_TYPE_LEFT_OUTER -> Source.JoinType.LEFT;
      case JOIN_TYPE_RIGHT_OUTER -> Source.JoinType.RIGHT;
      case JOIN_TYPE_LEFT_ANTI -> Source.JoinType.ANTI;
      case JOIN_TYPE_LEFT_SEMI -> Source.JoinType.SEMI;
      case JOIN_TYPE_UNSPECIFIED, UNRECOGNIZED -> throw Messages.unsupported(type);
    };
  }
}
