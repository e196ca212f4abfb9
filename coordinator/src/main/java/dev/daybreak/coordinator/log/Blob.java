package dev.daybreak.coordinator.log;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * An encoded value that the log carries without reading it, so that followers never parse a plan.
 *
 * @param bytes null if they were too many for the log, and are in the state store instead
 */
@SuppressWarnings("ArrayRecordComponent") // The digest identifies the bytes.
public record Blob(String digest, byte @Nullable [] bytes) {
  public static Blob of(Object value) {
    byte[] bytes = Stored.encode(value);
    return new Blob(Stored.digest(bytes), bytes);
  }

  /** The bytes that this takes in the log. */
  public int size() {
    return bytes == null ? 0 : bytes.length;
  }

  /** The value of a blob whose bytes are here. */
  public <T> T decode(Class<T> type) {
    return Stored.decode(requireNonNull(bytes), type);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Blob blob && digest.equals(blob.digest);
  }

  @Override
  public int hashCode() {
    return digest.hashCode();
  }

  @Override
  public String toString() {
    return digest;
  }
}
