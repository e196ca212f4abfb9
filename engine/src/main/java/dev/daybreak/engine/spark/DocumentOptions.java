package dev.daybreak.engine.spark;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalQueries;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The options of a call that reads or writes JSON or CSV, and the values that follow from them.
 *
 * @param given by name, in lower case
 */
public record DocumentOptions(Map<String, String> given, Map<String, DateTimeFormatter> patterns) {
  static final DocumentOptions NONE = unpack("");
  private static final String SEPARATOR = "\0";
  private static final DateTimeFormatter INSTANT =
      DatePatterns.compile("yyyy-MM-dd'T'HH:mm:ss.SSSXXXXX", false);
  private static final DateTimeFormatter LOCAL =
      DatePatterns.compile("yyyy-MM-dd'T'HH:mm:ss.SSS", false);
  private static final DateTimeFormatter EXACT_INSTANT =
      DatePatterns.compile("yyyy-MM-dd'T'HH:mm:ss.SSSSSSXXXXX", false);
  private static final DateTimeFormatter EXACT_LOCAL =
      DatePatterns.compile("yyyy-MM-dd'T'HH:mm:ss.SSSSSS", false);

  private static final Pattern KNOWN_TO_SHORTCUTS =
      Pattern.compile(
          "mode|columnnameofcorruptrecord|timezone|(date|timestamp(ntz)?)format|allow(?!nonnumeric)\\w+|exact times|as written|any width|until broken"
              + "|ignorenullfields|sep|delimiter|quote|escape|nullvalue|header|ignore\\w+whitespace");

  /** A flag that no SQL can set: a timestamp is printed with any microseconds that it has. */
  public static final String EXACT_TIMES = "exact times";

  /** Another: JSON that is read as a string keeps its spelling, as it does in Spark's files. */
  public static final String AS_WRITTEN = "as written";

  /** Another: a line of CSV may have any number of fields, as when Spark picks some of them. */
  public static final String ANY_WIDTH = "any width";

  /**
   * Another: only JSON whose parsing stops is corrupt. It keeps the values before that, and has for
   * its text a 1 for each field that was met, and else a 0.
   */
  public static final String UNTIL_BROKEN = "until broken";

  /** As one argument of a kernel. */
  public static String pack(Map<String, String> options) {
    return options.entrySet().stream()
        .map(option -> option.getKey() + "=" + option.getValue())
        .collect(Collectors.joining(SEPARATOR));
  }

  /** Those in an argument, which the call may lack. */
  static DocumentOptions of(Args args, int arg) {
    return arg < args.size() ? args.compiled(arg, DocumentOptions::unpack) : NONE;
  }

  /**
   * The same for a shortcut. Null unless they are constant, and each is one that shortcuts know.
   */
  static @Nullable DocumentOptions constantAt(Shortcut.Site site, int arg) {
    if (arg >= site.size()) {
      return NONE;
    }
    return site.constant(arg) instanceof String packed ? forShortcuts(packed) : null;
  }

  static @Nullable DocumentOptions forShortcuts(String packed) {
    DocumentOptions options = unpack(packed);
    return options.given.keySet().stream().allMatch(KNOWN_TO_SHORTCUTS.asMatchPredicate())
        ? options
        : null;
  }

  private static DocumentOptions unpack(String packed) {
    return new DocumentOptions(
        Stream.of(packed.split(SEPARATOR, -1))
            .filter(option -> !option.isEmpty())
            .map(option -> option.split("=", 2))
            .collect(Collectors.toMap(option -> option[0], option -> option[1])),
        new HashMap<>());
  }

  String text(String name, String otherwise) {
    return given.getOrDefault(name, otherwise);
  }

  boolean flag(String name, boolean otherwise) {
    return Boolean.parseBoolean(text(name, Boolean.toString(otherwise)));
  }

  /** Where a struct has the field that gets a malformed text, or -1. */
  int corruptField(Type struct) {
    return struct
        .children()
        .indexOf(new Field(text("columnnameofcorruptrecord", "_corrupt_record"), Type.VARCHAR));
  }

  /** Called for a text that is malformed. */
  void requireLenient(String text) {
    if (text("mode", "").equalsIgnoreCase("FAILFAST")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "'%.100s' does not fit its schema, and the mode is FAILFAST.".formatted(text));
    }
  }

  /** Reads a date or a timestamp. */
  long parse(Type type, String text, ZoneId zone) {
    if (legacyPatternOf(type) instanceof String legacy) {
      return LegacyTimes.parseInDocument(legacy, text, zone, type.equals(Type.DATE));
    }
    DateTimeFormatter pattern = patternOf(type, true);
    if (!type.equals(Type.DATE) && !type.zoned()) {
      Rejected.unless(
          pattern == null
              ? !SparkTimes.namesZone(text)
              : pattern.parse(text, TemporalQueries.zone()) == null,
          "a TIMESTAMP_NTZ has no zone");
    }
    if (pattern != null) {
      long micros = DatePatterns.parse(pattern, text, zone, type.zoned());
      return type.equals(Type.DATE) ? Math.floorDiv(micros, Civil.MICROS_PER_DAY) : micros;
    }
    return type.equals(Type.DATE)
        ? SparkTimes.parseDate(text)
        : SparkTimes.parseTimestamp(text, zone, type.zoned());
  }

  /** Prints a date or a timestamp. */
  String print(Type type, long value, ZoneId zone) {
    if (legacyPatternOf(type) instanceof String legacy) {
      return type.equals(Type.DATE)
          ? LegacyTimes.printDate(legacy, value)
          : LegacyTimes.printInDocument(legacy, value, zone);
    }
    DateTimeFormatter pattern = patternOf(type, false);
    if (type.equals(Type.DATE)) {
      return requireNonNullElse(pattern, DateTimeFormatter.ISO_LOCAL_DATE)
          .format(LocalDate.ofEpochDay(value));
    }
    boolean exact = value % 1000 != 0 && flag(EXACT_TIMES, false);
    return type.zoned()
        ? requireNonNullElse(pattern, exact ? EXACT_INSTANT : INSTANT)
            .format(SparkTimes.inZone(value, zone))
        : requireNonNullElse(pattern, exact ? EXACT_LOCAL : LOCAL).format(SparkTimes.local(value));
  }

  boolean hasPatternFor(Type type) {
    return given.containsKey(optionOf(type)) || legacyPatternOf(type) != null;
  }

  /** Null unless the type goes by {@link LegacyTimes}. */
  @Nullable String legacyPatternOf(Type type) {
    return given.containsKey(LegacyTimes.OPTION) && LegacyTimes.governs(type)
        ? text(optionOf(type), type.zoned() ? LegacyTimes.TIMESTAMP : LegacyTimes.DATE)
        : null;
  }

  private static String optionOf(Type time) {
    return time.equals(Type.DATE)
        ? "dateformat"
        : time.zoned() ? "timestampformat" : "timestampntzformat";
  }

  private @Nullable DateTimeFormatter patternOf(Type type, boolean parses) {
    String pattern = given.get(optionOf(type));
    return pattern == null
        ? null
        : patterns.computeIfAbsent(pattern, _ -> DatePatterns.compile(pattern, parses));
  }
}
