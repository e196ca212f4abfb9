package dev.daybreak.coordinator.trails;

import static java.util.Objects.requireNonNull;

import dev.daybreak.storage.store.ObjectStore;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One object of a trail. The first is {@code SHARD/SCOPE/SECONDS.JOB}, and each later one adds
 * {@code .JOB.ATTEMPT.TAG} to that name.
 *
 * @param owner the job or script whose trail it is
 * @param announcement null for the first
 */
record TrailObject(
    String url, Instant submitted, String owner, @Nullable Announcement announcement) {
  static final int SHARDS = 256;

  private static final Pattern NAME =
      Pattern.compile(".*/(\\d{1,12})\\.([^./]+)(?:\\.([^./]+)\\.(\\d{1,9})\\.([^./]+))?");

  /** Takes a scope in hexadecimal. */
  static String firstPath(String scope, Instant submitted, String owner) {
    return String.join(
        "/",
        scope.substring(0, 2),
        scope.substring(2, 32),
        submitted.getEpochSecond() + "." + owner);
  }

  /** What {@link #firstPath} gave, without a pool's folder before it. */
  static String withoutPrefix(String path) {
    return path.replaceFirst("^[^/]+/(?=[^/]+/[^/]+/)", "");
  }

  static String pathOfShard(int shard) {
    return "%02x/".formatted(shard);
  }

  static String urlOf(String first, Announcement commit) {
    return first + "." + commit.job() + "." + commit.attempt() + "." + commit.tag();
  }

  /** In the order of their names, so a trail's first object comes before its others. */
  static Stream<TrailObject> in(ObjectStore store, String folder) {
    return store.list(folder, Integer.MAX_VALUE).stream()
        .map(object -> NAME.matcher(object.url()))
        .filter(Matcher::matches)
        .map(TrailObject::of);
  }

  private static TrailObject of(Matcher name) {
    return new TrailObject(
        requireNonNull(name.group()),
        Instant.ofEpochSecond(Long.parseLong(requireNonNull(name.group(1)))),
        requireNonNull(name.group(2)),
        name.group(3) instanceof String job
            ? new Announcement(
                job, Integer.parseInt(requireNonNull(name.group(4))), requireNonNull(name.group(5)))
            : null);
  }
}
