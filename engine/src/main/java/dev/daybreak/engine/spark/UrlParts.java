package dev.daybreak.engine.spark;

import static dev.daybreak.engine.column.Bytes.isDigit;

import java.net.URI;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The parts of a URL as {@link URI} finds them, not decoded. */
final class UrlParts {
  private static final Span HTTP = Span.of("http://");
  private static final Span HTTPS = Span.of("https://");
  private static final int MOST_PORT_DIGITS = 5;

  /** What may stand anywhere after the host. */
  private static final boolean[] PLAIN = new boolean[256];

  static {
    for (int c = 0; c < 128; c++) {
      PLAIN[c] = Character.isLetterOrDigit(c) || "-_.~!*'():@&=+$,;/?".indexOf(c) >= 0;
    }
  }

  /** By the names that parse_url has for them. */
  enum Part {
    HOST,
    PATH,
    QUERY,
    REF,
    PROTOCOL,
    FILE,
    AUTHORITY,
    USERINFO,
    NONE
  }

  private UrlParts() {}

  /** An everyday address is cut as it lies. Any other is left to the library. */
  static @Nullable Span of(Span url, Part part) {
    int host = url.hasAt(0, HTTPS) ? HTTPS.length() : url.hasAt(0, HTTP) ? HTTP.length() : -1;
    int port = host < 0 ? -1 : endOfHost(url, host);
    int path = port < 0 ? -1 : endOfPort(url, port);
    int fragment = path < 0 ? -1 : endOfPlain(url, path);
    Rejected.unless(fragment < 0 || url.at(fragment) != '%', "an escape is malformed");
    if (fragment < 0
        || (fragment < url.length()
            && (url.at(fragment) != '#' || endOfPlain(url, fragment + 1) < url.length()))) {
      return ofAny(url.toString(), part) instanceof String found ? Span.of(found) : null;
    }
    Span file = url.cut(path, fragment);
    int query = file.find('?', 0);
    return switch (part) {
      case HOST -> url.cut(host, port);
      case PATH -> file.cut(0, query);
      case QUERY -> after(file, query);
      case REF -> after(url, fragment);
      case PROTOCOL -> url.cut(0, url.find(':', 0));
      case FILE -> file;
      case AUTHORITY -> url.cut(host, path);
      case USERINFO, NONE -> null;
    };
  }

  private static @Nullable Span after(Span text, int mark) {
    return mark == text.length() ? null : text.cut(mark + 1, text.length());
  }

  private static @Nullable String ofAny(String text, Part part) {
    // The library's refusal has a stack, and so costs as much as a hundred addresses.
    Rejected.unless(text.indexOf(' ') < 0, "a URL has no spaces");
    URI url = URI.create(text);
    return switch (part) {
      case HOST -> url.getHost();
      case PATH -> url.getRawPath();
      case QUERY -> url.getRawQuery();
      case REF -> url.getRawFragment();
      case PROTOCOL -> url.getScheme();
      case FILE ->
          url.getRawQuery() == null ? url.getRawPath() : url.getRawPath() + "?" + url.getRawQuery();
      case AUTHORITY -> url.getRawAuthority();
      case USERINFO -> url.getRawUserInfo();
      case NONE -> null;
    };
  }

  /** Or -1, unless each label starts with a letter and ends in a letter or a digit. */
  private static int endOfHost(Span url, int start) {
    for (int at = start, last = '.'; ; last = url.at(at++)) {
      int next = url.at(at);
      if ((next | 0x20) >= 'a' && (next | 0x20) <= 'z') {
        continue;
      }
      boolean goesOn = isDigit(next) || next == '-';
      if (last == '.' || (last == '-' && !goesOn)) {
        return -1;
      }
      if (!goesOn && next != '.') {
        return at;
      }
    }
  }

  /** Where the authority ends, after any port, or -1 if it has more than that. */
  private static int endOfPort(Span url, int start) {
    int at = start;
    if (url.at(at) == ':') {
      do {
        at++;
      } while (isDigit(url.at(at)) && at - start <= MOST_PORT_DIGITS);
    }
    int next = url.at(at);
    return next < 0 || next == '/' || next == '?' || next == '#' ? at : -1;
  }

  private static int endOfPlain(Span url, int start) {
    int at = start;
    while (at < url.length()
        && (PLAIN[url.at(at)]
            || (url.at(at) == '%'
                && HexFormat.isHexDigit(url.at(at + 1))
                && HexFormat.isHexDigit(url.at(at + 2))))) {
      at++;
    }
    return at;
  }
}
