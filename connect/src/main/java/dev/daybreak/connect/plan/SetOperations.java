package dev.daybreak.connect.plan;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SetOperation;

/** Unions, intersections and differences. A chain of unions is one operation. */
record SetOperations(Steps steps) {

  Frame of(SetOperation last, Function<Relation, Frame> bind) {
    Trees tree = steps.tree();
    Query.SetOperator operator =
        switch (last.getSetOpType()) {
          case SET_OP_TYPE_UNION -> Query.SetOperator.UNION;
          case SET_OP_TYPE_INTERSECT -> Query.SetOperator.INTERSECT;
          case SET_OP_TYPE_EXCEPT -> Query.SetOperator.EXCEPT;
          case SET_OP_TYPE_UNSPECIFIED, UNRECOGNIZED ->
              throw Messages.unsupported(last.getSetOpType());
        };
    boolean appends = operator == Query.SetOperator.UNION && last.getIsAll();
    Deque<SetOperation> links = new ArrayDeque<>(List.of(last));
    while (appends && bare(links.getFirst().getLeftInput().getSetOp()).equals(bare(last))) {
      links.addFirst(links.getFirst().getLeftInput().getSetOp());
    }
    List<Frame> sides = new ArrayList<>(List.of(bind.apply(links.getFirst().getLeftInput())));
    links.forEach(link -> sides.add(bind.apply(link.getRightInput())));
    boolean local = sides.stream().allMatch(side -> side.local);
    // A report is often sorted, and then given a row of totals.
    boolean numbered = appends && (local || !sides.getFirst().order().isEmpty());

    List<Attribute> columns = new ArrayList<>(sides.getFirst().shown());
    for (Frame side : last.getAllowMissingColumns() ? sides : List.<Frame>of()) {
      side.shown().stream()
          .filter(own -> columns.stream().noneMatch(column -> column.isCalled(own.name())))
          .toList()
          .forEach(columns::add);
    }
    var nested = new NestedNames(tree, last.getAllowMissingColumns());
    List<Type> models =
        (last.getByName() ? columns : List.<Attribute>of())
            .stream()
                .map(
                    column ->
                        sides.stream()
                            .flatMap(side -> side.called(column.name()).stream().map(side::typeOf))
                            .reduce(Type.UNTYPED, nested::merged))
                .toList();
    Query all = null;
    for (int place = 0; place < sides.size(); place++) {
      Frame side = sides.get(place);
      if (!last.getAllowMissingColumns() && side.shown().size() != columns.size()) {
        throw new JobException(
            ErrorCode.TYPE_MISMATCH,
            "The sides of %s must have the same number of columns.".formatted(operator));
      }
      List<Expression> items = new ArrayList<>();
      for (int i = 0; i < columns.size(); i++) {
        String name = columns.get(i).name();
        Attribute own =
            !last.getByName()
                ? side.shown().get(i)
                : last.getAllowMissingColumns() && side.called(name).isEmpty()
                    ? null
                    : side.only(side.called(name), name);
        items.add(
            tree.as(
                own == null
                    ? tree.nothing()
                    : last.getByName()
                        ? nested.arranged(side.nameOf(own), side.typeOf(own), models.get(i))
                        : side.nameOf(own),
                "#" + i));
        // Fields that go by name may have other places.
        Nulls nulls =
            own == null
                ? Nulls.ANYWHERE
                : last.getByName() && !side.typeOf(own).equals(models.get(i))
                    ? Nulls.of(own.nulls().whole())
                    : own.nulls();
        columns.set(i, columns.get(i).at(i).with(columns.get(i).nulls().or(nulls)));
      }
      if (numbered) {
        items.add(tree.number(place));
        items.add(
            side.order().isEmpty()
                ? tree.number(0)
                : tree.as(
                    tree.over(tree.call("row_number"), List.of(), side.order(), null), "row"));
      }
      Query rows = Query.selecting(tree.at(), items, side.source());
      all =
          all == null
              ? rows
              : new Query.SetOperation(tree.at(), operator, last.getIsAll(), false, all, rows);
    }
    List<OrderItem> order =
        IntStream.of(1, 2)
            .mapToObj(i -> new OrderItem(tree.number(columns.size() + (long) i), false, true))
            .toList();
    return new Frame(
        steps
            .frames()
            .bind(
                numbered
                    ? new Query.Ordered(tree.at(), requireNonNull(all), order, null, null)
                    : requireNonNull(all)),
        columns,
        local,
        tree);
  }

  private static SetOperation bare(SetOperation operation) {
    return operation.toBuilder().clearLeftInput().clearRightInput().build();
  }
}
