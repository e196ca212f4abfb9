package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** As {@link ForeignFunctions}, for strings, patterns and JSON. */
public final class ForeignTextFunctions {
  private static final Literal EMPTY = Literal.of("");

  /** The option of a regular expression that asks for Java's syntax. */
  private static final String JAVA = "J";

  private static final String TRINO = "T";

  private static final Pattern UNESCAPED_BY_SPARK = Pattern.compile("\\\\(?![_%])");

  /** The other escapes match the same whether or not Spark has read them first. */
  private static final Pattern CHANGED_BY_SPARK = Pattern.compile("\\\\[^nrt_%/\"']");

  private ForeignTextFunctions() {}

  static void define(Functions functions) {
    functions.define("string", 1, 1, ForeignTextFunctions::string);
    functions.define("space", 1, 1, args -> call("repeat", Literal.of(" "), args.integer(0)));
    functions.define("btrim", 1, 2, args -> call("trim", args.text(0), args.textOr(1, " ")));
    functions.overload("replace", 2, args -> call("replace", args.text(0), args.text(1), EMPTY));
    functions.define(
        "char",
        1,
        1,
        args ->
            Build.ifElse(
                call("<", args.integer(0), Build.bigint(0)),
                EMPTY,
                call("chr", call("%", args.integer(0), Build.bigint(256)))));
    functions.define(
        "codepoint",
        1,
        1,
        args ->
            Build.unless(
                call("<>", call("length", args.text(0)), Build.bigint(1)),
                "codepoint takes one character. For the first of several, use unicode.",
                call("ascii", args.text(0))));
    functions.alias("levenshtein_distance", "levenshtein");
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
    functions.define("locate", 2, 3, ForeignTextFunctions::locate);
    functions.define("substring_index", 3, 3, ForeignTextFunctions::firstOrLastPart);
    functions.define("get_json_object", 2, 2, args -> jsonText(args, 2));
    functions.define("json_extract_scalar", 2, 2, args -> jsonText(args, 0));
    definePatterns(functions);
  }

  private static void definePatterns(Functions functions) {
    functions.defineTest(
        "rlike",
        "not rlike",
        2,
        2,
        args -> call("regexp_matches", args.text(0), sparkRegex(args), Literal.of(JAVA)));
    // Trino has this one too, and keeps a single backslash.
    functions.overload(
        "regexp_like",
        2,
        args -> call("regexp_matches", args.text(0), regex(args), Literal.of(TRINO)));
    functions.define(
        "regexp_substr",
        2,
        2,
        args ->
            call(
                "nullif",
                call(
                    "regexp_extract",
                    args.text(0),
                    sparkRegex(args),
                    Build.bigint(0),
                    Literal.of(JAVA)),
                EMPTY));
    // Only Trino has this form, and its lines end in \n alone.
    functions.overload(
        "regexp_replace",
        2,
        args ->
            call(
                "regexp_replace",
                args.text(0),
                call("||", Literal.of("(?d)"), args.text(1)),
                EMPTY,
                Literal.of(TRINO + "g")));
  }

  /** Spark unescapes its string literals and we do not, so two backslashes have two readings. */
  private static Expr regex(Arguments args) {
    if (args.get(1) instanceof Literal.Text pattern && pattern.value().contains("\\\\")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A doubled backslash in this pattern would be one to Spark, but is two here. Use regexp_matches or regexp_extract, with \\d for Spark's \\\\d, and \\x5c to match a backslash.");
    }
    return args.text(1);
  }

  /** Spark drops a single backslash, so its \d is the letter d, which few writers mean. */
  private static Expr sparkRegex(Arguments args) {
    Expr regex = regex(args);
    if (args.get(1) instanceof Literal.Text pattern
        && CHANGED_BY_SPARK.matcher(pattern.value()).find()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Spark would drop a single backslash in this pattern, and read \\d as the letter d. Use regexp_matches or regexp_extract, or a class such as [0-9] or [.].");
    }
    return regex;
  }

  /** One test of Spark's LIKE ANY or LIKE ALL, where a backslash escapes by default. */
  public static Expr like(String operator, Expr value, Expr pattern, @Nullable Expr escape) {
    if (escape != null) {
      return call(operator, value, pattern, escape);
    }
    if (pattern instanceof Literal.Text text && UNESCAPED_BY_SPARK.matcher(text.value()).find()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A backslash in this pattern must be single, and come before _ or %. Otherwise use LIKE with ESCAPE.");
    }
    return call(operator, value, pattern, Literal.of("\\"));
  }

  private static Expr string(Arguments args) {
    Expr value = args.get(0);
    if (value.type().interval()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "string takes no interval. Cast it to VARCHAR.");
    }
    return value.type().floating()
        ? Build.onlyIf(Build.isNotNull(value), Formats.inJava("%s", value))
        : Coercion.explicit(
            value.type().zoned()
                ? Coercion.to(Type.timestamp(false, value.type().nanos()), value)
                : value,
            Type.VARCHAR);
  }

  private static Expr locate(Arguments args) {
    if (args.size() == 2) {
      return call("strpos", args.text(1), args.text(0));
    }
    Expr start = args.integer(2);
    Expr zero = Build.bigint(0);
    Expr found = call("strpos", call("substr", args.text(1), start), args.text(0));
    return Functions.choose(
        List.of(
            Build.isNull(start),
            Build.isNull(found),
            Build.or(call("<", start, Build.bigint(1)), call("=", found, zero)),
            call("=", args.text(0), EMPTY)),
        List.of(zero, found, zero, found, call("+", found, call("-", start, Build.bigint(1)))));
  }

  private static Expr firstOrLastPart(Arguments args) {
    long count = args.constantWhole(2);
    if (Math.abs(count) != 1) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "substring_index takes 1 or -1. For one part, use split_part.");
    }
    Expr text = args.text(0);
    Expr separator = args.text(1);
    Expr part = call("split_part", text, separator, args.get(2));
    // From the left, a separator such as :: is found too early in :::.
    if (count < 0 && args.constantText(1).length() > 1) {
      part =
          call(
              "regexp_replace",
              text,
              Literal.of("(?s)^.*" + Pattern.quote(args.constantText(1))),
              EMPTY,
              Literal.of(JAVA));
    }
    return Build.ifElse(call("=", separator, EMPTY), call("left", text, Build.bigint(0)), part);
  }

  private static Expr jsonText(Arguments args, int reading) {
    String path = args.constantText(1);
    if (!path.startsWith("$") || path.contains(".\"") || (reading == 2 && path.contains("\""))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          args.describe(1)
              + " must be a path such as $.stops[0].hub. For other forms, use json_extract_string.");
    }
    return new Call(
        Function.JSON_TEXT,
        Nodes.concat(List.of(args.json(0), Build.bigint(reading)), JsonPaths.steps(args)),
        Type.VARCHAR);
  }
}
