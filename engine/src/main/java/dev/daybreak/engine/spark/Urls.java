package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Spark's functions of the text of URLs. */
final class Urls {
  private Urls() {}

  static void define(SparkKernels kernels) {
    kernels.define("url_encode", args -> URLEncoder.encode(args.text(0), UTF_8));
    kernels.define("url_decode", args -> URLDecoder.decode(args.text(0), UTF_8));
    kernels.define(
        "parse_url",
        args -> args.size() == 2 ? part(UrlParts.of(args.text(0)), args.text(1)) : parameter(args));
  }

  private static @Nullable String part(UrlParts url, String name) {
    return switch (name) {
      case "HOST" -> url.host();
      case "PATH" -> url.path();
      case "QUERY" -> url.query();
      case "REF" -> url.fragment();
      case "PROTOCOL" -> url.scheme();
      case "FILE" -> url.query() == null ? url.path() : url.path() + "?" + url.query();
      case "AUTHORITY" -> url.authority();
      case "USERINFO" -> url.user();
      default -> null;
    };
  }

  /** Spark takes the key for a pattern, so a dot in it matches any character. */
  private static @Nullable String parameter(Args args) {
    String query = args.text(1).equals("QUERY") ? UrlParts.of(args.text(0)).query() : null;
    if (query == null) {
      return null;
    }
    Optional<String> word =
        args.compiled(2, key -> Optional.of(key + "=").filter(_ -> key.matches("\\w+")));
    if (word.isPresent()) {
      int at = query.indexOf(word.get());
      while (at > 0 && query.charAt(at - 1) != '&') {
        at = query.indexOf(word.get(), at + 1);
      }
      int end = query.indexOf('&', at);
      return at < 0
          ? null
          : query.substring(at + word.get().length(), end < 0 ? query.length() : end);
    }
    Matcher found =
        Pattern.compile("(&|^)" + args.text(2) + "=([^&]*)")
            .matcher(PatternKernels.interruptible(query));
    return found.find() ? found.group(2) : null;
  }
}
