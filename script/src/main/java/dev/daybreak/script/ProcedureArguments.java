package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.NamedArgument;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.TypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The arguments of a CALL, by name or by position. Each must be a constant. */
final class ProcedureArguments {
  private final Binding binding;
  private final Map<String, Expression> given = new HashMap<>();

  ProcedureArguments(CatalogStatement.Call call, List<String> parameters, Binding binding) {
    this.binding = binding;
    for (Expression argument : call.arguments()) {
      String name =
          argument instanceof NamedArgument named
              ? NameCase.fold(named.name())
              : given.size() < parameters.size() ? parameters.get(given.size()) : "";
      if (!parameters.contains(name)
          || given.put(name, argument instanceof NamedArgument named ? named.value() : argument)
              != null) {
        throw binding
            .text()
            .error(
                ErrorCode.INVALID_ARGUMENT,
                argument,
                "%s takes each of %s once."
                    .formatted(call.procedure().last(), String.join(", ", parameters)));
      }
    }
    if (text("table") == null) {
      throw binding
          .text()
          .error(
              ErrorCode.INVALID_ARGUMENT,
              call,
              "Name the table, as in table => 'NAMESPACE.TABLE'.");
    }
  }

  @Nullable String text(String name) {
    return given.get(name) instanceof Expression value ? textOf(value) : null;
  }

  @Nullable Long number(String name) {
    return given.get(name) instanceof Expression value ? numberOf(value, "BIGINT") : null;
  }

  /** A cast would take a number for seconds, so a time in milliseconds would lie far ahead. */
  @Nullable Long millis(String name) {
    if (given.get(name) instanceof Expression time
        && textOf(time) != null
        && isNumber(typeOf(time))) {
      throw binding
          .text()
          .error(
              ErrorCode.TYPE_MISMATCH,
              time,
              "%s must be a time. Write TIMESTAMP '2026-01-31 00:00:00'.".formatted(name));
    }
    String type = binding.environment().language() == Language.SPARK ? "TIMESTAMP" : "TIMESTAMPTZ";
    return given.get(name) instanceof Expression value
            && numberOf(value, type) instanceof Long micros
        ? Math.floorDiv(micros, 1000)
        : null;
  }

  List<Long> numbers(String name) {
    return items(name, "array|list_value").stream()
        .flatMap(item -> Stream.ofNullable(numberOf(item, "BIGINT")))
        .toList();
  }

  /** Takes {@code map(key, value, ...)}. */
  Map<String, String> map(String name) {
    List<Expression> items = items(name, "map");
    if (items.size() % 2 != 0) {
      throw binding
          .text()
          .error(ErrorCode.INVALID_ARGUMENT, items.getLast(), "This key has no value.");
    }
    Map<String, String> map = new TreeMap<>();
    for (int i = 0; i < items.size(); i += 2) {
      map.put(String.valueOf(textOf(items.get(i))), String.valueOf(textOf(items.get(i + 1))));
    }
    return map;
  }

  private List<Expression> items(String name, String function) {
    return switch (given.get(name)) {
      case null -> List.of();
      case Expression.Null _ -> List.of();
      case Invocation call when call.name().matches(function) -> call.args();
      case Expression other ->
          throw binding.text().unsupported(other, "Anything but a written-out list or map here");
    };
  }

  private static boolean isNumber(Type type) {
    return type.integral()
        || List.of(Type.Kind.DECIMAL, Type.Kind.FLOAT, Type.Kind.DOUBLE).contains(type.kind());
  }

  private Type typeOf(Expression value) {
    return binding
        .check(binding.scriptOf(StoredDefinitions.select(List.of(value), null)))
        .fields()
        .getFirst()
        .type();
  }

  private @Nullable String textOf(Expression value) {
    return constant(value, "STRING") instanceof Literal.Text text ? text.value() : null;
  }

  private @Nullable Long numberOf(Expression value, String type) {
    return constant(value, type) instanceof Literal.Exact exact
        ? exact.value().longValueExact()
        : null;
  }

  private Literal constant(Expression value, String type) {
    return binding
        .constant(value, new TypeName.Simple(type))
        .orElseThrow(
            () ->
                binding
                    .text()
                    .unsupported(
                        value, "An argument that is no constant (DECLARE a variable for it)"));
  }
}
