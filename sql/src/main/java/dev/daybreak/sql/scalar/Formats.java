package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The functions that write values into text. A constant format becomes a concatenation. */
final class Formats {
  private static final String FIELD =
      "(?<flags>[-0,]{0,3}+)(?<width>[0-9]{0,4}+)(?<commas>,?+)(?:\\.(?<digits>[0-9]{1,2}))?+(?<kind>[dsf]?+)";
  private static final Pattern PRINTF = Pattern.compile("%(?:%|" + FIELD + ")");
  private static final Pattern BRACES =
      Pattern.compile("\\{\\{|}}|\\{(?::?+(?:(?<fill>[-0,<> ])?(?<align>[<>]))?+" + FIELD + "})?+");
  private static final int DEFAULT_DIGITS = 6;

  /** A double keeps any number of so many digits. */
  private static final int DOUBLE_DIGITS = 15;

  /** Writes the argument for one field. */
  private interface Writer {
    Expr write(Arguments args, int index, Matcher field, String written);
  }

  private Formats() {}

  static void define(Functions functions) {
    functions.define("printf", 1, Functions.MANY, args -> write(args, PRINTF, Formats::write));
    functions.define(
        "format_string", 1, Functions.MANY, args -> write(args, PRINTF, Formats::writeInJava));
    // Trino's format is Java's too. DuckDB would give such a format back as it is.
    functions.define(
        "format",
        1,
        Functions.MANY,
        args ->
            args.size() > 1 && !args.constantText(0).contains("{")
                ? write(args, PRINTF, Formats::writeInJava)
                : write(args, BRACES, Formats::write));
    functions.define(
        "format_number",
        2,
        2,
        args ->
            Build.onlyIf(
                call(">=", args.integer(1), Build.bigint(0)),
                Call.of(Function.JAVA_GROUPED, Type.VARCHAR, args.number(0), args.integer(1))));
    functions.define(
        "to_base",
        2,
        2,
        args ->
            Build.unless(
                call("<", args.integer(0), Build.bigint(0)),
                "to_base takes no negative number.",
                inBase(args.integer(0), args.integer(1))));
    functions.define(
        "hex,to_hex",
        1,
        1,
        args ->
            args.get(0).type().equals(Type.BINARY)
                ? Call.of(Function.HEX, Type.VARCHAR, args.get(0))
                : inBase(whole(args), Build.bigint(16)));
    functions.define("bin", 1, 1, args -> inBase(whole(args), Build.bigint(2)));
  }

  private static Expr whole(Arguments args) {
    if (args.get(0).type().string()) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, args.describe(0) + " must be an integer.");
    }
    return args.integer(0);
  }

  private static Expr inBase(Expr value, Expr base) {
    return Call.of(Function.TO_BASE, Type.VARCHAR, value, base);
  }

  private static Expr fixed(Expr value, Expr digits, boolean commas) {
    return Call.of(Function.TO_FIXED, Type.VARCHAR, value, digits, Literal.of(commas));
  }

  private static Expr write(Arguments args, Pattern fields, Writer writer) {
    String format = args.constantText(0);
    List<Expr> parts = new ArrayList<>(List.of(Literal.of("")));
    Matcher field = fields.matcher(format);
    int copied = 0;
    int next = 1;
    for (; field.find(); copied = field.end()) {
      parts.add(Literal.of(format.substring(copied, field.start())));
      String written = format.substring(field.start(), field.end());
      if (Set.of("%%", "{{", "}}").contains(written)) {
        parts.add(Literal.of(written.substring(1)));
      } else {
        args.expect(next + 1, Functions.MANY);
        requireSupported(field, written);
        parts.add(writer.write(args, next++, field, written));
      }
    }
    parts.add(Literal.of(format.substring(copied)));
    return call("||", parts);
  }

  @SuppressWarnings("OrphanedFormatString")
  private static void requireSupported(Matcher field, String written) {
    boolean braces = written.startsWith("{");
    String kind = field.group("kind");
    if (kind == null
        || (kind.isEmpty() && !braces)
        || (!part(field, "digits").isEmpty() && !kind.equals("f"))
        || written.matches("\\{[^:}].*")
        || (braces && part(field, "align").equals("<") && part(field, "flags").contains("0"))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A field of this format is not supported. It may have a width, commas, and the type s, d or f, as in %05d or {:,.2f}.");
    }
  }

  /** One field of Java's Formatter, which writes a null as the word. */
  static Expr inJava(String field, Expr value) {
    return Call.of(Function.JAVA_FORMAT, Type.VARCHAR, Literal.of(field), value);
  }

  private static Expr writeInJava(Arguments args, int index, Matcher field, String written) {
    Type type = args.get(index).type();
    if (!Coercion.isNumber(type) && !Set.of(Type.VARCHAR, Type.BOOLEAN).contains(type)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "%s must be a number, a string or a boolean. Cast it to VARCHAR."
              .formatted(args.describe(index)));
    }
    return inJava(
        written,
        switch (part(field, "kind")) {
          case "d" -> args.integer(index);
          case "f" ->
              type.whole()
                  ? Coercion.to(Type.decimal(Type.MAX_PRECISION, 0), args.get(index))
                  : args.number(index);
          default -> type.floating() ? args.get(index) : Coercion.to(Type.VARCHAR, args.get(index));
        });
  }

  private static Expr write(Arguments args, int index, Matcher field, String written) {
    boolean braces = written.startsWith("{");
    String kind = part(field, "kind");
    String flags = part(field, "flags") + part(field, "commas");
    boolean commas = flags.contains(",");
    Expr text;
    if (kind.equals("f")) {
      text =
          fixed(
              args.get(index).type().exact() ? args.get(index) : args.real(index),
              Build.bigint(
                  part(field, "digits").isEmpty()
                      ? DEFAULT_DIGITS
                      : Integer.parseInt(part(field, "digits"))),
              commas);
    } else if (commas) {
      Expr backwards = call("reverse", Coercion.to(Type.VARCHAR, args.integer(index)));
      Expr grouped =
          call(
              "regexp_replace",
              backwards,
              Literal.of("(\\d{3})\\B"),
              Literal.of("\\1,"),
              Literal.of("g"));
      text = call("reverse", grouped);
    } else {
      Expr value = kind.equals("d") ? args.integer(index) : args.get(index);
      boolean asDouble = braces && Coercion.isNumber(value.type()) && !value.type().whole();
      text = asDouble ? asDouble(value) : Coercion.to(Type.VARCHAR, value);
    }
    String align = braces ? part(field, "align") : "";
    boolean leftAligned =
        braces
            ? align.equals("<") || (align.isEmpty() && !Coercion.isNumber(args.get(index).type()))
            : flags.contains("-");
    boolean zeros = flags.contains("0") && !leftAligned && (braces || !kind.equals("s"));
    String fill = braces ? part(field, "fill") : "";
    if (part(field, "width").isEmpty()) {
      return text;
    }
    Expr padding =
        call(
            "repeat",
            Literal.of(zeros ? "0" : fill.isEmpty() ? " " : fill),
            Arithmetic.subtract(
                Build.bigint(Long.parseLong(part(field, "width"))), call("length", text)));
    return leftAligned ? call("||", text, padding) : paddedLeft(text, padding, zeros);
  }

  /** DuckDB writes a decimal as a double. One that would lose digits by that keeps its own. */
  private static Expr asDouble(Expr value) {
    Expr text = Coercion.to(Type.VARCHAR, Coercion.to(Type.DOUBLE, value));
    return value.type().floating() || value.type().precision() <= DOUBLE_DIGITS
        ? text
        : Build.ifElse(
            Comparisons.equal(Coercion.cast(Function.TRY_CAST, text, value.type()), value),
            text,
            Coercion.to(Type.VARCHAR, value));
  }

  /** Zeros go after the sign. */
  private static Expr paddedLeft(Expr text, Expr padding, boolean zeros) {
    Expr minus = Literal.of("-");
    return zeros
        ? Build.ifElse(
            call("starts_with", text, minus),
            call("||", minus, padding, call("ltrim", text, minus)),
            call("||", padding, text))
        : call("||", padding, text);
  }

  private static String part(Matcher field, String name) {
    return Objects.requireNonNullElse(field.group(name), "");
  }
}
