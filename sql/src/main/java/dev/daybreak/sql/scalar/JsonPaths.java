package dev.daybreak.sql.scalar;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a path into JSON: one such as {@code $.stops[0].hub}, or a bare key or position. */
final class JsonPaths {
  private static final Pattern STEP =
      Pattern.compile(
          "\\G(?:\\.([^.\\[\"*]++)|\\.\"([^\"]*+)\"|\\[([0-9]{1,9})]|\\[[\"']([^\"']*+)[\"']])");

  private JsonPaths() {}

  /** The keys and positions of the second argument. */
  static List<Expr> steps(Arguments args) {
    if (args.get(1).type().integral()) {
      long position = args.constantWhole(1);
      if (position < 0) {
        throw unsupported(Long.toString(position));
      }
      return List.of(Build.bigint(position));
    }
    String path = args.constantText(1);
    if (!path.isEmpty() && !path.startsWith("$") && !path.startsWith("/")) {
      return List.of(Literal.of(path));
    }
    List<Expr> steps = new ArrayList<>();
    Matcher step = STEP.matcher(path.replaceFirst("^\\$", ""));
    int end = 0;
    for (; step.find(); end = step.end()) {
      String key =
          Stream.of(step.group(1), step.group(2), step.group(4))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      steps.add(
          key == null
              ? Build.bigint(Long.parseLong(Objects.requireNonNull(step.group(3))))
              : Literal.of(key));
    }
    if (!path.startsWith("$") || end != path.length() - 1) {
      throw unsupported(path);
    }
    return steps;
  }

  private static JobException unsupported(String path) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        "The path '%s' is not supported. It may have keys and positions from 0, as in $.stops[0].hub."
            .formatted(path));
  }
}
