package dev.daybreak.coordinator.submit;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names that users choose. They end up in URLs, logs and metrics, so they are kept plain. */
public final class Names {
  private static final Pattern PLAIN = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.@-]{0,127}");

  private Names() {}

  /** Returns the name of a team, table or node, or refuses it. */
  public static String check(String what, @Nullable String name) {
    if (name == null || !PLAIN.matcher(name).matches()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "A %s's name must be 1 to 128 letters, digits or '_.@-', and not start with '.@-'."
              .formatted(what));
    }
    return name;
  }
}
