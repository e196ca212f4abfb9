package dev.daybreak.coordinator.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The web UI: the static files under {@code ui/} on the class path, and its libraries. */
final class Pages {
  private static final Pattern FILE = Pattern.compile("(?:/[\\w-]+(?:\\.[\\w-]+)*)+\\.(\\w+)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  private Pages() {}

  static Route.@Nullable Raw find(String path) {
    String file = path.equals("/") ? "/index.html" : path;
    Matcher name = FILE.matcher(file);
    String type = name.matches() ? TYPES.get(name.group(1)) : null;
    if (type == null) {
      return null;
    }
    String folder = file.startsWith("/webjars/") ? "/META-INF/resources" : "/ui";
    try (InputStream in = Pages.class.getResourceAsStream(folder + file)) {
      return in == null ? null : new Route.Raw(200, type, in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets a page run only its own scripts, and talk only to the coordinators. */
  static String policy(List<String> coordinators) {
    return "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:;"
        + " frame-ancestors 'none'; connect-src 'self' "
        + String.join(" ", coordinators);
  }
}
