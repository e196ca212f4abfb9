package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;

/**
 * A parameter is text, whose day and hour are those of its own zone. So a client that has a moment
 * gives its type in a further parameter, which no query can name.
 */
public final class ParameterTypes {
  private static final String PREFIX = "daybreak.type.";

  private ParameterTypes() {}

  public static boolean isKey(String name) {
    return name.startsWith(PREFIX);
  }

  static String keyOf(String parameter) {
    return PREFIX + parameter;
  }

  static TypeName named(String type) {
    if (!type.equals("TIMESTAMP") && !type.equals("TIMESTAMPTZ")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "A parameter's type is TIMESTAMP or TIMESTAMPTZ.");
    }
    return new TypeName.Simple(type);
  }
}
