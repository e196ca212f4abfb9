package dev.daybreak.connect.plan;

import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Limits;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Makes syntax. Each part gets a position of its own, since a column's name can depend on those.
 */
public final class Trees {
  /** The rows of each step of the plan that calls Python. */
  final Map<Relation, Frames.Rows> pythonSteps = new HashMap<>();

  /** Past any text, so that no part is taken for one that was written. */
  private int offset = Limits.CHARACTERS + 1;

  Position at() {
    return new Position(++offset);
  }

  /** Differs from all before it. */
  int serial() {
    return ++offset - Limits.CHARACTERS;
  }

  Name name(String... parts) {
    return new Name(at(), List.of(parts));
  }

  Expression text(String value) {
    return new Expression.Text(at(), value);
  }

  Expression number(long value) {
    return new Expression.Numeral(at(), Long.toString(value));
  }

  Expression real(double value) {
    return new Expression.Value(at(), new Literal.Real(Type.DOUBLE, value));
  }

  Expression nothing() {
    return new Expression.Null(at());
  }

  Invocation call(String function, Expression... args) {
    return call(function, List.of(args));
  }

  Invocation call(String function, List<Expression> args) {
    return Invocation.function(at(), function, args);
  }

  Expression operator(String operator, Expression... args) {
    return Invocation.operator(at(), operator, List.of(args));
  }

  Expression all(List<Expression> terms) {
    return terms.isEmpty()
        ? new Expression.Truth(at(), true)
        : terms.size() == 1 ? terms.getFirst() : Invocation.operator(at(), "and", terms);
  }

  Expression cast(Expression value, Type type) {
    return new Expression.Cast(at(), value, DataTypes.nameOf(type), false, false);
  }

  Expression as(Expression value, String name) {
    return new Aliased(at(), value, name(name));
  }

  Expression choose(Expression condition, Expression then, Expression otherwise) {
    return new Expression.Case(at(), null, List.of(condition), List.of(then), otherwise);
  }

  Expression star() {
    return new Star(at(), null, List.of(), List.of());
  }

  Invocation over(
      Invocation call,
      List<Expression> partition,
      List<OrderItem> order,
      Window.@Nullable Frame frame) {
    return new Invocation(
        call.at(),
        call.name(),
        false,
        call.args(),
        call.distinct(),
        call.ignoreNulls(),
        call.order(),
        call.filter(),
        new Window.Specification(at(), null, partition, order, frame));
  }

  Query everything(Source from) {
    return Query.selecting(at(), List.of(star()), from);
  }

  Query with(List<String> names, IntFunction<Query> definition, Query body) {
    return names.isEmpty()
        ? body
        : new Query.With(
            at(),
            false,
            IntStream.range(0, names.size())
                .mapToObj(
                    i -> new Query.Definition(at(), names.get(i), List.of(), definition.apply(i)))
                .toList(),
            body);
  }

  /** The parts of a name such as {@code t.`a.b`.c}. Unlike in SQL, any character may stand bare. */
  public static List<String> partsOf(String name) {
    List<String> parts = new ArrayList<>();
    var part = new StringBuilder();
    boolean quoted = false;
    for (int i = 0; i < name.length(); i++) {
      char next = name.charAt(i);
      if (quoted && name.startsWith("``", i)) {
        part.append(name.charAt(i++));
      } else if (next == '`') {
        quoted = !quoted;
      } else if (next == '.' && !quoted) {
        parts.add(part.toString());
        part.setLength(0);
      } else {
        part.append(next);
      }
    }
    if (quoted) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME, "The name %s lacks a closing backtick.".formatted(name));
    }
    parts.add(part.toString());
    return parts;
  }
}
