package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.table.TextOptions.DateOrder;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a file's own way of writing nulls, numbers and dates into the one that casts read. */
final class Spelling {
  /** How Hive, MySQL and PostgreSQL write null. */
  static final String DUMPED_NULL = "\\N";

  static final Pattern YEAR_LAST =
      Pattern.compile(
          "(\\d\\d?)([-/.])(\\d\\d?)\\2(\\d{4})((?: \\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?)?)");

  private static final Pattern LONE_DIGIT = Pattern.compile("-(?=\\d\\b)");

  static final Pattern SHORT_YEAR = Pattern.compile(" *\\d\\d?([-/.])\\d\\d?\\1\\d\\d?(?:[ T].*)?");

  /** Such as 1.200, which is twelve hundred where the comma is the decimal mark. */
  static final Pattern GROUPED_BY_POINT = Pattern.compile(" *-?[1-9]\\d{0,2}\\.\\d{3} *");

  private static final String GROUPED =
      "-?(?:[1-9]\\d{0,2}(?:%s\\d{3}){1,20}|%s\\d*)(?:%s\\d+)?(?:[eE][+-]?\\d+)?";
  private static final String AS_IN_INDIA = "[1-9]\\d?(?:,\\d\\d){1,20},\\d{3}|";
  private static final Pattern WITH_POINT =
      Pattern.compile(GROUPED.formatted("[,' \u00a0\u202f]", AS_IN_INDIA, "\\."));
  private static final Pattern WITH_COMMA =
      Pattern.compile(GROUPED.formatted("[.' \u00a0\u202f]", "", ","));
  private static final Pattern NO_PART_OF_NUMBER = Pattern.compile("[^-+\\deE]");

  private final byte[][] nullTexts;

  Spelling(List<String> nullTexts) {
    this.nullTexts = nullTexts.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** The empty string stays one: an empty null_text only says that no other text is null. */
  boolean isDeclaredNull(byte[] bytes, int start, int length) {
    for (byte[] text : nullTexts) {
      if (length > 0 && Arrays.equals(text, 0, text.length, bytes, start, start + length)) {
        return true;
      }
    }
    return false;
  }

  static boolean isDumpedNull(byte[] bytes, int start, int length) {
    return length == 2 && bytes[start] == '\\' && bytes[start + 1] == 'N';
  }

  /** Whether this can only be null, where a number, a date or a boolean is expected. */
  boolean isNoValue(byte[] bytes, int start, int length) {
    return isBlank(bytes, start, length)
        || isDumpedNull(bytes, start, length)
        || isDeclaredNull(bytes, start, length);
  }

  static boolean isBlank(byte[] bytes, int start, int length) {
    int spaces = 0;
    while (spaces < length && bytes[start + spaces] == ' ') {
      spaces++;
    }
    return spaces == length;
  }

  /** A date with its year first. Any other text is given back as it is. */
  static String date(String text, DateOrder order) {
    Matcher date = YEAR_LAST.matcher(text.strip());
    if (!date.matches()) {
      return text;
    }
    String yearFirst = date.replaceFirst(order == DateOrder.MDY ? "$4-$1-$3$5" : "$4-$3-$1$5");
    return LONE_DIGIT.matcher(yearFirst).replaceAll("-0");
  }

  /**
   * A number with a decimal point and no groups, or any other text as it is. Null for text such as
   * 1.5 beside decimal commas, which a cast would take for a number.
   */
  static @Nullable String number(String text, String decimalMark) {
    String number = text.strip();
    boolean comma = decimalMark.equals(",");
    if (!(comma ? WITH_COMMA : WITH_POINT).matcher(number).matches()) {
      return comma && number.matches("[-+]?\\d*\\.\\d*(?:[eE].*)?") ? null : text;
    }
    return NO_PART_OF_NUMBER
        .matcher(number)
        .replaceAll(mark -> mark.group().equals(decimalMark) ? "." : "");
  }
}
