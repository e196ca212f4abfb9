package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** DuckDB's meanings, and those of other engines' functions that it lacks. */
final class DuckDbDialect implements Dialect {
  @Override
  public Set<String> functions() {
    return Functions.names();
  }

  @Override
  public Expr call(String name, List<Expr> args) {
    return Functions.callWritten(name, args);
  }

  @Override
  public List<Type> parameters(String name, List<Expr> args, int position) {
    return position == 1 ? LambdaFunctions.parameters(new Arguments(name, args)) : List.of();
  }

  @Override
  public Expr field(Expr value, String name) {
    return value.type().kind() == Type.Kind.MAP
        ? Functions.call("map_extract_value", value, Literal.of(name))
        : Nested.field(value, name);
  }

  @Override
  public Expr sortKey(Expr value) {
    return NestedCoercion.sortKey(value);
  }

  @Override
  public Type named(String name) {
    return Coercion.named(name);
  }

  @Override
  public Expr cast(Function function, Expr value, Type type) {
    return Coercion.cast(function, value, type);
  }

  @Override
  public List<Expr> unify(List<Expr> values) {
    return Coercion.unify(values);
  }

  @Override
  public Expr choose(List<Expr> conditions, List<Expr> results) {
    return Functions.choose(conditions, results);
  }

  @Override
  public Expr in(Expr value, List<Expr> items) {
    return Comparisons.in(value, items);
  }

  @Override
  public Expr condition(Expr value) {
    return Coercion.condition(value);
  }

  @Override
  public Expr number(String text) {
    return text.contains("e") || text.contains("E")
        ? Build.real(Double.parseDouble(text))
        : Literals.exact(new BigDecimal(text));
  }

  @Override
  public Set<String> aggregates() {
    return Aggregates.names();
  }

  @Override
  public Expr aggregate(
      String name,
      List<Expr> args,
      List<Ordering> order,
      @Nullable Expr filter,
      Accumulator group) {
    return Aggregates.call(name, args, order, filter, group);
  }
}
