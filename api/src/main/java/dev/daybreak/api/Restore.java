package dev.daybreak.api;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The pool's last restore, in which it may have forgotten jobs and their keys.
 *
 * @param incarnation a random name, by which a client says that it has made a key up since
 * @param reopened the teams whose unknown keys are taken again, or {@link #ALL_TEAMS}
 */
public record Restore(String incarnation, Instant at, List<String> reopened) {
  public static final String ALL_TEAMS = "*";

  public boolean hasReopened(String team) {
    return reopened.contains(team) || reopened.contains(ALL_TEAMS);
  }

  public Restore reopening(String team) {
    return new Restore(
        incarnation,
        at,
        Stream.concat(reopened.stream(), Stream.of(team)).distinct().sorted().toList());
  }
}
