package dev.daybreak.sql.scalar;

import static dev.daybreak.sql.scalar.Functions.call;

import com.google.common.base.CharMatcher;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;

/** The parts between the separators of a text, which are never made into a list. */
public final class Parts {
  private final Expr text;
  private final Expr separator;

  /**
   * Takes the text and a constant separator.
   *
   * @param inSpark whether only Spark has what the parts are used for
   */
  public Parts(Arguments args, boolean inSpark) {
    text = args.text(0);
    String written = args.constantText(1);
    // Spark's split takes a pattern, and would find other parts.
    if (written.isEmpty()
        || (args.function().equals("split")
            && (inSpark || written.length() > 1)
            && CharMatcher.anyOf(inSpark ? "\\[+*.|$^?(){" : "\\[+*").matchesAnyOf(written))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The separator must not be empty, nor read as a pattern in Spark. For plain text use string_split, and for a pattern regexp_extract.");
    }
    separator = Literal.of(written);
  }

  public Expr text() {
    return text;
  }

  public String separator() {
    return Literals.text(separator, "The separator");
  }

  public Expr count() {
    Expr removed =
        Arithmetic.subtract(
            call("strlen", text), call("strlen", call("replace", text, separator, Literal.of(""))));
    return Arithmetic.add(call("//", removed, call("strlen", separator)), Build.bigint(1));
  }

  /** Null past either end. */
  public Expr at(Expr position) {
    return Build.onlyIf(
        call("between", call("abs", position), Build.bigint(1), count()),
        call("split_part", text, separator, position));
  }

  public Expr contain(Expr part) {
    if (separator().length() > 1) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "Parts can be searched only if the separator is one character.");
    }
    return Build.onlyIf(
        Build.isNotNull(text),
        Build.and(
            Build.not(call("contains", part, separator)),
            call(
                "contains",
                call("||", separator, text, separator),
                call("||", separator, part, separator))));
  }
}
