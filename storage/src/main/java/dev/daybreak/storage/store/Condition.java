package dev.daybreak.storage.store;

/** What must be true of a key for a write to take effect. */
public sealed interface Condition {
  Condition ALWAYS = new Always();
  Condition IF_ABSENT = new IfAbsent();

  /** Replaces whatever is there. */
  record Always() implements Condition {}

  /** {@code If-None-Match: *}. */
  record IfAbsent() implements Condition {}

  /** {@code If-Match}: replaces exactly this version. */
  record IfMatch(String etag) implements Condition {}
}
