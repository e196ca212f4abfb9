package dev.daybreak.sql;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.List;

/** A refusal that points at a place in the SQL text. */
public final class SqlException extends JobException {
  private static final long serialVersionUID = 1;

  private final int line;
  private final int column;
  private final transient List<String> suggestions;

  public SqlException(
      ErrorCode code, String message, int line, int column, List<String> suggestions) {
    super(code, message);
    this.line = line;
    this.column = column;
    this.suggestions = suggestions;
  }

  /** The same refusal, with a further line. */
  SqlException advising(String advice) {
    return new SqlException(code(), getMessage() + "\n" + advice, line, column, suggestions);
  }

  /** Counted from 1. */
  public int line() {
    return line;
  }

  /** Counted from 1. */
  public int column() {
    return column;
  }

  /** Names that are near a mistyped one, the nearest first. */
  public List<String> suggestions() {
    return suggestions;
  }
}
