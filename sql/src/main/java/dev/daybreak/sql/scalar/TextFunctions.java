package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Operators;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The operators and functions of strings and patterns. */
final class TextFunctions {
  private TextFunctions() {}

  static void define(Functions functions) {
    functions.define(
        "||",
        2,
        Functions.MANY,
        args ->
            args.all().stream().anyMatch(arg -> arg.type().equals(Type.BINARY))
                ? new Call(Function.CONCAT, Coercion.unify(args.all()), Type.BINARY)
                : new Call(Function.CONCAT, asText(args.all()), Type.VARCHAR));
    functions.define("concat", 1, Functions.MANY, args -> join(Literal.of(""), args.all()));
    functions.define(
        "concat_ws",
        2,
        Functions.MANY,
        args -> join(args.text(0), args.all().subList(1, args.size())));
    defineOverStrings(functions);
    definePositions(functions);
    definePatterns(functions);
    functions.define("->>,json_extract_string", 2, 2, TextFunctions::jsonText);
  }

  private static Expr jsonText(Arguments args) {
    return new Call(
        Function.JSON_TEXT,
        Nodes.concat(List.of(args.json(0), Exprs.TRUE), JsonPaths.steps(args)),
        Type.VARCHAR);
  }

  /** The functions whose arguments are all strings. */
  private static void defineOverStrings(Functions functions) {
    functions.define(
        "length,len,char_length,character_length", 1, 1, strings(Function.LENGTH, Type.BIGINT));
    functions.define("strlen,octet_length", 1, 1, bytes(Function.OCTET_LENGTH, Type.BIGINT));
    functions.define("upper,ucase", 1, 1, strings(Function.UPPER, Type.VARCHAR));
    functions.define("lower,lcase", 1, 1, strings(Function.LOWER, Type.VARCHAR));
    functions.define("reverse", 1, 1, strings(Function.REVERSE, Type.VARCHAR));
    functions.define("md5", 1, 1, bytes(Function.MD5, Type.VARCHAR));
    functions.define("sha1", 1, 1, bytes(Function.SHA1, Type.VARCHAR));
    functions.define("initcap", 1, 1, strings(Function.INITCAP, Type.VARCHAR));
    functions.define("strip_accents", 1, 1, strings(Function.STRIP_ACCENTS, Type.VARCHAR));
    functions.define(
        "bit_length",
        1,
        1,
        args -> Arithmetic.multiply(Functions.call("strlen", args.text(0)), Build.bigint(8)));
    functions.define("sha256", 1, 1, bytes(Function.SHA256, Type.VARCHAR));
    functions.define("trim", 1, 2, strings(Function.TRIM, Type.VARCHAR));
    functions.define("ltrim", 1, 2, strings(Function.LTRIM, Type.VARCHAR));
    functions.define("rtrim", 1, 2, strings(Function.RTRIM, Type.VARCHAR));
    functions.define("replace", 3, 3, strings(Function.REPLACE, Type.VARCHAR));
    functions.define("translate", 3, 3, strings(Function.TRANSLATE, Type.VARCHAR));
    functions.define("strpos,instr", 2, 2, strings(Function.STRPOS, Type.BIGINT));
    functions.define("starts_with,prefix", 2, 2, strings(Function.STARTS_WITH, Type.BOOLEAN));
    functions.define("ends_with,suffix", 2, 2, strings(Function.ENDS_WITH, Type.BOOLEAN));
    functions.define("contains", 2, 2, strings(Function.CONTAINS, Type.BOOLEAN));
    functions.define("ascii", 1, 1, strings(Function.ASCII, Type.INTEGER));
    functions.define(
        "unicode,ord",
        1,
        1,
        args ->
            Build.ifElse(
                Comparisons.equal(args.text(0), Literal.of("")),
                Literal.of(Type.INTEGER, -1),
                Functions.call("ascii", args.text(0))));
    functions.define(
        "levenshtein,editdist3",
        2,
        2,
        args -> Call.of(Function.LEVENSHTEIN, Type.BIGINT, args.text(0), args.text(1), Exprs.TRUE));
  }

  private static void definePositions(Functions functions) {
    functions.define(
        "substring,substr",
        2,
        3,
        args ->
            args.size() == 2
                ? text(Function.SUBSTRING, args.text(0), args.integer(1))
                : text(Function.SUBSTRING, args.text(0), args.integer(1), args.integer(2)));
    functions.define(
        Operators.SUBSCRIPT,
        2,
        2,
        args -> text(Function.SUBSTRING, args.text(0), args.integer(1), Build.bigint(1)));
    functions.define(Operators.SLICE, 3, 3, TextFunctions::slice);
    functions.define("left", 2, 2, args -> text(Function.LEFT, args.text(0), args.integer(1)));
    functions.define("right", 2, 2, args -> text(Function.RIGHT, args.text(0), args.integer(1)));
    functions.define("repeat", 2, 2, args -> text(Function.REPEAT, args.text(0), args.integer(1)));
    functions.define(
        "lpad",
        2,
        3,
        args ->
            text(
                Function.LPAD,
                Coercion.to(Type.VARCHAR, args.get(0)),
                args.integer(1),
                args.textOr(2, " ")));
    functions.define(
        "rpad",
        2,
        3,
        args ->
            text(
                Function.RPAD,
                Coercion.to(Type.VARCHAR, args.get(0)),
                args.integer(1),
                args.textOr(2, " ")));
    functions.define(
        "split_part",
        3,
        3,
        args -> text(Function.SPLIT_PART, args.text(0), args.text(1), args.integer(2)));
    functions.define("chr", 1, 1, args -> text(Function.CHR, args.integer(0)));
  }

  /** Both ends are included, and a negative one counts from the end. */
  private static Expr slice(Arguments args) {
    Expr afterEnd = Arithmetic.add(Functions.call("length", args.text(0)), Build.bigint(1));
    List<Expr> ends =
        Stream.of(args.integer(1), args.integer(2))
            .map(
                end ->
                    Functions.call(
                        "if",
                        Functions.call("<", end, Build.bigint(0)),
                        Arithmetic.add(afterEnd, end),
                        end))
            .toList();
    Expr start = Functions.call("greatest", ends.getFirst(), Build.bigint(1));
    Expr length = Arithmetic.add(Arithmetic.subtract(ends.getLast(), start), Build.bigint(1));
    return Build.onlyIf(
        Build.and(Build.isNotNull(args.get(1)), Build.isNotNull(args.get(2))),
        text(
            Function.SUBSTRING,
            args.text(0),
            start,
            Functions.call("greatest", length, Build.bigint(0))));
  }

  private static void definePatterns(Functions functions) {
    functions.defineTest("like", "not like", 2, 3, strings(Function.LIKE, Type.BOOLEAN));
    functions.defineTest(
        "ilike",
        "not ilike",
        2,
        3,
        args -> {
          List<Expr> lowered = new ArrayList<>(args.all());
          lowered.set(0, text(Function.LOWER, args.text(0)));
          lowered.set(1, text(Function.LOWER, args.text(1)));
          return Functions.call("like", lowered);
        });
    Functions.Definition whole =
        args ->
            Exprs.test(Function.REGEXP_FULL_MATCH, args.text(0), args.text(1), args.textOr(2, ""));
    Functions.Definition part =
        args -> Exprs.test(Function.REGEXP_MATCHES, args.text(0), args.text(1), args.textOr(2, ""));
    functions.defineTest("similar to", "not similar to", 2, 2, whole);

    functions.define("regexp_full_match", 2, 3, whole);
    functions.define("regexp_matches,regexp_like", 2, 3, part);
    functions.define(
        "regexp_extract",
        2,
        4,
        args ->
            text(
                Function.REGEXP_EXTRACT,
                args.text(0),
                args.text(1),
                args.textOr(3, ""),
                args.size() > 2 ? args.integer(2) : Build.bigint(0)));
    functions.define(
        "regexp_replace",
        3,
        4,
        args ->
            text(
                Function.REGEXP_REPLACE,
                args.text(0),
                args.text(1),
                args.textOr(3, ""),
                args.text(2)));
  }

  private static Functions.Definition strings(Function kernel, Type result) {
    return args ->
        new Call(kernel, IntStream.range(0, args.size()).mapToObj(args::text).toList(), result);
  }

  private static Functions.Definition bytes(Function kernel, Type result) {
    return args -> Call.of(kernel, result, args.bytes(0));
  }

  private static Expr text(Function kernel, Expr... args) {
    return Call.of(kernel, Type.VARCHAR, args);
  }

  private static Expr join(Expr separator, List<Expr> parts) {
    return new Call(
        Function.CONCAT_WS,
        Stream.concat(Stream.of(separator), asText(parts).stream()).toList(),
        Type.VARCHAR);
  }

  private static List<Expr> asText(List<Expr> values) {
    return values.stream().map(value -> Coercion.to(Type.VARCHAR, value)).toList();
  }
}
