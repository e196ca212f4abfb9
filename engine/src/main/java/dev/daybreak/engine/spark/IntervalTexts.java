package dev.daybreak.engine.spark;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.IntervalFields;
import java.math.BigDecimal;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads and writes Spark's intervals as text. */
final class IntervalTexts {
  private static final Pattern LITERAL =
      Pattern.compile("(?i)INTERVAL\\s+([+-]?)'([^']*)'\\s+(.*)");
  private static final Pattern AMOUNT =
      Pattern.compile(
          "(?i)\\G(?:^interval\\s+)?([+-]?)\\s*(\\d++|\\d*+\\.\\d{0,9}(?=\\s+second))\\s++(year|month|week|day|hour|minute|(?:milli|micro)?second)s?(?:\\s++|$)");

  private IntervalTexts() {}

  static void define(SparkKernels kernels) {
    kernels.define("calendar interval", IntervalTexts::parseWords);
  }

  static String print(IntervalFields fields, long micros) {
    StringBuilder out = new StringBuilder(micros < 0 ? "-" : "");
    long rest = micros;
    for (ChronoUnit unit : fields.units()) {
      long amount = Math.abs(rest / IntervalFields.micros(unit));
      out.append(unit == fields.first() ? "" : separatorBefore(unit))
          .append(amount < 10 && unit != ChronoUnit.DAYS ? "0" : "")
          .append(amount);
      rest %= IntervalFields.micros(unit);
    }
    if (fields.last() == ChronoUnit.SECONDS) {
      out.append(
          BigDecimal.valueOf(Math.abs(rest), 6).stripTrailingZeros().toPlainString().substring(1));
    }
    return "INTERVAL '%s' %s".formatted(out, fields);
  }

  /** Such as {@code 1 02:30}, alone or within the whole literal. */
  static long parse(IntervalFields fields, String text) {
    Matcher literal = LITERAL.matcher(text);
    if (literal.matches()) {
      Rejected.unless(
          requireNonNull(literal.group(3))
              .replaceAll("\\s+", " ")
              .equalsIgnoreCase(fields.toString()),
          "it has other fields");
      return (requireNonNull(literal.group(1)).equals("-") ? -1 : 1)
          * parse(fields, requireNonNull(literal.group(2)));
    }
    List<ChronoUnit> units = fields.units();
    Matcher parts =
        Pattern.compile(
                units.stream()
                    .map(
                        unit ->
                            (unit == fields.first()
                                    ? "[+-]?(\\d{1,%s}".formatted(mostDigits(unit))
                                    : separatorBefore(unit) + "(\\d{1,2}")
                                + (unit == ChronoUnit.SECONDS ? "(?:\\.\\d{1,9})?)" : ")"))
                    .collect(Collectors.joining()))
            .matcher(text);
    Rejected.unless(parts.matches(), "the text is no such interval");
    long micros = 0;
    for (int i = 0; i < units.size(); i++) {
      long part = micros(new BigDecimal(requireNonNull(parts.group(i + 1))), units.get(i));
      Rejected.unless(
          i == 0 || part < IntervalFields.micros(units.get(i - 1)), "a field is too large");
      micros = Math.addExact(micros, part);
    }
    return text.startsWith("-") ? -micros : micros;
  }

  /** The months, days and microseconds of words such as {@code 1 year 2 hours}. */
  private static List<Long> parseWords(Args args) {
    String text = CastKernels.trimmed(args.text(0));
    long months = 0;
    long days = 0;
    long micros = 0;
    Matcher part = AMOUNT.matcher(text);
    do {
      Rejected.unless(part.find(), "the text is no interval");
      BigDecimal amount = CastKernels.decimal(part.group(1) + part.group(2));
      String unit = requireNonNull(part.group(3)).toUpperCase(Locale.ROOT);
      switch (unit) {
        case "YEAR" -> months += 12L * amount.intValueExact();
        case "MONTH" -> months += amount.intValueExact();
        case "WEEK" -> days += 7L * amount.intValueExact();
        case "DAY" -> days += amount.intValueExact();
        default ->
            micros =
                Math.addExact(
                    micros,
                    micros(
                        amount, ChronoUnit.valueOf(unit.replaceFirst("(?<=.)SECOND", "") + "S")));
      }
    } while (part.end() < text.length());
    return List.of((long) Math.toIntExact(months), (long) Math.toIntExact(days), micros);
  }

  private static long micros(BigDecimal amount, ChronoUnit unit) {
    return amount
        .multiply(BigDecimal.valueOf(IntervalFields.micros(unit)))
        .toBigInteger()
        .longValueExact();
  }

  private static int mostDigits(ChronoUnit unit) {
    return Long.toString(Long.MAX_VALUE / IntervalFields.micros(unit)).length();
  }

  private static String separatorBefore(ChronoUnit unit) {
    return unit == ChronoUnit.HOURS ? " " : ":";
  }
}
