package dev.daybreak.sql.bind;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Coercion;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Lets a column such as that of the folders {@code month=01} to {@code month=12} be a number where
 * text would be refused. Everywhere else it keeps its zeros, which a postcode needs.
 */
final class DigitColumns {
  private static final Pattern NUMBER = Pattern.compile("0|[1-9]\\d{0,17}");

  private DigitColumns() {}

  /** Whether this is how a number is written, and not only how a code is. */
  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  static Expr call(Context context, List<Expr> args, Function<List<Expr>, Expr> function) {
    try {
      return function.apply(args);
    } catch (JobException asText) {
      List<Expr> numbers =
          args.stream()
              .map(arg -> holdsDigits(context, arg) ? Coercion.explicit(arg, Type.BIGINT) : arg)
              .toList();
      if (asText.code() != ErrorCode.TYPE_MISMATCH || numbers.equals(args)) {
        throw asText;
      }
      return function.apply(numbers);
    }
  }

  /** A column gets a new symbol in each WITH query and UNION, but keeps its name. */
  private static boolean holdsDigits(Context context, Expr value) {
    return value instanceof Symbol column
        && column.type().equals(Type.VARCHAR)
        && context.tables.values().stream()
            .anyMatch(table -> table.digits().contains(column.name()));
  }
}
