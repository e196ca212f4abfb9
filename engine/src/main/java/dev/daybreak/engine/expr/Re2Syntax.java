package dev.daybreak.engine.expr;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Rewrites a regular expression of RE2, which DuckDB takes, to mean the same in Java's syntax. */
final class Re2Syntax {
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\^?)([a-z]{1,6}):]");
  private static final Pattern SCRIPT = Pattern.compile("\\\\([pP])\\{(\\w{3,40})}");
  private static final Pattern QUOTED = Pattern.compile("(?s)\\\\Q(.*?)(?:\\\\E|\\z)");
  private static final Pattern REPEAT = Pattern.compile("([*+?]|\\{\\d{1,9}(?:,\\d{0,9})?})(\\??)");
  private static final Pattern ESCAPE =
      Pattern.compile("(?s)\\\\(?:[pPx]\\{[^}]{0,40}}|[pP].|x..|.|\\z)");
  private static final Pattern NAMED_GROUP = Pattern.compile("\\(\\?P?<\\w{1,200}>");
  private static final Pattern FLAGS = Pattern.compile("\\(\\?([ims]{0,3})(?:-([ims]{1,3}))?[:)]");
  private static final Pattern CLASS_START = Pattern.compile("\\[\\^?]?");

  /** Java takes all four for cases of one letter, and RE2 only the first two. */
  private static final String LETTERS_I = "iI\u0131\u0130";

  private record Flags(boolean multiline, boolean anyCase) {}

  private final String source;
  private final boolean endsInLineFeed;
  private final StringBuilder out = new StringBuilder();
  private final EmptyLoops loops = new EmptyLoops();
  private final Deque<Flags> outerFlags = new ArrayDeque<>();
  private Flags flags;
  private int at;
  private Matcher found = REPEAT.matcher("");

  /**
   * @param endsInLineFeed whether it is for texts that do, after which only RE2 starts a line
   * @throws IllegalArgumentException if it has a group or flag that cannot be rewritten
   */
  Re2Syntax(String source, boolean anyCase, boolean endsInLineFeed) {
    this.source = source;
    this.endsInLineFeed = endsInLineFeed;
    this.flags = new Flags(false, anyCase);
    while (at < source.length()) {
      out.append(next());
    }
  }

  /** The expression, for use with UNIX_LINES and UNICODE_CASE. */
  String inJava() {
    return out.toString();
  }

  EmptyLoops loops() {
    return loops;
  }

  /**
   * The members of a class such as {@code [:alpha:]}. Java folds the case of none of its named
   * classes, so they would miss the long s and the Kelvin sign.
   */
  private String members(String name) {
    return switch (name) {
      case "alnum" -> "0-9A-Za-z";
      case "alpha" -> "A-Za-z";
      case "ascii" -> "\\x00-\\x7F";
      case "blank" -> "\\t ";
      case "cntrl" -> "\\x00-\\x1F\\x7F";
      case "digit" -> "0-9";
      case "graph" -> "!-~";
      case "lower" -> flags.anyCase ? "A-Za-z" : "a-z";
      case "print" -> " -~";
      case "punct" -> "!-/:-@\\[-`{-~";
      case "space" -> "\\t-\\r ";
      case "upper" -> flags.anyCase ? "A-Za-z" : "A-Z";
      case "word" -> "0-9A-Za-z_";
      case "xdigit" -> "0-9A-Fa-f";
      default -> throw new IllegalArgumentException("There is no class [:%s:]".formatted(name));
    };
  }

  private String next() {
    if (take(QUOTED)) {
      return part(1)
          .codePoints()
          .mapToObj(each -> atom("\\x{%x}".formatted(each)))
          .collect(Collectors.joining());
    }
    if (take(REPEAT)) {
      loops.repeat(
          part(1).matches("[*?]|\\{0+[,}].*"), part(1).matches("[*+]|.*,}"), !part(2).isEmpty());
      return part(0);
    }
    if (take(CLASS_START)) {
      return atom(restOfClass());
    }
    char next = source.charAt(at);
    if (next == '\\') {
      String escape = escape();
      return escape.matches("\\\\[AzbB]") ? assertion(escape) : atom(escape);
    }
    if (next == '(') {
      return group();
    }
    at++;
    return switch (next) {
      case '|' -> {
        loops.or();
        yield "|";
      }
      case ')' -> {
        if (!outerFlags.isEmpty()) {
          flags = outerFlags.pop();
          loops.close();
        }
        yield ")";
      }
      case '{' -> atom("\\{");
      // Java's $ also matches before a last line feed, and its ^ not on an empty first or last
      // line.
      case '$' -> assertion(flags.multiline ? "$" : "\\z");
      case '^' ->
          assertion(!flags.multiline ? "^" : endsInLineFeed ? "(?:^|\\A|\\z)" : "(?:^|\\A)");
      default -> atom(String.valueOf(next));
    };
  }

  private String assertion(String java) {
    loops.atom(true);
    return java;
  }

  /** What matches one character. In any case, it gets the letters i that RE2 would match. */
  private String atom(String java) {
    loops.atom(false);
    boolean hasLetters = java.length() == 1 ? LETTERS_I.contains(java) : java.length() > 2;
    if (!flags.anyCase || !hasLetters) {
      return java;
    }
    Pattern exact = Pattern.compile(java);
    String own =
        exact.matcher(LETTERS_I).results().map(MatchResult::group).collect(Collectors.joining());
    boolean hasDotted =
        java.startsWith("[^") || java.startsWith("\\P")
            ? own.startsWith("iI")
            : own.startsWith("i") || own.startsWith("I");
    String wanted = (hasDotted ? "iI" : "") + own.replaceAll("[iI]", "");
    return wanted.isEmpty() || wanted.equals(LETTERS_I)
        ? java
        : "(?:[%s&&[^i]]|(?-i:[%s]))".formatted(java, wanted);
  }

  private String escape() {
    if (take(SCRIPT)) {
      return "\\" + part(1) + "{Is" + part(2) + "}";
    }
    if (take(QUOTED)) {
      return Pattern.quote(part(1));
    }
    take(ESCAPE);
    return switch (part(0)) {
      case "\\s" -> "[\\t\\n\\f\\r ]";
      case "\\S" -> "[^\\t\\n\\f\\r ]";
      case "\\w" -> "[" + members("word") + "]";
      case "\\W" -> "[^" + members("word") + "]";
      case "\\v" -> "\\x0B";
      default -> part(0);
    };
  }

  private String restOfClass() {
    StringBuilder java = new StringBuilder(part(0).replace("]", "\\]"));
    for (char next = 0; next != ']' && at < source.length(); ) {
      next = source.charAt(at);
      if (next == '\\') {
        java.append(escape());
      } else if (take(NAMED_CLASS)) {
        java.append('[').append(part(1)).append(members(part(2))).append(']');
      } else {
        java.append(next == '[' || next == '&' ? "\\" : "").append(next);
        at++;
      }
    }
    return java.toString();
  }

  private String group() {
    if (take(FLAGS)) {
      if (part(0).endsWith(":")) {
        outerFlags.push(flags);
        loops.open(false);
      }
      flags = new Flags(isSet("m", flags.multiline), isSet("i", flags.anyCase));
      return part(0);
    }
    outerFlags.push(flags);
    loops.open(true);
    if (!take(NAMED_GROUP) && source.startsWith("?", ++at)) {
      throw new IllegalArgumentException("A group may only set the flags i, m and s, or a name");
    }
    return "(";
  }

  private boolean isSet(String flag, boolean before) {
    return (before || part(1).contains(flag)) && !part(2).contains(flag);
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
