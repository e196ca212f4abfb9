package dev.daybreak.reference;

import dev.daybreak.testkit.DuckDb;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites a {@link RandomQueries random query} so that DuckDB gives its exact answer. In a set
 * operation DuckDB rounds a decimal to the scale of the other side's, if that has 38 digits. A cast
 * of the coarser side keeps every value. Only DuckDB's own types decide the casts.
 */
final class UnroundedSets {
  private static final Pattern OPERATION =
      Pattern.compile("\\)\n(?:UNION|INTERSECT|EXCEPT)(?: ALL)? \\(");
  private static final Pattern TEXT = Pattern.compile("'[^']*'");
  private static final Pattern DECIMAL = Pattern.compile(" DECIMAL\\((\\d+),(\\d+)\\)$");

  private UnroundedSets() {}

  static String of(DuckDb db, String sql) {
    if (!sql.startsWith("WITH ")) {
      return of(db, "", sql);
    }
    int body = partner(withoutTexts(sql), sql.indexOf('('), 1) + 1;
    String with = of(db, "", sql.substring(0, body));
    return with + of(db, with, sql.substring(body));
  }

  private static String withoutTexts(String sql) {
    return TEXT.matcher(sql).replaceAll(text -> " ".repeat(text.group().length()));
  }

  /**
   * @param with the statement's WITH clause, without which a side that reads it has no types
   */
  private static String of(DuckDb db, String with, String sql) {
    String bare = withoutTexts(sql);
    Matcher operation = OPERATION.matcher(bare);
    // The widest operation holds all the others, or stands beside them.
    int start = 0;
    int end = 0;
    int leftEnd = 0;
    int rightStart = 0;
    while (operation.find()) {
      int from = partner(bare, operation.start(), -1) + 1;
      int to = partner(bare, operation.end() - 1, 1);
      if (to - from > end - start) {
        start = from;
        end = to;
        leftEnd = operation.start();
        rightStart = operation.end();
      }
    }
    if (end == 0) {
      return sql;
    }
    String left = of(db, with, sql.substring(start, leftEnd));
    String right = of(db, with, sql.substring(rightStart, end));
    return of(db, with, sql.substring(0, start))
        + widened(db, with, left, right)
        + sql.substring(leftEnd, rightStart)
        + widened(db, with, right, left)
        + of(db, with, sql.substring(end));
  }

  private static int partner(String sql, int parenthesis, int step) {
    int depth = 0;
    for (int at = parenthesis; ; at += step) {
      depth += sql.charAt(at) == '(' ? 1 : sql.charAt(at) == ')' ? -1 : 0;
      if (depth == 0) {
        return at;
      }
    }
  }

  private static String widened(DuckDb db, String with, String side, String other) {
    List<String> columns;
    List<String> others;
    try {
      columns = db.columns(with + " FROM (" + side + ")");
      others = db.columns(with + " FROM (" + other + ")");
    } catch (IllegalStateException e) {
      // A side that reads an outer query has no types of its own.
      return side;
    }
    List<String> casts = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      Matcher own = DECIMAL.matcher(columns.get(i));
      Matcher beside = DECIMAL.matcher(others.get(i));
      if (own.find() && beside.find()) {
        int digits = Integer.parseInt(own.group(1)) - Integer.parseInt(own.group(2));
        int scale = Integer.parseInt(beside.group(2));
        if (scale > Integer.parseInt(own.group(2)) && digits + scale > 38) {
          String name = columns.get(i).substring(0, own.start());
          casts.add("\"%1$s\"::DECIMAL(38, %2$d) AS \"%1$s\"".formatted(name, scale));
        }
      }
    }
    return casts.isEmpty()
        ? side
        : "SELECT * REPLACE (%s) FROM (%s)".formatted(String.join(", ", casts), side);
  }
}
