package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Decides which places jobs may read and write. Local paths are judged by where they lead. */
public final class PathGuard {
  private static final int MAX_URL_LENGTH = 2048;
  private static final Pattern ODD_SEGMENT = Pattern.compile("//|(^|/)\\.\\.?(/|$)");

  private final List<String> allowed;
  private final List<String> denied;

  /** Takes the local folders that are open, and the places, local or not, that are closed. */
  public PathGuard(List<String> allowed, List<String> denied) {
    this.allowed = allowed.stream().map(PathGuard::configured).toList();
    this.denied = denied.stream().map(PathGuard::configured).toList();
  }

  private static String configured(String url) {
    String whole = ObjectStores.isLocal(url) ? resolve(Path.of(url).toAbsolutePath()) : url;
    return whole.replaceFirst("/+$", "");
  }

  /** Returns the one name of the place, or refuses it. */
  public String check(String url) {
    if (url.length() > MAX_URL_LENGTH || url.chars().anyMatch(Character::isISOControl)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "A location must have at most %d characters, and no control characters."
              .formatted(MAX_URL_LENGTH));
    }
    String place = ObjectStores.isLocal(url) ? local(url) : remote(url);
    if (denied.stream().anyMatch(folder -> holds(folder, place))) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "%s is closed to jobs: it is among the cluster's own files, or the operator has denied it."
              .formatted(url));
    }
    return place;
  }

  /** Refuses a name that {@link #check} returned, if it has since come to lead elsewhere. */
  public void recheck(String place) {
    if (!check(place).equals(place)) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "A part of %s has become a link since the job was submitted. Submit it again."
              .formatted(place));
    }
  }

  private String local(String url) {
    if (!url.startsWith("/")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use '%s': write s3://bucket/key or an absolute path.".formatted(url));
    }
    String place = resolve(Path.of(url));
    if (allowed.stream().noneMatch(folder -> holds(folder, place))) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "%s leads outside the local folders that jobs may use, %s. Ask the operator to allow it."
              .formatted(url, allowed));
    }
    return place;
  }

  private static String remote(String url) {
    // Some stores tidy such keys, which would give one object two names.
    if (ODD_SEGMENT.matcher(url.substring(url.indexOf("://") + "://".length())).find()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use %s: write it without '//', '.' or '..' between slashes.".formatted(url));
    }
    return url;
  }

  private static boolean holds(String folder, String place) {
    return place.startsWith(folder)
        && (place.length() == folder.length() || place.charAt(folder.length()) == '/');
  }

  /** Follows the links in as much of the path as exists. */
  private static String resolve(Path path) {
    Path existing = path;
    Path rest = Path.of("");
    while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
      rest = requireNonNull(existing.getFileName()).resolve(rest);
      existing = requireNonNull(existing.getParent());
    }
    try {
      if (ODD_SEGMENT.matcher(rest.toString()).find()) {
        throw new NoSuchFileException(path.toString());
      }
      return existing.toRealPath().resolve(rest).toString();
    } catch (IOException e) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "Cannot tell where %s leads: a link or folder on the way is missing.".formatted(path),
          e);
    }
  }
}
