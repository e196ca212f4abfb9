package dev.daybreak.sql.scalar;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What both dialects do alike with arrays, maps and structs. */
public final class Nested {
  private Nested() {}

  /** The keyword NULL as the part of a nested value, which leaves its type open. */
  public static Expr part(Expr value) {
    return Literals.isKeywordNull(value) ? new Literal.Null(Type.UNTYPED) : value;
  }

  /** The array of the items, in the type that a dialect gives them all. */
  public static Expr array(List<Expr> items, UnaryOperator<List<Expr>> unify) {
    List<Expr> typed =
        items.stream().allMatch(Literals::isUntypedNull)
            ? items.stream().map(Nested::part).toList()
            : unify.apply(items);
    return NestedExprs.array(typed.isEmpty() ? Type.UNTYPED : typed.getFirst().type(), typed);
  }

  /** A struct. The fields of a row have empty names. */
  public static Expr struct(List<String> names, List<Expr> values) {
    return NestedExprs.struct(names, values.stream().map(Nested::part).toList());
  }

  /** The field of a struct that has this name, in any case. */
  public static Expr field(Expr struct, String name) {
    if (struct.type().kind() != Type.Kind.STRUCT) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "Only a struct has fields such as \"%s\", and this is %s."
              .formatted(name, struct.type()));
    }
    int position = positionOf(struct.type(), name);
    if (position < 0) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME, "There is no field \"%s\" in %s.".formatted(name, struct.type()));
    }
    return NestedExprs.field(struct, position);
  }

  /** A struct less the field at the end of a path of names. As in Spark, it is never null. */
  public static Expr without(Expr struct, List<String> path) {
    int position = NestedExprs.fieldPosition((Call) field(struct, path.getFirst()));
    List<String> names = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (int i = 0; i < struct.type().children().size(); i++) {
      Expr value = NestedExprs.field(NestedExprs.whole(struct), i);
      if (i != position || path.size() > 1) {
        names.add(struct.type().children().get(i).name());
        values.add(i == position ? without(value, path.subList(1, path.size())) : value);
      }
    }
    return struct(names, values);
  }

  /** Where a struct has the field of this name, or -1. */
  public static int positionOf(Type struct, String name) {
    List<String> names = struct.children().stream().map(field -> Names.fold(field.name())).toList();
    int position = names.indexOf(Names.fold(name));
    if (position != names.lastIndexOf(Names.fold(name))) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME, "Several fields of %s are named \"%s\".".formatted(struct, name));
    }
    return position;
  }

  /** The elements of arrays of one type, or the entries of maps, less those of any that is null. */
  public static Expr concatenated(List<Expr> arrays) {
    Type type = Type.array(arrays.getFirst().type().element());
    return NestedExprs.flatten(NestedExprs.array(type, arrays));
  }

  /** The pairs, or longer rows, of the elements at each position. */
  public static Expr zipped(List<String> names, List<Expr> arrays) {
    List<Field> fields =
        IntStream.range(0, names.size())
            .mapToObj(i -> new Field(names.get(i), arrays.get(i).type().element()))
            .toList();
    return new Call(Function.ARRAY_ZIP, arrays, Type.array(Type.struct(fields)));
  }

  /** The map of two arrays, which must be equally long. */
  public static Expr mapOfArrays(Expr keys, Expr values, boolean lastWins) {
    return Lambdas.let(
        keys,
        values,
        (k, v) ->
            Build.unless(
                Exprs.test(Function.NOT_EQUAL, NestedExprs.length(k), NestedExprs.length(v)),
                "A map needs as many keys as values.",
                NestedExprs.map(zipped(List.of("key", "value"), List.of(k, v)), lastWins)));
  }

  /**
   * The array of a group's values, with its nulls, or null if the group has no row.
   *
   * @param filter which rows count, if not all
   */
  public static Expr collected(
      Expr value, List<Ordering> order, @Nullable Expr filter, Accumulator group) {
    Expr encoded = Call.of(Function.ENCODED, Type.BINARY, value);
    List<Expr> parts =
        List.of(filter == null ? encoded : Build.onlyIf(filter, encoded), Literal.of(""));
    Expr joined =
        order.isEmpty()
            ? group.choose(AggregateFunction.STRING_AGG, parts)
            : OrderedAggregates.joined(parts, order, group);
    return Call.of(Function.ARRAY_OF_ENCODED, Type.array(part(value).type()), joined);
  }
}
