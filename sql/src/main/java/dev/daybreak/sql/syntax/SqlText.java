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
import org.apache.commons.text.similarity.LevenshteinDistance;

/** The text of a query, for errors that point into it. */
public record SqlText(String sql) {
  private static final int EXCERPT_MARGIN = 60;
  private static final int MAX_SUGGESTIONS = 3;

  public SqlException error(ErrorCode code, Syntax node, String message) {
    return error(code, node.at(), message, List.of());
  }

  SqlException error(ErrorCode code, Position position, String message) {
    return error(code, position, message, List.of());
  }

  private SqlException error(
      ErrorCode code, Position position, String message, List<String> suggestions) {
    int line = line(position);
    int column = column(position);
    String located =
        "Line %d, column %d: %s\n%s".formatted(line, column, message, excerpt(line, column));
    return new SqlException(code, located, line, column, suggestions);
  }

  /** A refusal of SQL that is valid elsewhere. */
  public SqlException unsupported(Syntax node, String what) {
    return unsupported(node.at(), what);
  }

  SqlException unsupported(Position position, String what) {
    return error(ErrorCode.NOT_SUPPORTED, position, what + " is not supported.");
  }

  SqlException malformed(Position position, String message) {
    return error(ErrorCode.SYNTAX_ERROR, position, message);
  }

  /** Says that a name is not among the known ones, and which of them are near it. */
  public SqlException unknown(Syntax node, String what, String name, Collection<String> known) {
    return unknown(node.at(), what, name, known);
  }

  SqlException unknown(Position position, String what, String name, Collection<String> known) {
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
    boolean quoted = what.equals("column") && sql.startsWith("\"", position.offset());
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
  public <T> T at(Syntax node, Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException located) {
      throw located;
    } catch (JobException e) {
      throw error(e.code(), node, e.getMessage());
    }
  }

  /** Whether the failure is at the start of the node. */
  public boolean pointsAt(SqlException failure, Syntax node) {
    return column(node.at()) == failure.column() && line(node.at()) == failure.line();
  }

  int line(Position position) {
    return (int) (sql.substring(0, offsetOf(position)) + " ").lines().count();
  }

  int column(Position position) {
    int offset = offsetOf(position);
    return offset - Math.max(sql.lastIndexOf('\n', offset - 1), sql.lastIndexOf('\r', offset - 1));
  }

  private String excerpt(int line, int column) {
    String text = sql.lines().skip(line - 1).findFirst().orElse("").replace('\t', ' ');
    int at = Math.min(column - 1, text.length());
    int from = Math.max(0, at - EXCERPT_MARGIN);
    int to = Math.min(text.length(), at + EXCERPT_MARGIN);
    return "  " + text.substring(from, to) + "\n  " + " ".repeat(at - from) + "^";
  }

  /** A check of a whole query may blame a part of a view, which has a text of its own. */
  private int offsetOf(Position position) {
    return Math.min(position.offset(), sql.length());
  }
}
