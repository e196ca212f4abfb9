package dev.daybreak.gateway;

import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Traces;
import org.apache.hive.service.rpc.thrift.TStatus;
import org.apache.hive.service.rpc.thrift.TStatusCode;
import org.slf4j.LoggerFactory;

/**
 * Why a call or a statement has failed, as clients are told. The code is the name of an {@link
 * ErrorCode}.
 */
record Failure(String code, String message) {
  private static final String DESCRIBE = "DESCRIBE ";

  static Failure of(Throwable cause) {
    return switch (cause) {
      case Raised raised -> raised.failure;
      case JobException e -> new Failure(e.code().name(), String.valueOf(e.getMessage()));
      case RefusedException e -> new Failure(e.code(), String.valueOf(e.getMessage()));
      case UnreachableException e ->
          new Failure(ErrorCode.NO_LEADER.name(), String.valueOf(e.getMessage()));
      default -> {
        LoggerFactory.getLogger(Failure.class)
            .error("A SQL client's call failed", Traces.withoutMessages(cause));
        yield new Failure(ErrorCode.INTERNAL_ERROR.name(), "A fault in Daybreak: " + cause);
      }
    };
  }

  /** Carries one out of the work that has met it. */
  static final class Raised extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final transient Failure failure;

    Raised(Failure failure) {
      super(failure.message);
      this.failure = failure;
    }
  }

  boolean is(ErrorCode other) {
    return code.equals(other.name());
  }

  /** It begins as Spark's do, whose names for what is missing dbt and SQLAlchemy look for. */
  String text() {
    return "[%s] %s"
        .formatted(is(ErrorCode.TABLE_NOT_FOUND) ? "TABLE_OR_VIEW_NOT_FOUND" : code, message);
  }

  /** PyHive's dialect of SQLAlchemy knows that a table is missing only by Hive's words. */
  Failure asHiveSaysIt(String sql) {
    return is(ErrorCode.TABLE_NOT_FOUND) && sql.startsWith(DESCRIBE)
        ? new Failure(
            code,
            "%s (SemanticException: Table not found %s)"
                .formatted(message, sql.substring(DESCRIBE.length())))
        : this;
  }

  String sqlState() {
    return switch (code) {
      case "SYNTAX_ERROR" -> "42601";
      case "TABLE_NOT_FOUND" -> "42P01";
      case "UNKNOWN_NAME" -> "42704";
      case "TYPE_MISMATCH" -> "42804";
      case "ACCESS_DENIED" -> "42501";
      case "UNAUTHENTICATED" -> "28000";
      case "NOT_SUPPORTED" -> "0A000";
      case "OVERFLOW" -> "22003";
      case "BAD_CAST" -> "22018";
      case "BAD_DATA" -> "22000";
      case "LIMIT_EXCEEDED" -> "54000";
      case "CANCELLED" -> "HY008";
      case "OUTCOME_UNKNOWN", "KEY_IN_DOUBT" -> "40003";
      default -> "HY000";
    };
  }

  TStatus status() {
    var status = new TStatus(TStatusCode.ERROR_STATUS);
    status.setErrorMessage(text());
    status.setSqlState(sqlState());
    return status;
  }
}
