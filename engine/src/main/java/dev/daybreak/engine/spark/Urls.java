package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.text.TextWriter;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spark's functions of the text of URLs. */
final class Urls {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** The bytes that are encoded as one. */
  private static final BitSet KEPT =
      IntStream.range(0, 0x80)
          .filter(each -> URLEncoder.encode(Character.toString(each), UTF_8).length() == 1)
          .collect(BitSet::new, BitSet::set, BitSet::or);

  private record Key(@Nullable Span word, JavaPattern pattern) {
    static Key of(String key) {
      return new Key(
          key.matches("\\w+") ? Span.of(key + "=") : null,
          new JavaPattern("(&|^)" + key + "=([^&]*)"));
    }
  }

  private Urls() {}

  static void define(SparkKernels kernels) {
    kernels.define("url_encode", args -> URLEncoder.encode(args.text(0), UTF_8));
    kernels.shortcut("url_encode", _ -> Urls::encoded);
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

  private static Object encoded(Args args) {
    Span text = args.span(0);
    TextWriter out = args.beginResult();
    for (int i = 0; i < text.length(); i++) {
      int next = text.at(i);
      if (KEPT.get(next)) {
        out.append((byte) (next == ' ' ? '+' : next));
      } else {
        out.append((byte) '%');
        out.append((byte) HEX.toHighHexDigit(next));
        out.append((byte) HEX.toLowHexDigit(next));
      }
    }
    return out;
  }

  private static UrlParts.Part partNamed(String name) {
    return Stream.of(UrlParts.Part.values())
        .filter(part -> part.name().equals(name))
        .findAny()
        .orElse(UrlParts.Part.NONE);
  }

  /** Spark takes the key for a pattern, so a dot in it matches any character. */
  private static @Nullable Object parameter(Span query, Args args) {
    Key key = args.compiled(2, Key::of);
    if (!(key.word instanceof Span word)) {
      Matcher found = key.pattern.on(query.toString());
      return found.find() ? found.group(2) : null;
    }
    for (int at = 0; at < query.length(); at = query.find('&', at) + 1) {
      if (query.hasAt(at, word)) {
        return query.cut(at + word.length(), query.find('&', at));
      }
    }
    return null;
  }
}
