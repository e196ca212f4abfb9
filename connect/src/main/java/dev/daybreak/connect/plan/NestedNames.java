package dev.daybreak.connect.plan;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matches the fields of structs by name, at any depth, where a cast or a union goes by position.
 */
record NestedNames(Trees tree, boolean allowsMissing) {

  /** The first type, with the fields that only the second has added at the ends of its structs. */
  Type merged(Type first, Type second) {
    if (first.equals(Type.UNTYPED)) {
      return second;
    }
    if (!first.nested() || first.kind() != second.kind()) {
      return first;
    }
    List<Field> fields = new ArrayList<>();
    first
        .children()
        .forEach(
            own ->
                fields.add(
                    fieldOf(second, own.name()) instanceof Field other
                        ? new Field(own.name(), merged(own.type(), other.type()))
                        : own));
    second.children().stream()
        .filter(other -> fieldOf(first, other.name()) == null)
        .forEach(fields::add);
    return first.kind() == Type.Kind.STRUCT
        ? Type.struct(fields)
        : first.holding(fields.stream().map(Field::type).toList());
  }

  /** The value with the model's fields, in the model's order. Their types stay its own. */
  Expression arranged(Expression value, Type own, Type model) {
    if (!own.nested() || own.kind() != model.kind() || own.equals(model)) {
      return value;
    }
    String key = "#" + tree.serial();
    String part = "#" + tree.serial();
    return switch (own.kind()) {
      case ARRAY ->
          tree.call(
              "transform",
              value,
              new Expression.Lambda(
                  tree.at(),
                  List.of(part),
                  arranged(tree.name(part), own.element(), model.element())));
      case MAP ->
          tree.call(
              "transform_values",
              own.key().nested()
                  ? tree.call(
                      "transform_keys",
                      value,
                      new Expression.Lambda(
                          tree.at(),
                          List.of(key, part),
                          arranged(tree.name(key), own.key(), model.key())))
                  : value,
              new Expression.Lambda(
                  tree.at(),
                  List.of(key, part),
                  arranged(tree.name(part), own.value(), model.value())));
      default -> {
        List<Expression> parts = new ArrayList<>();
        for (Field wanted : model.children()) {
          Field found = fieldOf(own, wanted.name());
          if (found == null && !allowsMissing) {
            throw new JobException(
                ErrorCode.TYPE_MISMATCH,
                "The struct %s has no field \"%s\"."
                    .formatted(SparkTypes.name(own), wanted.name()));
          }
          parts.add(tree.text(wanted.name()));
          parts.add(
              found == null
                  ? tree.cast(tree.nothing(), wanted.type())
                  : arranged(
                      new Expression.Member(tree.at(), value, found.name()),
                      found.type(),
                      wanted.type()));
        }
        yield tree.choose(
            tree.call("isnull", value), tree.nothing(), tree.call("named_struct", parts));
      }
    };
  }

  private static @Nullable Field fieldOf(Type type, String name) {
    return type.children().stream()
        .filter(field -> NameCase.same(field.name(), name))
        .findFirst()
        .orElse(null);
  }
}
