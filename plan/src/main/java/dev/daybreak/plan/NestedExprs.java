package dev.daybreak.plan;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Builds calls on arrays, maps and structs, from arguments that have the types which the kernels
 * need.
 */
public final class NestedExprs {
  private NestedExprs() {}

  public static Expr array(Type element, List<Expr> items) {
    return new Call(Function.MAKE_NESTED, items, Type.array(element));
  }

  public static Expr struct(List<String> names, List<Expr> values) {
    return new Call(
        Function.MAKE_NESTED,
        values,
        Type.struct(
            IntStream.range(0, names.size())
                .mapToObj(i -> new Field(names.get(i), values.get(i).type()))
                .toList()));
  }

  public static Expr entry(Expr key, Expr value) {
    return struct(List.of("key", "value"), List.of(key, value));
  }

  /** The map of an array of pairs. Unless the last value wins, a repeated key fails the job. */
  public static Expr map(Expr entries, boolean lastWins) {
    Type entry = entries.type().element();
    return Call.of(
        Function.MAKE_MAP, Type.map(entry.child(0), entry.child(1)), entries, Literal.of(lastWins));
  }

  public static Expr entries(Expr map) {
    return Call.of(Function.REINTERPRET, Type.array(map.type().element()), map);
  }

  public static Expr field(Expr struct, int position) {
    return Call.of(
        Function.FIELD, struct.type().child(position), struct, Literal.of(Type.INTEGER, position));
  }

  /** The struct, for a use such as a star that depends on which fields it has. */
  public static Expr whole(Expr struct) {
    return Call.of(Function.ALL_FIELDS, struct.type(), struct);
  }

  /** The position that a call of FIELD takes. */
  public static int fieldPosition(Call field) {
    return ((Literal.Exact) field.args().getLast()).value().intValue();
  }

  /** One field of each element of an array, or of each entry of a map. */
  public static Expr fields(Expr structs, int position) {
    return transform(structs, struct -> field(struct, position));
  }

  /** Counts from 0, or back from -1. */
  public static Expr element(Expr array, Expr position) {
    return Call.of(Function.ELEMENT, array.type().element(), array, position);
  }

  public static Expr length(Expr arrayOrMap) {
    return Call.of(Function.ARRAY_LENGTH, Type.BIGINT, arrayOrMap);
  }

  /** Counts from 1, and is 0 if the value is absent. A null finds a null. */
  public static Expr position(Expr array, Expr value) {
    return Call.of(Function.ARRAY_POSITION, Type.BIGINT, array, value);
  }

  public static Expr contains(Expr array, Expr value) {
    return Exprs.test(Function.GREATER, position(array, value), Literal.of(Type.BIGINT, 0));
  }

  public static Expr containsNull(Expr array) {
    return contains(array, new Literal.Null(array.type().element()));
  }

  /** So many numbers, from 0. */
  public static Expr range(Expr count) {
    return Call.of(Function.ARRAY_RANGE, Type.array(Type.BIGINT), count);
  }

  /** The elements of an array's arrays that are not null. */
  public static Expr flatten(Expr arrays) {
    return Call.of(Function.ARRAY_FLATTEN, arrays.type().element(), arrays);
  }

  /** A kernel whose result has the type of its first argument. */
  public static Expr rearranged(Function kernel, Expr... args) {
    return Call.of(kernel, args[0].type(), args);
  }

  public static Expr transform(Expr array, UnaryOperator<Expr> body) {
    return transformIndexed(array, (item, _) -> body.apply(item));
  }

  /** The body takes an element and its position from 0. */
  public static Expr transformIndexed(Expr array, BinaryOperator<Expr> body) {
    Call lambda = Lambdas.of(array.type().element(), Type.BIGINT, body);
    return Call.of(Function.TRANSFORM, Type.array(lambda.type()), array, lambda);
  }

  public static Expr filter(Expr arrayOrMap, BinaryOperator<Expr> keeps) {
    return rearranged(
        Function.FILTER, arrayOrMap, Lambdas.of(arrayOrMap.type().element(), Type.BIGINT, keeps));
  }

  public static Expr withoutNulls(Expr array) {
    return filter(array, (item, _) -> Exprs.test(Function.IS_NOT_NULL, item));
  }

  /** The step takes the value so far and an element, and gives the type of the first. */
  public static Expr reduce(Expr array, Expr initial, BinaryOperator<Expr> step) {
    return Call.of(
        Function.REDUCE,
        initial.type(),
        array,
        initial,
        Lambdas.of(initial.type(), array.type().element(), step));
  }

  /** Whether two nested types have as many children of the same kind of parent. */
  public static boolean alike(Type a, Type b) {
    return a.nested() && a.kind() == b.kind() && a.children().size() == b.children().size();
  }

  /**
   * A nested value as a type that is {@link #alike}. Its own children are matched by position.
   *
   * <p>Invariant: an inner struct whose fields have other names, or another order, is always given
   * to {@code cast}. Only the dialect knows whether such fields match by name or by position.
   */
  public static Expr convert(Expr value, Type type, BiFunction<Expr, Type, Expr> cast) {
    if (childrenHeldAlike(value.type(), type)) {
      return value.type().equals(type) ? value : Call.of(Function.REINTERPRET, type, value);
    }
    return switch (type.kind()) {
      case ARRAY -> transform(value, item -> cast.apply(item, type.element()));
      case MAP -> map(transform(value, entry -> convert(entry, type.element(), cast)), false);
      default -> rebuild(value, type, (struct, i) -> cast.apply(field(struct, i), type.child(i)));
    };
  }

  /** A struct whose field at each position is made from another struct. It is null if that is. */
  public static Expr rebuild(Expr source, Type type, BiFunction<Expr, Integer, Expr> field) {
    return Lambdas.let(
        type.children().size() < source.type().children().size() ? source : whole(source),
        struct ->
            Call.of(
                Function.CASE,
                type,
                Exprs.test(Function.IS_NOT_NULL, struct),
                new Call(
                    Function.MAKE_NESTED,
                    IntStream.range(0, type.children().size())
                        .mapToObj(i -> field.apply(struct, i))
                        .toList(),
                    type),
                new Literal.Null(type)));
  }

  private static boolean childrenHeldAlike(Type from, Type to) {
    return IntStream.range(0, to.children().size())
        .allMatch(i -> heldAlike(from.child(i), to.child(i)));
  }

  /** Whether every part of the first type is, byte for byte, the same value of the second. */
  private static boolean heldAlike(Type from, Type to) {
    if (alike(from, to)) {
      return from.childNames().equals(to.childNames()) && childrenHeldAlike(from, to);
    }
    return from.equals(to)
        || from.equals(Type.UNTYPED)
        || (from.exact()
            && to.exact()
            && from.scale() == to.scale()
            && from.wholeDigits() < to.wholeDigits());
  }
}
