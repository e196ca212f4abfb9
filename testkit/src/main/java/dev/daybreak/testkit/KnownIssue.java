package dev.daybreak.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.function.Executable;

/** Marks a check as expected to fail, for a bug that docs/known-issues.md lists. */
public final class KnownIssue {
  private KnownIssue() {}

  /**
   * Skips the test if the check fails with a message in which {@code symptom} is found. Any other
   * failure is a broken set-up. A check that passes fails the test, since its bug is then gone.
   */
  public static void shows(String name, String symptom, Executable check) {
    Assertions.assertTrue(listed().contains("`" + name + "`"), name + " is not a listed issue");
    try {
      check.execute();
    } catch (Throwable failure) {
      if (Pattern.compile(symptom, Pattern.DOTALL).matcher(failure.toString()).find()) {
        Assumptions.abort("Known issue: " + name);
      }
      throw new AssertionError("This is not how " + name + " shows", failure);
    }
    Assertions.fail(name + " is fixed. Make this a plain test, and remove its line in the list");
  }

  private static String listed() {
    try {
      return Files.readString(Path.of("..", "docs", "known-issues.md"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
