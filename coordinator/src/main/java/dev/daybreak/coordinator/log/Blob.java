package dev.daybreak.coordinator.log;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.wire.Transport;
import org.jspecify.annotations.Nullable;

/**
 * An encoded value that the log carries without reading it, so that followers never parse a plan.
 *
 * @param bytes null if they were too many for the log, and are in the state store instead
 * @param plainBytes the size before compression; zero if version 0.1.0 made it
 * @param engine the protocol of the version that made it, whose meanings a plan has; null up to
 *     0.4.0
 */
@SuppressWarnings("ArrayRecordComponent") // The digest identifies the bytes.
public record Blob(
    String digest,
    byte @Nullable [] bytes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long plainBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer engine) {
  /** One of a version up to 0.4.0. */
  public Blob(String digest, byte @Nullable [] bytes, long plainBytes) {
    this(digest, bytes, plainBytes, null);
  }

  public static Blob of(Object value) {
    Stored.Packed packed = Stored.pack(value);
    return new Blob(
        Stored.digest(packed.bytes()), packed.bytes(), packed.plainBytes(), Transport.ENGINE);
  }

  /** The same, with its bytes in the state store. */
  public Blob elsewhere() {
    return new Blob(digest, null, plainBytes, engine);
  }

  /** Whether a version made it in which SQL may have meant something else. */
  public boolean outdated() {
    return engine == null || engine != Transport.ENGINE;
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
