package dev.daybreak.engine.spark;

import dev.daybreak.engine.memory.Effort;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Spark's regular expressions, which are Java's. They may look around and refer back, so their time
 * has no bound, but a search can be interrupted at any character that it reads.
 */
final class PatternKernels {
  /** About what a string costs beside its characters. */
  private static final int BYTES_PER_PART = 8;

  private PatternKernels() {}

  private interface Search {
    @Nullable Object apply(Args args, String text, Matcher matcher);
  }

  /** A text that counts each read as work. */
  private record Counted(String text, Effort effort) implements CharSequence {
    @Override
    public int length() {
      return text.length();
    }

    @Override
    public char charAt(int index) {
      effort.spend(1);
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  static CharSequence interruptible(String text) {
    return new Counted(text, new Effort());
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
    kernels.defineWithState(
        name,
        () -> {
          Effort effort = new Effort();
          return args -> {
            String text = args.text(0);
            try {
              return search.apply(
                  args,
                  text,
                  args.compiled(1, pattern -> Pattern.compile(pattern).matcher(""))
                      .reset(new Counted(text, effort)));
            } catch (StackOverflowError _) {
              throw new JobException(
                  ErrorCode.LIMIT_EXCEEDED,
                  "This regular expression repeats a group too often in one text. Write (a|b)* as [ab]*.");
            }
          };
        });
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
    for (matcher.region(text.offsetByCodePoints(0, args.integer(3) - 1), matcher.regionEnd());
        matcher.find();
        args.requireRoom(out.length())) {
      try {
        matcher.appendReplacement(out, replacement);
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
