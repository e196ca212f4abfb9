package dev.daybreak.connect;

import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.Trees;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes a client's names and strings into a statement, where they stay names and strings. */
final class Sql {
  private Sql() {}

  /** A dollar is escaped, since it could start a variable. */
  static String text(String value) {
    return "'" + value.replace("\\", "\\\\").replace("'", "\\'").replace("$", "\\u0024") + "'";
  }

  static String word(String name) {
    if (name.contains("${")) {
      throw Messages.unsupported("A name with ${ in it");
    }
    return "`" + name.replace("`", "``") + "`";
  }

  /** The name of a format or a transform, which takes no quotes. */
  static String keyword(String name) {
    if (!name.matches("[A-Za-z]\\w*")) {
      throw Messages.unsupported("The format or transform " + name);
    }
    return name;
  }

  /** Takes a name with any dots and backticks. */
  static String name(String written) {
    return Trees.partsOf(written).stream().map(Sql::word).collect(Collectors.joining("."));
  }

  static String words(List<String> names) {
    return names.stream().map(Sql::word).collect(Collectors.joining(", ", "(", ")"));
  }

  /** Such as {@code OPTIONS ('a' = 'b')} with a space before it, or nothing if there are none. */
  static String properties(String keyword, Map<String, String> all) {
    return all.isEmpty()
        ? ""
        : new TreeMap<>(all)
            .entrySet().stream()
                .map(each -> text(each.getKey()) + " = " + text(each.getValue()))
                .collect(Collectors.joining(", ", " " + keyword + " (", ")"));
  }
}
