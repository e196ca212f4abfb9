package dev.daybreak.engine.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Spark's functions of regular expressions. */
final class PatternKernels {
  /** About what a string costs beside its characters. */
  private static final int BYTES_PER_PART = 8;

  private PatternKernels() {}

  private interface Search {
    @Nullable Object apply(Args args, String text, Matcher matcher);
  }

  static void define(SparkKernels kernels) {
    define(kernels, "rlike", (_, _, matcher) -> matcher.find());
    define(kernels, "regexp_count", (_, _, matcher) -> matcher.results().count());
    define(
        kernels,
        "regexp_instr",
        (_, text, matcher) -> matcher.find() ? text.codePointCount(0, matcher.start()) + 1 : 0);
    define(
        kernels,
        "regexp_extract",
        (args, _, matcher) -> matcher.find() ? group(args, matcher) : "");
    define(kernels, "regexp_extract_all", (args, _, matcher) -> extractAll(args, matcher));
    define(kernels, "regexp_replace", PatternKernels::replace);
    define(kernels, "split", PatternKernels::split);
  }

  private static void define(SparkKernels kernels, String name, Search search) {
    kernels.define(
        name,
        args -> {
          String text = args.text(0);
          return search.apply(args, text, patternOf(args).on(text));
        });
  }

  private static JavaPattern patternOf(Args args) {
    return args.compiled(1, JavaPattern::new);
  }

  private static String group(Args args, Matcher matcher) {
    Rejected.unless(
        args.whole(2) >= 0 && args.whole(2) <= matcher.groupCount(),
        "the pattern has no such group");
    return Objects.requireNonNullElse(matcher.group(args.integer(2)), "");
  }

  private static List<String> extractAll(Args args, Matcher matcher) {
    List<String> found = new ArrayList<>();
    for (long size = 0; matcher.find(); size += found.getLast().length() + BYTES_PER_PART) {
      args.requireRoom(size);
      found.add(group(args, matcher));
    }
    return found;
  }

  /** The fourth argument is where to start, from 1. */
  private static String replace(Args args, String text, Matcher matcher) {
    Rejected.unless(args.whole(3) > 0, "the position must be positive");
    if (args.whole(3) > Math.max(1, text.codePointCount(0, text.length()))) {
      return text;
    }
    String replacement = args.text(2);
    StringBuilder out = new StringBuilder();
    matcher.region(text.offsetByCodePoints(0, args.integer(3) - 1), matcher.regionEnd());
    JavaPattern pattern = patternOf(args);
    while (matcher.find()) {
      try {
        pattern.appendReplacement(out, replacement, args::requireRoom);
      } catch (IndexOutOfBoundsException _) {
        throw new Rejected("the pattern has no such group");
      }
    }
    return matcher.appendTail(out).toString();
  }

  private static List<String> split(Args args, String text, Matcher matcher) {
    long limit = args.whole(2) > 0 ? args.whole(2) : Long.MAX_VALUE;
    boolean byCharacter = matcher.pattern().pattern().isEmpty();
    List<String> parts = new ArrayList<>();
    int from = 0;
    while (parts.size() + 1 < limit && matcher.find()) {
      int end = matcher.end();
      if (end > 0
          && !(byCharacter
              && (end == text.length() || Character.isLowSurrogate(text.charAt(end))))) {
        args.requireRoom((long) BYTES_PER_PART * parts.size());
        parts.add(text.substring(from, matcher.start()));
        from = end;
      }
    }
    parts.add(text.substring(from));
    return parts;
  }
}
