package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;
import static java.util.Map.entry;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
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
            entry("char", "chr"),
            entry("codepoint", "ascii"),
            entry("negative", "-"),
            entry("equal_null", "is not distinct from"))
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
    defineNumbers(functions);
    defineText(functions);
    functions.define("decode", 3, Functions.MANY, ForeignFunctions::decode);
    functions.overload("if", 2, args -> call("if", args.get(0), args.get(1), Literals.NULL));
    for (String type : List.of("string", "boolean", "double", "float", "timestamp")) {
      functions.define(type, 1, 1, args -> Coercion.explicit(args.get(0), Coercion.named(type)));
    }
  }

  private static void defineNumbers(Functions functions) {
    Expr zero = Literal.of(Type.INTEGER, 0);
    functions.define("zeroifnull", 1, 1, args -> call("coalesce", args.get(0), zero));
    functions.define("nullifzero", 1, 1, args -> call("nullif", args.get(0), zero));
    functions.define(
        "nanvl", 2, 2, args -> call("if", call("isnan", args.get(0)), args.get(1), args.get(0)));
    functions.define("signum", 1, 1, args -> Coercion.to(Type.DOUBLE, call("sign", args.get(0))));
    functions.define("div", 2, 2, args -> call("bigint", call("//", args.all())));
    functions.define("e", 0, 0, _ -> Build.real(Math.E));
    functions.define("nan", 0, 0, _ -> Build.real(Double.NaN));
    functions.define("infinity", 0, 0, _ -> Build.real(Double.POSITIVE_INFINITY));
    Map.of("try_add", "+", "try_subtract", "-", "try_multiply", "*")
        .forEach(
            (name, operator) ->
                functions.define(name, 2, 2, args -> call("try", call(operator, args.all()))));
    // Spark cuts a fraction off, where a cast would round it.
    for (String type : List.of("int", "bigint")) {
      functions.define(
          type,
          1,
          1,
          args ->
              Coercion.explicit(
                  Coercion.isNumber(args.get(0).type()) ? call("trunc", args.get(0)) : args.get(0),
                  Coercion.named(type)));
    }
    functions.define(
        "width_bucket",
        4,
        4,
        args -> {
          Expr share =
              call(
                  "/",
                  call("*", args.real(3), call("-", args.real(0), args.real(1))),
                  call("-", args.real(2), args.real(1)));
          Expr bucket =
              call("greatest", call("least", call("floor", share), args.real(3)), Build.real(-1));
          return Build.onlyIf(
              call("not", call("isnan", share)),
              call("+", Coercion.to(Type.BIGINT, bucket), Build.bigint(1)));
        });
  }

  private static void defineText(Functions functions) {
    functions.define("space", 1, 1, args -> call("repeat", Literal.of(" "), args.integer(0)));
    functions.define(
        "sha2",
        2,
        2,
        args -> {
          if (args.constantWhole(1) != 256) {
            throw new JobException(
                ErrorCode.NOT_SUPPORTED, "sha2 is supported with 256 bits only.");
          }
          return call("sha256", args.get(0));
        });
    functions.define(
        "regexp_substr",
        2,
        2,
        args ->
            Build.onlyIf(call("regexp_matches", args.all()), call("regexp_extract", args.all())));
    functions.overload(
        "regexp_replace",
        2,
        args -> call("regexp_replace", args.get(0), args.get(1), Literal.of(""), Literal.of("g")));
    functions.overload(
        "locate",
        3,
        args -> {
          Expr found = call("strpos", call("substr", args.text(1), args.integer(2)), args.text(0));
          Expr none =
              Build.or(
                  call("=", found, Build.bigint(0)), call("<", args.integer(2), Build.bigint(1)));
          return call(
              "if",
              none,
              Build.bigint(0),
              call("+", found, call("-", args.integer(2), Build.bigint(1))));
        });
    functions.define(
        "substring_index",
        3,
        3,
        args -> {
          long count = args.constantWhole(2);
          if (Math.abs(count) != 1) {
            throw new JobException(
                ErrorCode.NOT_SUPPORTED,
                "substring_index takes 1 or -1. For one part, use split_part.");
          }
          return call("split_part", args.all());
        });
  }

  /** A value, then pairs of what it may be and what that gives, and perhaps a last resort. */
  private static Expr decode(Arguments args) {
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (int i = 1; i + 1 < args.size(); i += 2) {
      conditions.add(Comparisons.compare(Function.NOT_DISTINCT, args.get(0), args.get(i)));
      results.add(args.get(i + 1));
    }
    results.add(args.size() % 2 == 0 ? args.all().getLast() : Literals.NULL);
    return Functions.choose(conditions, results);
  }
}
