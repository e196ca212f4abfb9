package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * DuckDB's rules for nested types: fields match by name if both structs have names, and inner nulls
 * sort last.
 */
public final class NestedCoercion {
  private NestedCoercion() {}

  /** What to sort a value by. */
  public static Expr sortKey(Expr value) {
    return value.type().nested() ? Call.of(Function.NULLS_LAST_KEY, Type.BINARY, value) : value;
  }

  static Optional<Type> meet(Type a, Type b) {
    if (byName(a, b)) {
      return meetByName(a, b);
    }
    if (!NestedExprs.alike(a, b)) {
      return Optional.empty();
    }
    List<Type> children =
        IntStream.range(0, a.children().size())
            .mapToObj(i -> Coercion.meet(a.child(i), b.child(i)))
            .flatMap(Optional::stream)
            .toList();
    return children.size() < a.children().size()
        ? Optional.empty()
        : Optional.of((hasNames(b) ? b : a).holding(children));
  }

  private static Optional<Type> meetByName(Type a, Type b) {
    List<Field> fields = new ArrayList<>(a.children());
    for (Field field : b.children()) {
      int position = Nested.positionOf(a, field.name());
      if (position < 0) {
        fields.add(field);
        continue;
      }
      Optional<Type> type = Coercion.meet(a.child(position), field.type());
      if (type.isEmpty()) {
        return type;
      }
      fields.set(position, new Field(fields.get(position).name(), type.get()));
    }
    return Optional.of(Type.struct(fields));
  }

  /** A nested value as another nested type. A field that it lacks is null. */
  static Expr convert(Expr value, Type type, BiFunction<Expr, Type, Expr> cast) {
    Type from = value.type();
    if (byName(from, type)) {
      List<Integer> sources =
          type.children().stream().map(field -> Nested.positionOf(from, field.name())).toList();
      if (sources.stream().allMatch(source -> source < 0)) {
        throw Coercion.noCast(from, type);
      }
      if (!sources.equals(IntStream.range(0, from.children().size()).boxed().toList())) {
        return NestedExprs.rebuild(
            sources.contains(-1) ? NestedExprs.whole(value) : value,
            type,
            (struct, i) ->
                sources.get(i) < 0
                    ? new Literal.Null(type.child(i))
                    : cast.apply(NestedExprs.field(struct, sources.get(i)), type.child(i)));
      }
    }
    if (!NestedExprs.alike(from, type)) {
      throw Coercion.noCast(from, type);
    }
    return NestedExprs.convert(value, type, cast);
  }

  private static boolean byName(Type a, Type b) {
    return hasNames(a) && hasNames(b);
  }

  static boolean hasNames(Type type) {
    return type.kind() == Type.Kind.STRUCT
        && type.children().stream().anyMatch(field -> !field.name().isEmpty());
  }
}
