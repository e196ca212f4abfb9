package dev.daybreak.connect.plan;

import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.Query;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.DataType;

/** Writes a plan's last step, in the form in which its rows are wanted. */
record Presentation(Trees tree) {

  Query of(Frame frame, PlanText.Form form) {
    if (form == PlanText.Form.NAMED) {
      Set<String> names = new HashSet<>();
      for (Attribute column : frame.shown()) {
        if (!names.add(Names.fold(column.name()))) {
          throw new JobException(
              ErrorCode.INVALID_ARGUMENT,
              "The column \"%s\" already exists. Rename or drop one of them."
                  .formatted(column.name()));
        }
      }
    }
    if (form == PlanText.Form.TABLE || form == PlanText.Form.NAMED) {
      return tree.everything(frame.source());
    }
    var schema = DataType.newBuilder();
    var struct = schema.getStructBuilder();
    List<Expression> items = new ArrayList<>();
    for (Attribute column : frame.shown()) {
      Type type = frame.typeOf(column);
      var field =
          struct
              .addFieldsBuilder()
              .setName(column.name())
              .setDataType(column.nulls().markedIn(DataTypes.of(type)))
              .setNullable(column.nulls().whole());
      if (!column.metadata().isEmpty()) {
        field.setMetadata(column.metadata());
      }
      items.add(
          tree.as(
              form == PlanText.Form.TEXT
                  ? printed(frame.nameOf(column), type)
                  : frame.nameOf(column),
              "_" + items.size()));
    }
    Expression described = tree.as(tree.number(0), PlanText.encode(schema.build()));
    if (form == PlanText.Form.SCHEMA) {
      return Query.selecting(tree.at(), List.of(described), null);
    }
    // Rows that tie are ordered by their values, and not by their text.
    List<OrderItem> order =
        form == PlanText.Form.TEXT
            ? Nodes.concat(
                frame.order(),
                frame.shownNames().stream().map(name -> new OrderItem(name, false, false)).toList())
            : List.of();
    Query rows =
        Query.selecting(tree.at(), Nodes.concat(items, List.of(described)), frame.source());
    return order.isEmpty() ? rows : new Query.Ordered(tree.at(), rows, order, null, null);
  }

  /** As a cast to a string, but with NULL in capitals, and bytes in hexadecimal. */
  private Expression printed(Expression value, Type type) {
    String part = "#" + tree.serial();
    Expression text =
        switch (SparkTypes.name(type).equals("variant") ? Type.Kind.VARCHAR : type.kind()) {
          case BINARY ->
              within(
                  "[",
                  tree.call(
                      "rtrim",
                      tree.call(
                          "regexp_replace",
                          tree.call("hex", value),
                          tree.text("(..)"),
                          tree.text("$1 "))),
                  "]");
          case ARRAY ->
              within("[", joined(value, part, printed(tree.name(part), type.element())), "]");
          case MAP ->
              within(
                  "{",
                  joined(
                      tree.call("map_entries", value),
                      part,
                      tree.call(
                          "concat",
                          printed(tree.name(part, "key"), type.key()),
                          tree.text(" -> "),
                          printed(tree.name(part, "value"), type.value()))),
                  "}");
          case STRUCT -> {
            // A struct's fields may share a name, so they are given those of their places.
            List<Field> fields =
                IntStream.range(0, type.children().size())
                    .mapToObj(i -> new Field("_" + i, type.child(i)))
                    .toList();
            Expression struct = tree.cast(value, Type.struct(fields));
            yield tree.choose(
                tree.call("isnull", value),
                tree.nothing(),
                within(
                    "{",
                    tree.call(
                        "concat_ws",
                        Nodes.concat(
                            List.of(tree.text(", ")),
                            fields.stream()
                                .map(
                                    field ->
                                        printed(
                                            new Expression.Member(tree.at(), struct, field.name()),
                                            field.type()))
                                .toList())),
                    "}"));
          }
          default -> tree.cast(value, Type.VARCHAR);
        };
    return tree.call("coalesce", text, tree.text("NULL"));
  }

  private Expression joined(Expression array, String parameter, Expression text) {
    return tree.call(
        "array_join",
        tree.call("transform", array, new Expression.Lambda(tree.at(), List.of(parameter), text)),
        tree.text(", "));
  }

  private Expression within(String open, Expression text, String close) {
    return tree.call("concat", tree.text(open), text, tree.text(close));
  }
}
