package dev.daybreak.api.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A key that is made up for one request, however often that is sent. A pool that has been restored
 * takes it, though it refuses other keys that it does not know.
 */
public final class NewKey {
  private final String text;

  /** The pool's incarnation that a try has named, once one may have acted. Empty for the first. */
  private volatile @Nullable String sentUnder;

  public NewKey() {
    text = UUID.randomUUID().toString();
  }

  /** One that cannot be older than this {@link Client#incarnation}, as a session's is not. */
  public NewKey(String text, String incarnation) {
    this.text = text;
    sentUnder = incarnation;
  }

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
