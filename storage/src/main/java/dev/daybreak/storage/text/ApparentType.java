package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.Type;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a person would take a value for, whether or not a type can hold it. */
enum ApparentType {
  NUMBER,
  BOOLEAN,
  MOMENT,
  /** A word or sign that often stands for a missing value, such as N/A. */
  STAND_IN,
  /** A number with groups, a decimal comma, a currency or the like. */
  FORMATTED_NUMBER,
  /** A number with a plus sign or leading zeros, one that no type keeps, or a duration. */
  ODD_NUMBER,
  /** A date or a time that is not in ISO 8601's form. */
  ODD_MOMENT,
  /** A JSON string that holds a number. */
  QUOTED_NUMBER,
  TEXT;

  private static final int MAX_LENGTH = 64;
  private static final Set<String> STAND_INS =
      Set.of(
          """
          \\n null (null) <null> nil none na n/a n.a. n.a <na> nan nat n/d undefined unknown missing \
          - -- --- \u2013 \u2014 . .. ... ? #n/a #na #null! #value! #div/0! #ref! #num! #name? \
          0000-00-00"""
              .split(" "));

  /** MySQL's, which may have a fraction. */
  private static final String ZERO_DATETIME = "0000-00-00 00:00:00";

  private static final String SIGN = "[-+\u2212]";
  private static final Pattern ODD =
      Pattern.compile("[-+]?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][-+]?\\d+)?");
  private static final Pattern PHONE_OR_ADDRESS =
      Pattern.compile("\\+\\d[\\d ]{6,}|\\d+(?:\\.\\d+){3}");
  private static final Pattern FORMATTED =
      Pattern.compile(
          """
          \\(?%1$s?(?:\\p{Sc}\\h?)?%1$s?\
          (?:\\d{1,3}(?:[,.'\u2019_\\h]\\d{2,3})*[,.'\u2019_\\h]\\d{3}|\\d+)(?:[.,]\\d+)?\
          (?:[eE][-+]?\\d+)?(?:\\h?[\\p{Sc}%%])?[-)]?"""
              .formatted(SIGN));

  /** As pandas writes one. The first group is all but a fraction of a second. */
  static final Pattern DURATION =
      Pattern.compile("(-?\\d+ days \\+?\\d\\d:\\d\\d:\\d\\d)(?:\\.\\d+)?");

  private static final String MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";
  private static final Pattern CALENDAR =
      Pattern.compile(
          """
          (?i)(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?\
          (?:\\d\\d?([-/])\\d\\d?\\1(?:\\d\\d){1,2}|\\d\\d?\\.\\d\\d?\\.\\d{4}|\\d\\d\\.\\d\\d\\.\\d\\d\
          |\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?/\\d{4}|\\d{4}[-/]\\d\
          |(?:\\d\\d?(?:st|nd|rd|th|\\.)?[-/ ]?)?%1$s\\.?,?[-/ ]?(?:\\d\\d){1,2}\
          |%1$s\\.? +\\d\\d?(?:st|nd|rd|th)?(?:,? \\d{4})?)(?:,?[ T:]\\d\\d?:\\d.*)?\
          |\\d\\d-%1$s-(?:\\d\\d){1,2} \\d\\d\\.\\d\\d\\.\\d\\d.*\
          |\\d{1,3}:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?(?:\\h?(?:[ap]m|z|[-+]\\d\\d(?::?\\d\\d)?))?"""
              .formatted(MONTH));

  private static final Pattern UNIT = Pattern.compile("[\\p{Sc}%]");

  /** The sign of a currency, or of per cent, which no option makes a part of a number. */
  static @Nullable String unitOf(String formatted) {
    Matcher sign = UNIT.matcher(formatted);
    return sign.find() ? sign.group() : null;
  }

  static ApparentType of(String value) {
    return of(value, TypeGuess.of(value));
  }

  static ApparentType of(String value, TypeGuess guess) {
    String text = value.strip();
    if (isStandIn(text)) {
      return STAND_IN;
    }
    Type type = guess.type();
    if (type.equals(Type.BOOLEAN)) {
      return BOOLEAN;
    }
    if (!type.equals(Type.VARCHAR)) {
      return type.exact() || type.floating() ? NUMBER : MOMENT;
    }
    if (text.length() > MAX_LENGTH
        || text.chars().noneMatch(Character::isDigit)
        || PHONE_OR_ADDRESS.matcher(text).matches()) {
      return TEXT;
    }
    if (ODD.matcher(text).matches() || DURATION.matcher(text).matches()) {
      return ODD_NUMBER;
    }
    if (CALENDAR.matcher(text).matches()) {
      return ODD_MOMENT;
    }
    return FORMATTED.matcher(text).matches() ? FORMATTED_NUMBER : TEXT;
  }

  private static boolean isStandIn(String text) {
    return text.length() <= MAX_LENGTH
        && (STAND_INS.contains(text.toLowerCase(Locale.ROOT)) || text.startsWith(ZERO_DATETIME));
  }

  /** Quick for a number or a date, since only a date of zeros has a digit first. */
  static boolean isStandIn(byte[] bytes, int start, int length) {
    return length > 0
        && (bytes[start] < '0'
            || bytes[start] > '9'
            || (length > "0000-".length()
                && bytes[start] == '0'
                && bytes[start + "0000".length()] == '-'))
        && isStandIn(new String(bytes, start, length, UTF_8).strip());
  }

  /** Whether such values have an order of their own, which may not be that of their text. */
  boolean isMeasure() {
    return this != BOOLEAN && this != STAND_IN && this != QUOTED_NUMBER && this != TEXT;
  }
}
