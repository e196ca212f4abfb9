package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a job's current attempt at its output, and of what earlier ones left.
 *
 * @param id null until an upload is open
 * @param etags empty until it is decided to publish this attempt
 * @param committing whether that has been decided of any attempt
 * @param replaces the ETag that the key must have; null if it must be free
 * @param abandoned the uploads of earlier attempts that have yet to be aborted
 * @param afterDoubt whether a call to open one had an outcome that the log does not know
 */
public record Upload(
    int attempt,
    @Nullable String id,
    List<String> etags,
    boolean committing,
    @Nullable String replaces,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> abandoned,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean afterDoubt) {

  static Upload first(@Nullable String replaces) {
    return new Upload(0, null, List.of(), false, replaces, List.of(), false);
  }

  /** Whether some leader, even a deposed one, may publish this attempt at any moment. */
  public boolean publishable() {
    return !etags.isEmpty();
  }

  Upload opened(String uploadId, boolean doubt) {
    return new Upload(
        attempt, uploadId, etags, committing, replaces, abandoned, afterDoubt || doubt);
  }

  Upload decided(List<String> parts) {
    return new Upload(attempt, id, parts, true, replaces, abandoned, afterDoubt);
  }

  Upload next(boolean keyAbsent, boolean leftOpen) {
    List<String> left =
        Stream.concat(abandoned.stream(), Stream.ofNullable(leftOpen ? id : null)).toList();
    return new Upload(
        attempt + 1, null, List.of(), committing, keyAbsent ? null : replaces, left, afterDoubt);
  }

  Upload closed(boolean published) {
    return new Upload(attempt, id, List.of(), committing || published, null, abandoned, afterDoubt);
  }
}
