package dev.daybreak.engine.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A path of names alone, such as {@code //good/eur/text()} or {@code /decl/@terms}, followed in one
 * pass over a document of elements, attributes and text. The JDK takes ten times as long to parse a
 * short one. It gets whatever this does not know, such as namespaces, comments and all that is
 * malformed.
 */
final class PlainXmlPath {
  private static final String NAME = "[A-Za-z_][\\w.-]*+";
  private static final Pattern PLAIN =
      Pattern.compile("/{0,2}%1$s(//?%1$s){0,30}(/text\\(\\)|/@%1$s)?".formatted(NAME));
  private static final Map<String, String> ENTITIES =
      Map.of("&amp;", "&", "&lt;", "<", "&gt;", ">", "&quot;", "\"", "&apos;", "'");

  /** Of depth, attributes and a name's letters. It is within the JDK's limits. */
  private static final int MOST = 64;

  private final List<String> names = new ArrayList<>();

  /** A bit for each step that may skip levels. */
  private long descends;

  /** What is taken of each element: its text(), an attribute, or if neither the element. */
  private boolean takesText;

  private @Nullable String attribute;

  private PlainXmlPath(String path) {
    for (String step : path.replaceFirst("^/", "").split("/", -1)) {
      if (step.isEmpty()) {
        descends |= 1L << names.size();
      } else if (step.startsWith("@")) {
        attribute = step.substring(1);
      } else if (step.endsWith(")")) {
        takesText = true;
      } else {
        names.add(step);
      }
    }
  }

  static Optional<PlainXmlPath> of(String path) {
    return Optional.of(path).filter(PLAIN.asMatchPredicate()).map(PlainXmlPath::new);
  }

  boolean takesElements() {
    return !takesText && attribute == null;
  }

  /** The text of each node, in the document's order, or null if the document is not plain. */
  @Nullable List<String> find(String xml) {
    var walk = new Walk(xml);
    return !xml.contains("xmlns") && walk.element(1, 0) && walk.at == xml.length()
        ? walk.found
        : null;
  }

  /** Each step says whether what it passed was plain. */
  private final class Walk {
    private final String xml;
    private final List<String> found = new ArrayList<>();
    private final StringBuilder allText = new StringBuilder();
    private int at;

    Walk(String xml) {
      this.xml = xml;
    }

    /** The mask has a bit for each step that this element may take. */
    boolean element(long awaited, int depth) {
      String name = skip("<") ? name() : "";
      long next = awaited & descends;
      for (int step = 0; step < names.size(); step++) {
        next |= names.get(step).equals(name) ? (awaited & (1L << step)) << 1 : 0;
      }
      boolean complete = next >>> names.size() != 0;
      if (name.isEmpty() || depth > MOST || !attributes(complete)) {
        return false;
      }
      int place = found.size();
      int textStart = allText.length();
      boolean plain =
          skip("/>") || (skip(">") && content(next, complete, depth) && skip(name) && skip(">"));
      if (complete && takesElements()) {
        found.add(place, allText.substring(textStart));
      }
      return plain;
    }

    private boolean attributes(boolean complete) {
      List<String> seen = new ArrayList<>();
      while (skip(" ")) {
        String name = name();
        if (name.isEmpty()
            || seen.contains(name)
            || seen.size() > MOST
            || !skip("=\"")
            || !(textBefore('"') instanceof String value)) {
          return false;
        }
        at++;
        seen.add(name);
        if (complete && name.equals(attribute)) {
          found.add(value);
        }
      }
      return true;
    }

    /** Up to the name in the closing tag. */
    private boolean content(long awaited, boolean complete, int depth) {
      while (textBefore('<') instanceof String text) {
        allText.append(takesElements() ? text : "");
        if (complete && takesText && !text.isEmpty()) {
          found.add(text);
        }
        if (skip("</")) {
          return true;
        }
        if (!element(awaited, depth + 1)) {
          break;
        }
      }
      return false;
    }

    private @Nullable String textBefore(char end) {
      int start = at;
      for (; at < xml.length(); at++) {
        char c = xml.charAt(at);
        if (c == end) {
          return decoded(xml.substring(start, at));
        }
        // In an attribute, a line break would become a space.
        if ((c < ' ' && (c != '\n' || end == '"')) || c == '<' || c == '>' || c >= '\uFFFE') {
          break;
        }
      }
      return null;
    }

    private String name() {
      int start = at;
      while (at < xml.length() && at - start < MOST && isOfName(xml.charAt(at), at == start)) {
        at++;
      }
      return xml.substring(start, at);
    }

    private boolean skip(String expected) {
      boolean isThere = xml.startsWith(expected, at);
      at += isThere ? expected.length() : 0;
      return isThere;
    }
  }

  private static boolean isOfName(char c, boolean first) {
    return ((c | 0x20) >= 'a' && (c | 0x20) <= 'z')
        || c == '_'
        || (!first && ((c >= '0' && c <= '9') || c == '-' || c == '.'));
  }

  private static @Nullable String decoded(String text) {
    if (text.indexOf('&') < 0) {
      return text;
    }
    StringBuilder out = new StringBuilder();
    int copied = 0;
    for (int start; (start = text.indexOf('&', copied)) >= 0; ) {
      int end = text.indexOf(';', start) + 1;
      if (end == 0 || !(ENTITIES.get(text.substring(start, end)) instanceof String character)) {
        return null;
      }
      out.append(text, copied, start).append(character);
      copied = end;
    }
    return out + text.substring(copied);
  }
}
