package dev.daybreak.engine.spark;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** The parts of a URL as {@link URI} finds them, not decoded. */
record UrlParts(
    @Nullable String scheme,
    @Nullable String authority,
    @Nullable String user,
    @Nullable String host,
    @Nullable String path,
    @Nullable String query,
    @Nullable String fragment) {
  private static final boolean[] PLAIN = new boolean[128];

  static {
    for (int c = 0; c < PLAIN.length; c++) {
      PLAIN[c] = Character.isLetterOrDigit(c) || "-_.~!*'():@&=+$,;/?".indexOf(c) >= 0;
    }
  }

  /**
   * An everyday address is taken apart in one pass. Any other is left to the library, which also
   * rejects it.
   */
  static UrlParts of(String text) {
    int hostStart = text.startsWith("https://") ? 8 : text.startsWith("http://") ? 7 : -1;
    int hostEnd = hostStart < 0 ? -1 : endOfHost(text, hostStart);
    if (hostEnd < 0 || !isPlain(text, hostEnd)) {
      URI url = URI.create(text);
      return new UrlParts(
          url.getScheme(),
          url.getRawAuthority(),
          url.getRawUserInfo(),
          url.getHost(),
          url.getRawPath(),
          url.getRawQuery(),
          url.getRawFragment());
    }
    String host = text.substring(hostStart, hostEnd);
    int mark = text.indexOf('?', hostEnd);
    return new UrlParts(
        hostStart == 8 ? "https" : "http",
        host,
        null,
        host,
        text.substring(hostEnd, mark < 0 ? text.length() : mark),
        mark < 0 ? null : text.substring(mark + 1),
        null);
  }

  /** Or -1, unless each label starts with a letter and ends in a letter or a digit. */
  private static int endOfHost(String text, int start) {
    char last = '.';
    int at = start;
    for (;
        at < text.length() && text.charAt(at) != '/' && text.charAt(at) != '?';
        last = text.charAt(at++)) {
      char next = text.charAt(at);
      boolean letter = next >= 'a' && next <= 'z';
      if (!letter
          && (last == '.'
              || !((next >= '0' && next <= '9') || next == '-' || (next == '.' && last != '-')))) {
        return -1;
      }
    }
    return last == '.' || last == '-' ? -1 : at;
  }

  private static boolean isPlain(String text, int from) {
    for (int at = from; at < text.length(); at++) {
      if (text.charAt(at) >= PLAIN.length || !PLAIN[text.charAt(at)]) {
        return false;
      }
    }
    return true;
  }
}
