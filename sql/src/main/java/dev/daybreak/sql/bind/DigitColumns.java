package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Coercion;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Lets a column such as that of the folders {@code month=01} to {@code month=12} be a number where
 * text would be refused. Everywhere else it keeps its zeros, which a postcode needs.
 */
final class DigitColumns {
  private static final Pattern NUMBER = Pattern.compile("0|[1-9]\\d{0,17}");
  private static final Set<Function> COMPARISONS =
      Set.of(
          Function.EQUAL,
          Function.NOT_EQUAL,
          Function.NOT_DISTINCT,
          Function.IN,
          Function.LESS,
          Function.LESS_EQUAL,
          Function.GREATER,
          Function.GREATER_EQUAL);

  private DigitColumns() {}

  /** Whether this is how a number is written, and not only how a code is. */
  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  /**
   * A parameter arrives as text whatever it was given as, so no type error shows that 9 was meant
   * as a number. Among digits of one width it can mean nothing else.
   */
  static Expr besideParameters(Context context, Expr value) {
    if (context.numberParameters.isEmpty()
        || !(value instanceof Call call && call.type().equals(Type.BOOLEAN))) {
      return value;
    }
    List<Expr> args = call.args().stream().map(arg -> besideParameters(context, arg)).toList();
    if (!COMPARISONS.contains(call.function())
        || args.stream().noneMatch(context.numberParameters::contains)
        || args.stream().noneMatch(arg -> holdsDigitsOfOneWidth(context, arg))) {
      return args.equals(call.args()) ? call : new Call(call.function(), args, call.type());
    }
    List<Expr> numbers = args.stream().map(arg -> Coercion.to(Type.BIGINT, arg)).toList();
    return new Call(call.function(), numbers, call.type());
  }

  /** Of several widths, 7 and 007 may be two codes, and the column's order is in doubt. */
  private static boolean holdsDigitsOfOneWidth(Context context, Expr value) {
    return holdsDigits(context, value)
        && context.tables.values().stream()
            .noneMatch(table -> table.text().doubts().containsKey(((Symbol) value).name()));
  }

  static Expr call(
      Context context, List<Expr> args, java.util.function.Function<List<Expr>, Expr> function) {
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
