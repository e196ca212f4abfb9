package dev.daybreak.sql.scalar.spark;

import com.google.common.base.Splitter;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arguments;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A function's parameters, such as {@code "string int int?"}, to which it casts its arguments as
 * Spark does. One that ends in ? may be left out, and one that ends in * may also be repeated.
 */
record Signature(List<String> parameters) {
  static Signature of(String written) {
    return new Signature(Splitter.on(' ').omitEmptyStrings().splitToList(written));
  }

  SparkCall bind(SparkDialect session, Arguments args) {
    int required = (int) parameters.stream().filter(parameter -> parameter.matches("\\w+")).count();
    args.expect(
        required,
        parameters.stream().anyMatch(parameter -> parameter.endsWith("*"))
            ? Integer.MAX_VALUE
            : parameters.size());
    List<Expr> typed =
        IntStream.range(0, args.size())
            .mapToObj(
                i ->
                    coerce(
                        session,
                        parameters.get(Math.min(i, parameters.size() - 1)).replaceAll("\\W", ""),
                        args,
                        i))
            .toList();
    return new SparkCall(session, new Arguments(args.function(), typed));
  }

  private static Expr coerce(SparkDialect session, String parameter, Arguments args, int index) {
    return switch (parameter) {
      case "any" -> args.get(index);
      case "array" -> args.list(index);
      case "map" -> args.map(index);
      default -> {
        Type type = target(parameter, SparkTypes.of(args.get(index)));
        if (type == null) {
          throw args.mismatch(index, "of the type " + parameter);
        }
        yield session.to(type, args.get(index));
      }
    };
  }

  private static @Nullable Type target(String parameter, Type given) {
    boolean open = given.equals(Type.UNTYPED) || given.equals(Type.VARCHAR);
    boolean number = open || SparkTypes.isNumber(given);
    boolean time = open || given.moment();
    return switch (parameter) {
      case "string" -> given.nested() ? null : Type.VARCHAR;
      case "bytes" -> given.nested() ? null : given.string() ? given : Type.VARCHAR;
      case "binary" -> open || given.string() ? Type.BINARY : null;
      case "boolean" -> open || given.equals(Type.BOOLEAN) ? Type.BOOLEAN : null;
      case "int" -> number ? Type.INTEGER : null;
      case "bigint" -> number ? Type.BIGINT : null;
      case "double" -> number ? Type.DOUBLE : null;
      case "number" -> open ? Type.DOUBLE : number ? given : null;
      case "integer" -> open ? Type.INTEGER : given.integral() ? given : null;
      case "date" -> time ? Type.DATE : null;
      case "clock" -> given.equals(Type.TIME) ? given : target("timestamp", given);
      case "instant" -> time ? Type.TIMESTAMPTZ : null;
      case "timestamp" ->
          given.kind() == Type.Kind.TIMESTAMP ? given.inMicros() : time ? Type.TIMESTAMPTZ : null;
      default -> throw new IllegalArgumentException(parameter);
    };
  }
}
