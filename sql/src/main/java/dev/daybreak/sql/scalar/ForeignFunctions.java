package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;
import static java.util.Map.entry;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Trino's and Spark's functions that DuckDB lacks, in terms of DuckDB's. A call that DuckDB takes
 * keeps the meaning that it has there.
 */
final class ForeignFunctions {
  private static final int LEAST_QUOTIENT_SCALE = 6;

  /** What Spark gives the quotient of two sums of its usual decimals, which have 10 digits. */
  private static final int SUM_QUOTIENT_SCALE = 18;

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
            entry("startswith", "starts_with"),
            entry("endswith", "ends_with"),
            entry("negative", "-"),
            entry("equal_null", "is not distinct from"))
        .forEach(functions::alias);
    functions.define(
        "nvl2", 3, 3, args -> call("if", Build.isNotNull(args.get(0)), args.get(1), args.get(2)));
    functions.define("try_divide", 2, 2, ForeignFunctions::tryDivide);
    functions.define(
        "pmod",
        2,
        2,
        args -> {
          Expr divisor = asSparkTypesIt(args.get(1));
          Expr rest = call("%", asSparkTypesIt(args.get(0)), divisor);
          if (rest.type().floating()) {
            rest = Build.onlyIf(call("<>", divisor, Build.real(0)), rest);
          }
          return call(
              "if",
              call("<", rest, Literal.of(Type.INTEGER, 0)),
              call("%", call("+", rest, divisor), divisor),
              rest);
        });
    defineNumbers(functions);

    functions.define("decode", 3, Functions.MANY, ForeignFunctions::decode);
    functions.overload("if", 2, args -> call("if", args.get(0), args.get(1), Literals.NULL));
    // This cast is Spark's, so an offset counts.
    functions.define(
        "timestamp",
        1,
        1,
        args ->
            Coercion.explicit(
                args.get(0).type().string()
                    ? Coercion.explicit(args.get(0), Type.TIMESTAMPTZ)
                    : args.get(0),
                Type.TIMESTAMP));
    for (String type : List.of("boolean", "double", "float")) {
      functions.define(type, 1, 1, args -> Coercion.explicit(args.get(0), Coercion.named(type)));
    }
  }

  private static void defineNumbers(Functions functions) {
    Expr zero = Literal.of(Type.INTEGER, 0);
    functions.define("zeroifnull", 1, 1, args -> call("coalesce", args.get(0), zero));
    functions.define("nullifzero", 1, 1, args -> call("nullif", args.get(0), zero));
    functions.define(
        "nanvl", 2, 2, args -> call("if", call("isnan", args.get(0)), args.get(1), args.get(0)));
    functions.define(
        "signum",
        1,
        1,
        args ->
            Build.ifElse(
                call("isnan", args.get(0)),
                args.real(0),
                Coercion.to(Type.DOUBLE, call("sign", args.real(0)))));
    functions.define("div", 2, 2, ForeignFunctions::wholeQuotient);
    functions.define("shiftleft", 2, 2, args -> shift("<<", args));
    functions.define("shiftright", 2, 2, args -> shift(">>", args));
    functions.define("e", 0, 0, _ -> Build.real(Math.E));
    functions.define("nan", 0, 0, _ -> Build.real(Double.NaN));
    functions.define("infinity", 0, 0, _ -> Build.real(Double.POSITIVE_INFINITY));
    Map.of("try_add", "+", "try_subtract", "-", "try_multiply", "*")
        .forEach(
            (name, operator) ->
                functions.define(
                    name,
                    2,
                    2,
                    args ->
                        call(
                            "try",
                            call(
                                operator,
                                args.all().stream().map(ForeignFunctions::roomy).toList()))));
    functions.define("int,bigint", 1, 1, ForeignFunctions::toWhole);
    functions.define("width_bucket", 4, 4, ForeignFunctions::bucket);
  }

  /** Spark cuts a fraction off, where a cast would round it, and takes none in text. */
  private static Expr toWhole(Arguments args) {
    Expr value = args.get(0);
    Type type = Coercion.named(args.function());
    return value.type().string()
        ? Build.unless(
            call("regexp_matches", value, Literal.of("[.eExXbB_]")),
            "int and bigint take text only if it is a whole number. Cast it to DOUBLE first.",
            Coercion.explicit(value, type))
        : Coercion.explicit(Coercion.isNumber(value.type()) ? call("trunc", value) : value, type);
  }

  /** Spark's quotient of decimals is one, rounded to as many digits as their types call for. */
  private static Expr tryDivide(Arguments args) {
    List<Type> types = args.all().stream().map(Expr::type).toList();
    if (!types.stream().allMatch(Type::exact) || types.stream().allMatch(Type::whole)) {
      return call("/", args.get(0), call("nullif", args.get(1), Literal.of(Type.INTEGER, 0)));
    }
    int whole = digits(args.get(0)) - types.getFirst().scale() + types.getLast().scale();
    int wanted = types.getFirst().scale() + digits(args.get(1)) + 1;
    int room = Type.MAX_PRECISION - whole;
    if (maySum(args.get(0))) {
      room = Math.max(room, SUM_QUOTIENT_SCALE);
    }
    int scale = Math.max(LEAST_QUOTIENT_SCALE, Math.min(wanted, room));
    return new Call(Function.QUOTIENT, args.all(), Coercion.decimal(whole + scale, scale));
  }

  /** A sum has 38 digits here, but in Spark only 10 more than its values. */
  private static boolean maySum(Expr value) {
    return digits(value) == Type.MAX_PRECISION
        && !(value instanceof Literal)
        && !(value instanceof Call call && call.function() == Function.CAST);
  }

  /** To Spark, a whole literal has only the digits that it is written with. */
  private static int digits(Expr value) {
    return value instanceof Literal.Exact number && number.type().whole()
        ? new BigDecimal(number.value()).precision()
        : Coercion.asDecimal(value.type()).precision();
  }

  private static Expr wholeQuotient(Arguments args) {
    List<Expr> operands = List.of(args.number(0), args.number(1));
    if (operands.stream().anyMatch(operand -> operand.type().floating())) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "DIV takes integers and decimals. Use trunc(a / b).");
    }
    return operands.stream().allMatch(operand -> operand.type().integral())
        ? new Call(Function.INTEGER_DIVIDE, operands, Type.BIGINT)
        : Coercion.to(Type.BIGINT, exactQuotient(operands.getFirst(), operands.getLast()));
  }

  private static Expr exactQuotient(Expr dividend, Expr divisor) {
    Type both =
        Type.decimal(Type.MAX_PRECISION, Math.max(dividend.type().scale(), divisor.type().scale()));
    return Call.of(
        Function.INTEGER_DIVIDE,
        Type.HUGEINT,
        Coercion.to(both, dividend),
        Coercion.to(both, divisor));
  }

  /** As in Java, a narrow value shifts as an INTEGER does, and the count wraps at the width. */
  private static Expr shift(String operator, Arguments args) {
    Type type =
        asSparkTypesIt(args.integer(0)).type().equals(Type.BIGINT) ? Type.BIGINT : Type.INTEGER;
    Expr count =
        call(
            "&",
            args.integer(1),
            Build.bigint(type.equals(Type.BIGINT) ? Long.SIZE - 1 : Integer.SIZE - 1));
    return call(operator, Coercion.explicit(args.integer(0), type), Coercion.explicit(count, type));
  }

  /**
   * An operand whose result overflows only where Spark's would: not at 18 digits, nor at the other
   * operand's narrower type.
   */
  private static Expr roomy(Expr operand) {
    Expr value = asSparkTypesIt(operand);
    Type type = value.type();
    if (type.kind() == Type.Kind.DECIMAL && !type.wide()) {
      return Coercion.to(Type.decimal(Type.MAX_LONG_PRECISION + 1, type.scale()), value);
    }
    return value instanceof Literal.Exact ? Coercion.explicit(value, type) : value;
  }

  /** The least INTEGER is a BIGINT when it is written here, but not in Spark. */
  private static Expr asSparkTypesIt(Expr value) {
    return value.equals(Build.bigint(Integer.MIN_VALUE))
        ? Literal.of(Type.INTEGER, Integer.MIN_VALUE)
        : value;
  }

  /** Null unless there is a finite range and at least one bucket. */
  private static Expr bucket(Arguments args) {
    Expr count = call("trunc", args.real(3));
    Expr range = call("-", args.real(2), args.real(1));
    Expr share = call("/", call("*", count, call("-", args.real(0), args.real(1))), range);
    Expr bucket = call("greatest", call("least", call("floor", share), count), Build.real(-1));
    return Build.onlyIf(
        Build.and(
            call(">", count, Build.real(0)),
            call("isfinite", range),
            call("<>", range, Build.real(0)),
            Build.not(call("isnan", share))),
        call("+", Coercion.to(Type.BIGINT, bucket), Build.bigint(1)));
  }

  /** A value, then pairs of what it may be and what that gives, and perhaps a last resort. */
  private static Expr decode(Arguments args) {
    List<Expr> items = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (int i = 1; i + 1 < args.size(); i += 2) {
      items.add(args.get(i));
      results.add(args.get(i + 1));
    }
    List<Expr> conditions =
        Comparisons.typedAlike(Function.NOT_DISTINCT, args.get(0), items).stream()
            .map(item -> Comparisons.compare(Function.NOT_DISTINCT, args.get(0), item))
            .toList();
    results.add(args.size() % 2 == 0 ? args.all().getLast() : Literals.NULL);
    return Functions.choose(conditions, results);
  }
}
