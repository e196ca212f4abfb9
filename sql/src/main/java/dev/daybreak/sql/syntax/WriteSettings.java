package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.DeclaredFormat;
import dev.daybreak.plan.table.GuessedTypes;
import java.util.Optional;
import java.util.function.Function;

/**
 * The settings that decide how rows are inserted.
 *
 * @param dynamic whether INSERT OVERWRITE replaces only the partitions that get rows
 * @param lenient whether any value that can be cast may be stored, as null if that fails
 * @param format of the table
 */
public record WriteSettings(
    boolean dynamic, boolean lenient, DeclaredFormat format, GuessedTypes guessed) {
  static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";
  static final String ASSIGNMENT = "spark.sql.storeAssignmentPolicy";

  /** Takes what SET has given. */
  public static WriteSettings of(Function<String, Optional<String>> settings) {
    return new WriteSettings(
        isSecond(OVERWRITE_MODE, settings, "static", "dynamic"),
        isSecond(ASSIGNMENT, settings, "ANSI", "LEGACY"),
        DeclaredFormat.ICEBERG,
        GuessedTypes.NONE);
  }

  private static boolean isSecond(
      String name, Function<String, Optional<String>> settings, String usual, String other) {
    String value = settings.apply(name).orElse(usual);
    if (!NameCase.same(value, usual) && !NameCase.same(value, other)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "%s can be %s or %s.".formatted(name, usual, other));
    }
    return NameCase.same(value, other);
  }
}
