package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;
import static java.util.Map.entry;

import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.Map;

/**
 * Trino's and Spark's functions that DuckDB lacks, in terms of DuckDB's. A call that DuckDB takes
 * keeps the meaning that it has there.
 */
final class ForeignFunctions {
  private ForeignFunctions() {}

  /** Must come after the families that it builds on. */
  static void define(Functions functions) {
    Map.ofEntries(
            entry("iff", "if"),
            entry("isnull", "is null"),
            entry("isnotnull", "is not null"),
            entry("truncate", "trunc"),
            entry("is_nan", "isnan"),
            entry("is_finite", "isfinite"),
            entry("is_infinite", "isinf"),
            entry("btrim", "trim"),
            entry("startswith", "starts_with"),
            entry("endswith", "ends_with"),
            entry("levenshtein_distance", "levenshtein"),
            entry("day_of_week", "isodow"),
            entry("day_of_month", "day"),
            entry("day_of_year", "dayofyear"),
            entry("week_of_year", "week"),
            entry("last_day_of_month", "last_day"),
            entry("from_unixtime", "to_timestamp"),
            entry("to_unixtime", "epoch"))
        .forEach(functions::alias);
    functions.define(
        "nvl2", 3, 3, args -> call("if", Build.isNotNull(args.get(0)), args.get(1), args.get(2)));
    functions.define(
        "try_divide",
        2,
        2,
        args -> call("/", args.get(0), call("nullif", args.get(1), Literal.of(Type.INTEGER, 0))));
    functions.define(
        "pmod",
        2,
        2,
        args -> {
          Expr rest = call("%", args.get(0), args.get(1));
          return call(
              "if",
              call("<", rest, Literal.of(Type.INTEGER, 0)),
              call("%", call("+", rest, args.get(1)), args.get(1)),
              rest);
        });
    functions.define("locate", 2, 2, args -> call("strpos", args.text(1), args.text(0)));
    functions.overload(
        "replace", 2, args -> call("replace", args.text(0), args.text(1), Literal.of("")));
    defineTimes(functions);
  }

  private static void defineTimes(Functions functions) {
    functions.define("dateadd,timestampadd", 3, 3, ForeignFunctions::addUnits);
    functions.overload("date_add", 3, ForeignFunctions::addUnits);
    functions.overload("date_sub", 2, args -> Arithmetic.subtract(args.instant(0), args.get(1)));
    functions.overload(
        "datediff", 2, args -> call("date_diff", Literal.of("day"), args.get(1), args.get(0)));
    functions.define(
        "unix_timestamp",
        1,
        1,
        args ->
            call(
                "date_diff",
                Literal.of("second"),
                Literal.of(Type.TIMESTAMP, 0),
                args.timestamp(0)));
    functions.define(
        "date_format", 2, 2, args -> call("strftime", args.timestamp(0), format(args)));
    functions.define("date_parse", 2, 2, ForeignFunctions::parse);
    functions.overload("to_timestamp", 2, ForeignFunctions::parse);
    functions.overload("to_date", 2, args -> Coercion.explicit(parse(args), Type.DATE));
  }

  /** A date stays one unless the unit is shorter than a day. */
  private static Expr addUnits(Arguments args) {
    DatePart unit = DatePart.named(args.constantText(0));
    Expr sum = Arithmetic.add(args.instant(2), Intervals.of(args.integer(1), unit));
    return unit.compareTo(DatePart.DAY) <= 0 ? Coercion.to(args.instant(2).type(), sum) : sum;
  }

  private static Expr parse(Arguments args) {
    return call("strptime", args.text(0), format(args));
  }

  private static Expr format(Arguments args) {
    return Literal.of(ForeignFormats.toStrftime(args.constantText(1)));
  }
}
