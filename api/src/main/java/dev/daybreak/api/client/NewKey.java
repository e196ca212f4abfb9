package dev.daybreak.api.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A key that is made up for one request, however often that is sent. A pool that has been restored
 * takes it, though it refuses other keys that it does not know.
 */
public final class NewKey {
  private final String text = UUID.randomUUID().toString();

  /** The pool's incarnation that a try has named, once one may have acted. Empty for the first. */
  private volatile @Nullable String sentUnder;

  public String text() {
    return text;
  }

  /** Invariant: a key that may have a job names no later incarnation, which may have lost that. */
  String incarnation(String current) {
    return sentUnder instanceof String earlier ? earlier : current;
  }

  void mayHaveActedUnder(String incarnation) {
    sentUnder = incarnation;
  }
}
