package dev.daybreak.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.protobuf.Any;
import com.google.rpc.ErrorInfo;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Traces;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Tells a client of a failure as Spark would, so that it raises its usual exception. */
final class Failures {
  static final String ANALYSIS = "org.apache.spark.sql.AnalysisException";
  static final String GENERAL = "org.apache.spark.SparkException";

  /** A status travels twice in the trailers, of which clients take 8 KiB. */
  private static final int MAX_MESSAGE_BYTES = 1400;

  private static final Pattern PLACED =
      Pattern.compile("(?s)Line \\d+, column \\d+: (.*)\\n([^\\n]*)\\n *\\^");

  /** An excerpt of the statement that carries a plan, which means nothing to its user. */
  private static final Pattern CARRIER =
      Pattern.compile(
          "^ *$|dataframe(_column)?\\(|[\\w+/=]{40}|', '[A-Z]+'\\)|^ *INSERT OVERWRITE DIRECTORY");

  /** Programs look for these in a message. */
  private static final Map<String, String> SPARKS_WORDS =
      Map.of(
          "PATH_NOT_FOUND",
          "Path does not exist. ",
          "TABLE_OR_VIEW_NOT_FOUND",
          "The table or view cannot be found. ");

  /** By error condition. */
  private static final Map<String, String> SQL_STATES =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "AMBIGUOUS_REFERENCE=42704 ARITHMETIC_OVERFLOW=22003 CANNOT_PARSE_TIMESTAMP=22007"
                  + " CAST_INVALID_INPUT=22018 DATATYPE_MISMATCH=42K09 DIVIDE_BY_ZERO=22012"
                  + " PARSE_SYNTAX_ERROR=42601 PATH_ALREADY_EXISTS=42K04 PATH_NOT_FOUND=42K03"
                  + " TABLE_OR_VIEW_ALREADY_EXISTS=42P07 TABLE_OR_VIEW_NOT_FOUND=42P01"
                  + " UNRESOLVED_COLUMN.WITH_SUGGESTION=42703 UNRESOLVED_ROUTINE=42883"
                  + " UNSUPPORTED_FEATURE=0A000");

  private Failures() {}

  /**
   * For a job that has run. A program that catches an AnalysisException expects no fault of its
   * data.
   */
  static StatusRuntimeException ofRows(String code, String message) {
    if (!code.equals("INVALID_ARGUMENT") || message.contains("Division by zero")) {
      return of(code, message);
    }
    if (message.contains("is outside its array")) {
      return named("java.lang.ArrayIndexOutOfBoundsException", "INVALID_ARRAY_INDEX", message);
    }
    return message.matches("(?s)Cannot compute \\w*(date|time).*")
        ? named("java.time.DateTimeException", "CANNOT_PARSE_TIMESTAMP", message)
        : named("org.apache.spark.SparkRuntimeException", code, message);
  }

  static StatusRuntimeException busy() {
    return Status.UNAVAILABLE.withDescription("The coordinator is busy.").asRuntimeException();
  }

  static StatusRuntimeException of(Throwable cause) {
    return switch (cause) {
      case StatusRuntimeException told -> told;
      case UnreachableException e ->
          Status.UNAVAILABLE
              .withDescription(shortened(String.valueOf(e.getMessage())))
              .asRuntimeException();
      case JobException e -> of(e.code().name(), String.valueOf(e.getMessage()));
      case RefusedException e -> of(e.code(), String.valueOf(e.getMessage()));
      case StackOverflowError _ -> of(ErrorCode.LIMIT_EXCEEDED.name(), "The plan nests too deep.");
      default -> {
        LoggerFactory.getLogger(Failures.class)
            .error("A call of Spark Connect failed", Traces.withoutMessages(cause));
        yield of(ErrorCode.INTERNAL_ERROR.name(), "A fault in Daybreak: " + cause);
      }
    };
  }

  /** Takes the name of an {@link ErrorCode}. */
  static StatusRuntimeException of(String code, String written) {
    String message =
        written
            .replaceAll("#\\d+_\\d+\\.", "")
            .replaceFirst(
                "is ambiguous\\. Write ([^\\n]+?)( or \\1)+\\.",
                "is ambiguous. Give each DataFrame an alias, and write that before the name.");
    Matcher placed = PLACED.matcher(message);
    if (placed.matches() && CARRIER.matcher(requireNonNull(placed.group(2))).find()) {
      message = requireNonNull(placed.group(1));
    }
    return switch (code) {
      case "SYNTAX_ERROR" ->
          named(
              "org.apache.spark.sql.catalyst.parser.ParseException", "PARSE_SYNTAX_ERROR", message);
      case "UNKNOWN_NAME" ->
          named(
              ANALYSIS,
              message.contains("There is no table")
                  ? "TABLE_OR_VIEW_NOT_FOUND"
                  : message.contains("There is no function")
                      ? "UNRESOLVED_ROUTINE"
                      : message.contains("is ambiguous")
                          ? "AMBIGUOUS_REFERENCE"
                          : "UNRESOLVED_COLUMN.WITH_SUGGESTION",
              message);
      case "TABLE_NOT_FOUND" ->
          named(
              ANALYSIS,
              message.contains("There is no file")
                  ? "PATH_NOT_FOUND"
                  : message.contains("has no schema")
                      ? "SCHEMA_NOT_FOUND"
                      : "TABLE_OR_VIEW_NOT_FOUND",
              message);
      case "OUTPUT_EXISTS" ->
          named(
              ANALYSIS,
              message.matches("(?is).*(folder|directory).*")
                  ? "PATH_ALREADY_EXISTS"
                  : message.contains("is a schema")
                      ? "SCHEMA_ALREADY_EXISTS"
                      : "TABLE_OR_VIEW_ALREADY_EXISTS",
              message);
      case "TYPE_MISMATCH" -> named(ANALYSIS, "DATATYPE_MISMATCH", message);
      case "INVALID_ARGUMENT" ->
          message.contains("Division by zero")
              ? named("java.lang.ArithmeticException", "DIVIDE_BY_ZERO", message)
              : named(ANALYSIS, code, message);
      case "NOT_SUPPORTED" ->
          named("java.lang.UnsupportedOperationException", "UNSUPPORTED_FEATURE", message);
      case "OVERFLOW" -> named("java.lang.ArithmeticException", "ARITHMETIC_OVERFLOW", message);
      case "BAD_CAST" ->
          message.matches("(?s)Cannot cast the (\\w*INT|DECIMAL|DOUBLE|FLOAT).*")
              ? named("java.lang.ArithmeticException", "CAST_OVERFLOW", message)
              : named(
                  message.matches("(?s).*' to (DATE|TIMESTAMP).*")
                      ? "java.time.DateTimeException"
                      : "java.lang.NumberFormatException",
                  "CAST_INVALID_INPUT",
                  message);
      case "BAD_DATA" -> named("org.apache.spark.SparkRuntimeException", code, message);
      case "FUNCTION_FAILED" -> named("org.apache.spark.api.python.PythonException", code, message);
      case "CANCELLED" -> named(GENERAL, "OPERATION_CANCELED", message);
      case "UNAUTHENTICATED" ->
          Status.UNAUTHENTICATED.withDescription(shortened(message)).asRuntimeException();
      default -> named(GENERAL, code, message);
    };
  }

  /** Takes the class of Spark's exception, and its error condition. */
  static StatusRuntimeException named(String exception, String condition, String message) {
    var info =
        ErrorInfo.newBuilder()
            .setReason(exception)
            .setDomain("org.apache.spark")
            .putMetadata("classes", "[\"" + exception + "\"]")
            .putMetadata("errorClass", condition);
    if (SQL_STATES.get(condition) instanceof String state) {
      info.putMetadata("sqlState", state);
    }
    return StatusProto.toStatusRuntimeException(
        com.google.rpc.Status.newBuilder()
            .setCode(Status.Code.INTERNAL.value())
            .setMessage(
                shortened(
                    "[" + condition + "] " + SPARKS_WORDS.getOrDefault(condition, "") + message))
            .addDetails(Any.pack(info.build()))
            .build());
  }

  private static String shortened(String message) {
    byte[] bytes = message.getBytes(UTF_8);
    return new String(bytes, 0, Math.min(bytes.length, MAX_MESSAGE_BYTES), UTF_8);
  }
}
