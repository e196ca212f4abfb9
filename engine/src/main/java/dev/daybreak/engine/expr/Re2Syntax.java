package dev.daybreak.engine.expr;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites a regular expression of RE2, which DuckDB takes, to mean the same in Java's syntax. */
final class Re2Syntax {
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\^?)([a-z]{1,6}):]");
  private static final Pattern SCRIPT = Pattern.compile("\\\\([pP])\\{(\\w{3,40})}");
  private static final Pattern QUOTED = Pattern.compile("(?s)\\\\Q(.*?)(?:\\\\E|\\z)");
  private static final Pattern REPEAT = Pattern.compile("\\{\\d{1,9}(?:,\\d{0,9})?}");
  private static final Pattern NAMED_GROUP = Pattern.compile("\\(\\?P?<\\w{1,200}>");
  private static final Pattern FLAGS = Pattern.compile("\\(\\?([ims]{0,3})(?:-([ims]{1,3}))?[:)]");
  private static final Pattern CLASS_START = Pattern.compile("\\[\\^?]?");

  private final String source;
  private final StringBuilder out = new StringBuilder();
  private int at;
  private boolean inClass;
  private boolean multiline;
  private final Deque<Boolean> outerMultiline = new ArrayDeque<>();
  private Matcher found = REPEAT.matcher("");

  private Re2Syntax(String source) {
    this.source = source;
  }

  /**
   * The expression, for use with UNIX_LINES and UNICODE_CASE.
   *
   * @throws IllegalArgumentException if it has a group or flag that cannot be rewritten
   */
  static String toJava(String re2) {
    Re2Syntax syntax = new Re2Syntax(re2);
    while (syntax.at < re2.length()) {
      syntax.out.append(
          re2.charAt(syntax.at) == '\\'
              ? syntax.escape()
              : syntax.inClass ? syntax.insideClass() : syntax.outsideClass());
    }
    return syntax.out.toString();
  }

  private String escape() {
    if (take(SCRIPT)) {
      return "\\" + part(1) + "{Is" + part(2) + "}";
    }
    if (take(QUOTED)) {
      return Pattern.quote(part(1));
    }
    int end = Math.min(at + 2, source.length());
    if (source.startsWith("{", end) && "pPx".indexOf(source.charAt(end - 1)) >= 0) {
      end = Math.max(end, source.indexOf('}', end) + 1);
    }
    String escape = source.substring(at, end);
    at = end;
    return switch (escape) {
      case "\\s" -> "[\\t\\n\\f\\r ]";
      case "\\S" -> "[^\\t\\n\\f\\r ]";
      case "\\v" -> "\\x0B";
      default -> escape;
    };
  }

  private String insideClass() {
    if (take(NAMED_CLASS)) {
      String name = part(2);
      String java =
          switch (name) {
            case "word" -> "\\w";
            case "ascii" -> "\\p{ASCII}";
            case "xdigit" -> "\\p{XDigit}";
            default ->
                "\\p{" + name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1) + "}";
          };
      return "[" + part(1) + java + "]";
    }
    char next = source.charAt(at++);
    inClass = next != ']';
    return next == '[' || next == '&' ? "\\" + next : String.valueOf(next);
  }

  private String outsideClass() {
    char next = source.charAt(at);
    if (next == '(') {
      return group();
    }
    if (next == '[' && take(CLASS_START)) {
      inClass = true;
      return part(0).replace("]", "\\]");
    }
    if (next == '{' && take(REPEAT)) {
      return part(0);
    }
    at++;
    if (next == ')' && !outerMultiline.isEmpty()) {
      multiline = outerMultiline.pop();
    }
    return switch (next) {
      case '{' -> "\\{";
      // Java's $ also matches before a last line feed, and its ^ not on an empty first line.
      case '$' -> multiline ? "$" : "\\z";
      case '^' -> multiline ? "(?:^|\\A)" : "^";
      default -> String.valueOf(next);
    };
  }

  private String group() {
    if (take(FLAGS)) {
      if (part(0).endsWith(":")) {
        outerMultiline.push(multiline);
      }
      multiline = (multiline || part(1).contains("m")) && !part(2).contains("m");
      return part(0);
    }
    outerMultiline.push(multiline);
    if (!take(NAMED_GROUP) && source.startsWith("?", ++at)) {
      throw new IllegalArgumentException("A group may only set the flags i, m and s, or a name");
    }
    return "(";
  }

  /** A group of the last token, or nothing if it had none. */
  private String part(int group) {
    return Objects.requireNonNullElse(found.group(group), "");
  }

  private boolean take(Pattern token) {
    found = token.matcher(source).region(at, source.length());
    boolean taken = found.lookingAt();
    at = taken ? found.end() : at;
    return taken;
  }
}
