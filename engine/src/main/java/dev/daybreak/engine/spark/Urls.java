package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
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
        args -> args.size() == 2 ? part(URI.create(args.text(0)), args.text(1)) : parameter(args));
  }

  private static @Nullable String part(URI url, String name) {
    return switch (name) {
      case "HOST" -> url.getHost();
      case "PATH" -> url.getRawPath();
      case "QUERY" -> url.getRawQuery();
      case "REF" -> url.getRawFragment();
      case "PROTOCOL" -> url.getScheme();
      case "FILE" ->
          url.getRawQuery() == null ? url.getRawPath() : url.getRawPath() + "?" + url.getRawQuery();
      case "AUTHORITY" -> url.getRawAuthority();
      case "USERINFO" -> url.getRawUserInfo();
      default -> null;
    };
  }

  /** Spark takes the key for a pattern, so a dot in it matches any character. */
  private static @Nullable String parameter(Args args) {
    String query = args.text(1).equals("QUERY") ? URI.create(args.text(0)).getRawQuery() : null;
    if (query == null) {
      return null;
    }
    Matcher found =
        args.compiled(2, key -> Pattern.compile("(&|^)" + key + "=([^&]*)"))
            .matcher(PatternKernels.interruptible(query));
    return found.find() ? found.group(2) : null;
  }
}
