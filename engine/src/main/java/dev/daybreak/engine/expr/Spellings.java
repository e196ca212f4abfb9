package dev.daybreak.engine.expr;

import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The functions that write a word or a number for people, through the JDK's strings. */
final class Spellings {
  private static final int MAX_FIXED_DIGITS = 100;
  private static final int MAX_WORD_CHARS = 1000;
  private static final Pattern MARKS = Pattern.compile("\\p{M}++");

  private Spellings() {}

  static Kernel kernel(Call call) {
    return new RowWise(
        call,
        RowWise.writing(
            switch (call.function()) {
              case INITCAP -> Spellings::capitalize;
              case STRIP_ACCENTS ->
                  (row, out) -> out.append(withoutAccents(row.text(0).toString()));
              case TO_BASE -> Spellings::toBase;
              default -> (row, out) -> toFixed(call.args().getFirst().type(), row, out);
            }));
  }

  /** As in Spark, only a space starts a word. */
  private static void capitalize(Row row, TextWriter out) {
    Text text = row.text(0);
    if (text.codePoints() < text.size()) {
      out.append(
          Arrays.stream(text.toString().split(" ", -1))
              .map(word -> capitalized(word, row))
              .collect(Collectors.joining(" ")));
      return;
    }
    boolean starts = true;
    for (int at = text.start(); at < text.end(); at++) {
      int letter = text.bytes()[at];
      out.appendCodePoint(starts ? Character.toUpperCase(letter) : Character.toLowerCase(letter));
      starts = letter == ' ';
    }
  }

  /** A letter may become several, and its lower case may depend on its place in the word. */
  private static String capitalized(String word, Row row) {
    if (word.isEmpty()) {
      return word;
    }
    // For each of these two letters, the JDK goes over the whole word.
    if (word.length() > MAX_WORD_CHARS && (word.contains("Σ") || word.contains("İ"))) {
      throw row.invalid("a word with Σ or İ may have " + MAX_WORD_CHARS + " letters at most.");
    }
    row.text(0).spend((long) word.length() * word.length());
    String first = Character.toString(word.codePointAt(0));
    String upper = first.toUpperCase(Locale.ROOT);
    String title =
        upper.length() > first.length()
            ? upper.charAt(0) + upper.substring(1).toLowerCase(Locale.ROOT)
            : Character.toString(Character.toTitleCase(word.codePointAt(0)));
    return title + word.toLowerCase(Locale.ROOT).substring(first.toLowerCase(Locale.ROOT).length());
  }

  private static String withoutAccents(String text) {
    // Normalizing sorts each run of marks, in a time that grows with its square.
    String unmarked = MARKS.matcher(text).replaceAll("");
    String bare = MARKS.matcher(Normalizer.normalize(unmarked, Normalizer.Form.NFD)).replaceAll("");
    return Normalizer.normalize(bare, Normalizer.Form.NFC);
  }

  private static void toBase(Row row, TextWriter out) {
    long base = row.number(1);
    if (base < Character.MIN_RADIX || base > Character.MAX_RADIX) {
      throw row.invalid("the base must be from 2 to 36.");
    }
    out.append(Long.toUnsignedString(row.number(0), (int) base).toUpperCase(Locale.ROOT));
  }

  /** Rounds a double's exact value as C does, and a decimal as ROUND does. */
  private static void toFixed(Type type, Row row, TextWriter out) {
    if (row.number(1) < 0 || row.number(1) > MAX_FIXED_DIGITS) {
      throw row.invalid("the digits must be from 0 to " + MAX_FIXED_DIGITS + ".");
    }
    if (type.floating() && !Double.isFinite(row.real(0))) {
      row.print(0, out);
      return;
    }
    BigDecimal value =
        type.floating()
            ? new BigDecimal(row.real(0))
            : new BigDecimal(row.exact(0).toBigInteger(), type.scale());
    RoundingMode half = type.floating() ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP;
    StringBuilder digits =
        new StringBuilder(value.abs().setScale((int) row.number(1), half).toPlainString());
    int point = row.number(1) == 0 ? digits.length() : digits.indexOf(".");
    for (int at = point - 3; row.number(2) != 0 && at > 0; at -= 3) {
      digits.insert(at, ',');
    }
    out.append(value.signum() < 0 ? "-" + digits : digits.toString());
  }
}
