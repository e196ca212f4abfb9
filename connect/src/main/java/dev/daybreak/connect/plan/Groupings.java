package dev.daybreak.connect.plan;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.GroupingItem;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.Unpivot;

/** {@code groupBy}, with its rollups, cubes and pivots, and {@code unpivot}. */
record Groupings(Steps steps, Frame input) {

  Frame aggregate(Aggregate aggregate) {
    Trees tree = steps.tree();
    Expressions values = steps.valuesOf(input);
    List<Expression> named = values.items(aggregate.getGroupingExpressionsList());
    List<Expression> results = values.items(aggregate.getAggregateExpressionsList());
    if (aggregate.getGroupType() == Aggregate.GroupType.GROUP_TYPE_PIVOT) {
      return pivot(aggregate.getPivot(), named, results);
    }
    // A numeral would be taken for the place of a column, so a constant goes by its own.
    List<Expression> keys =
        IntStream.range(0, named.size())
            .mapToObj(
                i ->
                    Expressions.unnamed(named.get(i)) instanceof Expression.Constant
                        ? tree.number(i + 1L)
                        : Expressions.unnamed(named.get(i)))
            .toList();
    boolean plain = aggregate.getGroupType() == Aggregate.GroupType.GROUP_TYPE_GROUPBY;
    Query.GroupBy groupBy =
        switch (aggregate.getGroupType()) {
          case GROUP_TYPE_GROUPBY -> new Query.GroupBy(List.of(), keys, false, false);
          case GROUP_TYPE_ROLLUP ->
              new Query.GroupBy(
                  List.of(), List.of(new GroupingItem.Rollup(tree.at(), keys)), false, true);
          case GROUP_TYPE_CUBE ->
              new Query.GroupBy(
                  List.of(), List.of(new GroupingItem.Cube(tree.at(), keys)), false, true);
          case GROUP_TYPE_GROUPING_SETS ->
              new Query.GroupBy(
                  keys,
                  List.of(
                      new GroupingItem.Alternatives(
                          tree.at(),
                          aggregate.getGroupingSetsList().stream()
                              .map(
                                  set ->
                                      new Expression.Row(
                                          tree.at(),
                                          set.getGroupingSetList().stream()
                                              .map(values::value)
                                              .toList()))
                              .toList())),
                  false,
                  true);
          default -> throw Messages.unsupported(aggregate.getGroupType());
        };
    List<Expression> items = Nodes.concat(named, results);
    Frames.Rows rows =
        steps
            .frames()
            .bind(
                new Query.Block(
                    tree.at(),
                    false,
                    List.of(),
                    items,
                    input.source(),
                    null,
                    groupBy,
                    null,
                    List.of(),
                    null));
    List<Field> fields = rows.fields();
    List<Attribute> columns = new ArrayList<>();
    for (Field field : fields) {
      int place = columns.size();
      Expression item = fields.size() == items.size() ? items.get(place) : tree.star();
      Optional<Attribute> key = item instanceof Name name ? input.find(name) : Optional.empty();
      Attribute column =
          key.isPresent()
              ? key.get().at(place).spelt(field.name()).seen(Attribute.Sight.SHOWN)
              : Attribute.fresh(place, field.name(), Nullability.of(item, input));
      columns.add(column.orNull(!plain && place < keys.size()));
    }
    return new Frame(rows, columns, input.local, tree);
  }

  /** The keys and the axis are computed first, under names that no column has. */
  private Frame pivot(Aggregate.Pivot pivot, List<Expression> keys, List<Expression> results) {
    Trees tree = steps.tree();
    List<Expression> computed =
        Nodes.concat(keys, List.of(steps.valuesOf(input).value(pivot.getCol())));
    Frames.Rows rows =
        steps
            .frames()
            .bind(
                Query.selecting(
                    tree.at(),
                    Nodes.concat(input.columns.stream().map(input::nameOf).toList(), computed),
                    input.source()));
    List<Source.Label> labels = new ArrayList<>();
    for (Attribute column : input.columns) {
      labels.add(
          new Source.Label(
              labels.size(),
              input.nameOf(column).parts().getFirst(),
              column.name(),
              !column.isShown()));
    }
    List<Name> names = new ArrayList<>();
    for (int i = 0; i < computed.size(); i++) {
      names.add(tree.name("#pivot", "#" + i));
      labels.add(new Source.Label(labels.size(), "#pivot", "#" + i, false));
    }
    List<Expression> entries = pivot.getValuesList().stream().map(new Literals(tree)::of).toList();
    Source source = new Source.Bound(tree.at(), rows, labels);
    List<Name> keyNames = names.subList(0, keys.size());
    Frame all =
        steps.fresh(
            entries.isEmpty()
                ? new Query.Block(
                    tree.at(),
                    true,
                    List.of(),
                    List.copyOf(keyNames),
                    source,
                    null,
                    null,
                    null,
                    List.of(),
                    null)
                : tree.everything(
                    new Source.Pivot(
                        tree.at(), source, results, List.of(names.getLast()), entries, keyNames)),
            input.local);
    List<Field> fields = rows.fields();
    return all.with(
        all.columns.stream()
            .map(
                column ->
                    column.place() >= keys.size()
                        ? column
                        : (keys.get(column.place()) instanceof Name name
                                ? input.find(name)
                                : Optional.<Attribute>empty())
                            .map(own -> own.at(column.place()).seen(Attribute.Sight.SHOWN))
                            .orElse(column)
                            .spelt(fields.get(input.columns.size() + column.place()).name()))
            .toList());
  }

  Frame unpivot(Unpivot unpivot) {
    Trees tree = steps.tree();
    Expressions values = steps.valuesOf(input);
    List<Expression> ids = values.items(unpivot.getIdsList());
    Set<Attribute> named =
        ids.stream()
            .flatMap(id -> id instanceof Name name ? input.find(name).stream() : Stream.empty())
            .collect(Collectors.toSet());
    List<Expression> turned =
        unpivot.hasValues()
            ? values.items(unpivot.getValues().getValuesList())
            : input.shown().stream()
                .filter(column -> !named.contains(column))
                .<Expression>map(input::nameOf)
                .toList();
    if (turned.isEmpty()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "unpivot needs at least one column of values.");
    }
    Frame both =
        steps.fresh(
            Query.selecting(tree.at(), Nodes.concat(ids, turned), input.source()), input.local);
    List<List<Name>> columns =
        both.columns.stream().skip(ids.size()).map(column -> List.of(both.nameOf(column))).toList();
    return steps.fresh(
        tree.everything(
            new Source.Unpivot(
                tree.at(),
                both.source(),
                true,
                List.of(tree.name(unpivot.getValueColumnName())),
                tree.name(unpivot.getVariableColumnName()),
                columns,
                Collections.nCopies(columns.size(), Optional.empty()))),
        input.local);
  }
}
