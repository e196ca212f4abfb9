package dev.daybreak.planner;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.Widening;
import java.util.stream.IntStream;

/** Which of a query's types a table's column takes, and how values become the column's type. */
final class TableCasts {
  private TableCasts() {}

  /** The type that a query's column has in a new table. */
  static Type storedType(Field field) {
    Type type = field.type();
    if (type.interval() || type.nanos()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Column \"%s\" is %s, which a table cannot hold. Cast it to another type."
              .formatted(field.name(), type));
    }
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER -> Type.INTEGER;
      case HUGEINT -> Type.decimal(Type.MAX_PRECISION, 0);
      case ARRAY, MAP, STRUCT -> {
        if (type.children().isEmpty()
            || type.children().stream()
                .anyMatch(child -> child.name().isEmpty() || positionIn(type, child.name()) < 0)) {
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              "Column \"%s\" has a %s, and a table's fields need distinct names. Name them."
                  .formatted(field.name(), type));
        }
        yield type.holding(
            type.children().stream()
                .map(child -> storedType(new Field(field.name(), child.type())))
                .toList());
      }
      default -> type;
    };
  }

  /** Structs must have the same fields, by name and in any order. */
  static boolean fits(Field field, Type type) {
    Type own = field.type();
    if (own.equals(Type.UNTYPED)) {
      return true;
    }
    if (own.nested() || type.nested()) {
      return NestedExprs.alike(own, type)
          && type.children().stream()
              .allMatch(
                  part -> {
                    int position = positionIn(own, part.name());
                    return position >= 0
                        && fits(new Field(field.name(), own.child(position)), part.type());
                  });
    }
    return Widening.keepsValues(storedType(field), type) && !(type.floating() && own.exact());
  }

  /** Where the only child of this name is, or -1. */
  private static int positionIn(Type nested, String name) {
    int[] found =
        IntStream.range(0, nested.children().size())
            .filter(i -> NameCase.same(nested.children().get(i).name(), name))
            .toArray();
    return found.length == 1 ? found[0] : -1;
  }

  /** A value that {@link #fits}, as a column of this name and type. */
  static Expr cast(Expr value, String column, Type type) {
    Type own = value.type();
    if (own.equals(type) || own.equals(Type.UNTYPED)) {
      return own.equals(type) ? value : Exprs.typedNull(value, type);
    }
    return switch (type.kind()) {
      case ARRAY -> NestedExprs.transform(value, item -> cast(item, column, type.element()));
      case MAP ->
          NestedExprs.map(
              NestedExprs.transform(value, entry -> cast(entry, column, type.element())), false);
      case STRUCT ->
          NestedExprs.rebuild(
              value,
              type,
              (struct, i) ->
                  cast(
                      NestedExprs.field(struct, positionIn(own, type.children().get(i).name())),
                      column,
                      type.child(i)));
      default -> castScalar(value, column, type);
    };
  }

  /** A number that is too wide fails the job with its column's name, which a CAST cannot give. */
  private static Expr castScalar(Expr value, String column, Type type) {
    if (!value.type().exact() || type.equals(Widening.common(value.type(), type))) {
      return Widening.cast(value, type);
    }
    Expr narrowed = Call.of(Function.TRY_CAST, type, value);
    Expr lost =
        Exprs.test(
            Function.AND,
            Exprs.test(Function.IS_NULL, narrowed),
            Exprs.test(Function.IS_NOT_NULL, value));
    Expr message =
        Call.of(
            Function.CONCAT,
            Type.VARCHAR,
            Literal.of("The table's column \"%s\" is %s, and cannot hold ".formatted(column, type)),
            Call.of(Function.CAST, Type.VARCHAR, value),
            Literal.of(". Leave such rows out, or write to a table with a wider column."));
    return Call.of(Function.CASE, type, lost, Call.of(Function.ERROR, type, message), narrowed);
  }
}
