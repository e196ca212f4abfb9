package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.TypeName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a query's functions, operators, types and conversions mean. Plans know no dialect: where two
 * differ, they choose different kernels.
 */
public interface Dialect {
  Dialect DUCKDB = new DuckDbDialect();

  /** The names of the scalar functions and operators. */
  Set<String> functions();

  /** Calls one of {@link #functions}. */
  Expr call(String name, List<Expr> args);

  /**
   * The types of the parameters that a lambda may have at this position of a call, or none if no
   * lambda may stand there.
   *
   * @param args the call's arguments, with NULL in place of each lambda
   */
  List<Type> parameters(String name, List<Expr> args, int position);

  /** What {@code value.name} means. */
  Expr field(Expr value, String name);

  /** What to sort a value by. Dialects differ in where the nulls within a nested value go. */
  Expr sortKey(Expr value);

  /** The type with this name, which is no array, map or struct. */
  Type named(String name);

  /** The type that is written so. */
  default Type type(TypeName name) {
    return name.resolve(this::named);
  }

  /** CAST or TRY_CAST, as the query wrote it. */
  Expr cast(Function function, Expr value, Type type);

  /** The values, cast to the one type in which they meet. */
  List<Expr> unify(List<Expr> values);

  /** CASE. There is one more result than there are conditions. */
  Expr choose(List<Expr> conditions, List<Expr> results);

  /** IN with a list of values. */
  Expr in(Expr value, List<Expr> items);

  /** A value where a condition is needed. */
  Expr condition(Expr value);

  /** A number as it is written, with any exponent and suffix. */
  Expr number(String text);

  Set<String> aggregates();

  /** Calls one of {@link #aggregates}, as {@link Aggregates#call} does. */
  Expr aggregate(
      String name, List<Expr> args, List<Ordering> order, @Nullable Expr filter, Accumulator group);
}
