package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.SqlException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** The text of a query, for errors that point into it. */
public record SqlText(String sql) {
  private static final int EXCERPT_MARGIN = 60;
  private static final int MAX_SUGGESTIONS = 3;

  public SqlException error(ErrorCode code, SqlNode node, String message) {
    return error(code, node.getParserPosition(), message, List.of());
  }

  SqlException error(ErrorCode code, SqlParserPos position, String message) {
    return error(code, position, message, List.of());
  }

  private SqlException error(
      ErrorCode code, SqlParserPos position, String message, List<String> suggestions) {
    int line = Math.max(1, position.getLineNum());
    int column = Math.max(1, position.getColumnNum());
    String located =
        "Line %d, column %d: %s\n%s".formatted(line, column, message, excerpt(line, column));
    return new SqlException(code, located, line, column, suggestions);
  }

  /** A refusal of SQL that is valid elsewhere. */
  public SqlException unsupported(SqlNode node, String what) {
    return error(ErrorCode.NOT_SUPPORTED, node, what + " is not supported.");
  }

  /** Says that a name is not among the known ones, and which of them are near it. */
  public SqlException unknown(SqlNode node, String what, String name, Collection<String> known) {
    return unknown(node.getParserPosition(), what, name, known);
  }

  SqlException unknown(SqlParserPos position, String what, String name, Collection<String> known) {
    LevenshteinDistance distance = new LevenshteinDistance(Math.max(2, name.length() / 2));
    ToIntFunction<String> toName = other -> distance.apply(Names.fold(name), Names.fold(other));
    List<String> near =
        known.stream()
            .distinct()
            .filter(
                other ->
                    toName.applyAsInt(other) >= 0
                        || Names.fold(name).endsWith("." + Names.fold(other)))
            .sorted(Comparator.comparingInt(toName).thenComparing(Comparator.naturalOrder()))
            .limit(MAX_SUGGESTIONS)
            .toList();
    // To Spark, text in double quotes is a string.
    boolean quoted =
        what.equals("column") && characterAt(position.getLineNum(), position.getColumnNum()) == '"';
    String hint =
        near.isEmpty()
            ? (quoted ? " Text takes single quotes." : "")
            : near.stream().collect(Collectors.joining("\", \"", " Did you mean \"", "\"?"));
    return error(
        ErrorCode.UNKNOWN_NAME,
        position,
        "There is no %s \"%s\".%s".formatted(what, name, hint),
        near);
  }

  /** Runs a step that knows no positions, and points its errors at the node. */
  public <T> T at(SqlNode node, Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException located) {
      throw located;
    } catch (JobException e) {
      throw error(e.code(), node, e.getMessage());
    }
  }

  /** Whether a literal stands where the text has {@code $name}. */
  public boolean isParameter(SqlNode literal) {
    SqlParserPos at = literal.getParserPosition();
    return characterAt(at.getLineNum(), at.getColumnNum()) == '$'
        && characterAt(at.getLineNum(), at.getColumnNum() + 1) != '$';
  }

  /** Or a space, if the line is shorter. */
  char characterAt(int line, int column) {
    String text = sql.lines().skip(Math.max(0, line - 1)).findFirst().orElse("");
    return column >= 1 && column <= text.length() ? text.charAt(column - 1) : ' ';
  }

  private String excerpt(int line, int column) {
    String text = sql.lines().skip(line - 1).findFirst().orElse("").replace('\t', ' ');
    int at = Math.min(column - 1, text.length());
    int from = Math.max(0, at - EXCERPT_MARGIN);
    int to = Math.min(text.length(), at + EXCERPT_MARGIN);
    return "  " + text.substring(from, to) + "\n  " + " ".repeat(at - from) + "^";
  }
}
