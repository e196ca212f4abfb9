package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spark's functions of the text of URLs. */
final class Urls {
  private Urls() {}

  static void define(SparkKernels kernels) {
    kernels.define("url_encode", args -> URLEncoder.encode(args.text(0), UTF_8));
    kernels.define("url_decode", args -> URLDecoder.decode(args.text(0), UTF_8));
    kernels.define(
        "parse_url",
        args -> {
          UrlParts.Part part = args.compiled(1, Urls::partNamed);
          return args.size() == 2
              ? UrlParts.of(args.span(0), part)
              : part == UrlParts.Part.QUERY && UrlParts.of(args.span(0), part) instanceof Span query
                  ? parameter(query, args)
                  : null;
        });
  }

  private static UrlParts.Part partNamed(String name) {
    return Stream.of(UrlParts.Part.values())
        .filter(part -> part.name().equals(name))
        .findAny()
        .orElse(UrlParts.Part.NONE);
  }

  /** Spark takes the key for a pattern, so a dot in it matches any character. */
  private static @Nullable Object parameter(Span query, Args args) {
    Optional<Span> word =
        args.compiled(2, key -> Optional.of(Span.of(key + "=")).filter(_ -> key.matches("\\w+")));
    if (word.isEmpty()) {
      Matcher found =
          Pattern.compile("(&|^)" + args.text(2) + "=([^&]*)")
              .matcher(PatternKernels.interruptible(query.toString()));
      return found.find() ? found.group(2) : null;
    }
    for (int at = 0; at < query.length(); at = query.find('&', at) + 1) {
      if (query.hasAt(at, word.get())) {
        return query.cut(at + word.get().length(), query.find('&', at));
      }
    }
    return null;
  }
}
