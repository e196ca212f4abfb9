package dev.daybreak.engine.expr;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites a regular expression of Trino to mean the same in Java's syntax. There the classes of
 * POSIX, case and {@code \b} know Unicode, while {@code \w}, {@code \d} and {@code \s} are ASCII.
 */
final class TrinoSyntax {
  private static final Pattern TOKEN =
      Pattern.compile("(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\.|\\[:(\\^?)([a-z]{1,6}):]|\\[\\^?]?|]");

  private TrinoSyntax() {}

  /** The expression, for use with UNICODE_CHARACTER_CLASS. */
  static String toJava(String trino) {
    StringBuilder out = new StringBuilder();
    int classes = 0;
    Matcher found = TOKEN.matcher(trino);
    while (found.find()) {
      String token = trino.substring(found.start(), found.end());
      String name = found.group(2);
      found.appendReplacement(out, "");
      if (name != null) {
        out.append(classes == 0 ? token : "[" + found.group(1) + namedClass(name) + "]");
      } else {
        classes = Math.max(0, classes + (token.startsWith("[") ? 1 : token.equals("]") ? -1 : 0));
        out.append(inAscii(token));
      }
    }
    return found.appendTail(out).toString();
  }

  private static String inAscii(String token) {
    return switch (token) {
      case "\\w" -> "[a-zA-Z0-9_]";
      case "\\W" -> "[^a-zA-Z0-9_]";
      case "\\d" -> "[0-9]";
      case "\\D" -> "[^0-9]";
      case "\\s" -> "[\\t-\\r ]";
      case "\\S" -> "[^\\t-\\r ]";
      default -> token;
    };
  }

  /** A class such as {@code [:alpha:]}, as it stands between brackets in Java. */
  private static String namedClass(String name) {
    return switch (name) {
      case "word" -> "\\w";
      case "ascii" -> "\\p{ASCII}";
      case "xdigit" -> "\\p{XDigit}";
      default -> "\\p{" + name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1) + "}";
    };
  }
}
