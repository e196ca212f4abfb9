package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Grants;
import dev.daybreak.coordinator.witness.MarkFolder;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.table.Glob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which places jobs may read and write. Local paths are judged by where they lead. */
public final class PathGuard {
  private static final int MAX_URL_LENGTH = 2048;
  private static final Pattern ODD_SEGMENT = Pattern.compile("//|(^|/)\\.\\.?(/|$)");

  private static final Pattern IN_BUCKET = Pattern.compile("s3://[^/].*");

  private final List<String> allowed;
  private final List<String> denied;
  private final List<String> deniedGlobs;

  /** Takes the local folders that are open, and the places, local or not, that are closed. */
  public PathGuard(List<String> allowed, List<String> denied) {
    this.allowed = allowed.stream().map(PathGuard::configured).toList();
    this.denied = denied.stream().map(PathGuard::configured).toList();
    deniedGlobs = this.denied.stream().filter(ObjectStores.WILDCARD.asPredicate()).toList();
  }

  /** The local folders that are open, by their real paths. */
  public List<String> allowed() {
    return allowed;
  }

  /** The one name of a place that the pool's file names. */
  public static String configured(String url) {
    String whole = ObjectStores.isLocal(url) ? resolve(Path.of(url).toAbsolutePath()) : url;
    return withoutLastSlash(canonical(whole));
  }

  /** Refuses an entry of {@code denied} that no job's path could lie below. */
  public static void checkDenied(String url) {
    String place = withoutLastSlash(canonical(url));
    boolean named =
        ObjectStores.isLocal(place)
            ? place.startsWith("/")
            : IN_BUCKET.matcher(place).matches()
                && !ODD_SEGMENT.matcher(place.substring("s3://".length())).find();
    if (!named
        || place.contains("*")
        || !place.equals(place.strip())
        || place.chars().anyMatch(Character::isISOControl)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The denied folder '%s' would close nothing. Write s3://bucket/folder or an absolute path, with no '*', '//', '.' or '..' as a part. All that is below it is included."
              .formatted(url));
    }
  }

  private static String withoutLastSlash(String url) {
    return url.replaceFirst("(?<=.)/+$", "");
  }

  /** Returns the one name of a folder that can be granted, or refuses it. */
  public String checkFolder(String url) {
    String place = check(url);
    if (!ObjectStores.isLocal(place) && !IN_BUCKET.matcher(place).matches()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use '%s': write s3://bucket/folder or an absolute path.".formatted(url));
    }
    if (place.contains("*")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use %s: name a folder, not a glob. All that is below it is included."
              .formatted(url));
    }
    return withoutLastSlash(place);
  }

  /** Returns the one name of a place to read, or refuses it. An operator has no grants. */
  public String checkRead(String url, @Nullable Grants grants) {
    return IcebergUrl.moved(
        url, place -> grants == null ? check(place) : checkGranted(place, grants.read(), "read"));
  }

  /** The same for a file that a listing found, whose name may have any characters. */
  String checkListed(String url, @Nullable Grants grants) {
    return grants == null ? checkAnyName(url) : checkAnyName(url, grants.read(), "read");
  }

  /** Returns the one name of a place to write, or refuses it. An operator has no grants. */
  public String checkWrite(String url, @Nullable Grants grants) {
    return IcebergUrl.moved(
        url, place -> grants == null ? check(place) : checkGranted(place, grants.write(), "write"));
  }

  private String checkGranted(String url, List<String> granted, String right) {
    requirePlain(url);
    return checkAnyName(url, granted, right);
  }

  // Invariant: the refusal is the same whatever is at the place, and names nothing beyond a link.
  // A grant is never resolved again, so turning its folder into a link does not move it.
  private String checkAnyName(String url, List<String> granted, String right) {
    String place = placeIfAny(url);
    if (place != null && Grants.anyHolds(granted, place)) {
      return requireOpen(url, place);
    }
    throw new JobException(
        ErrorCode.ACCESS_DENIED,
        "This team may not %s %s: it leads outside the team's grants. An operator can run 'daybreak team grant TEAM --%s FOLDER'."
            .formatted(right, upToTheWayOut(url, granted), right));
  }

  /** Null for a local path that leads nowhere, or by way of folders that it then leaves. */
  private static @Nullable String placeIfAny(String url) {
    if (!ObjectStores.isLocal(url)) {
      return remote(url);
    }
    Path path = absolute(url);
    try {
      return url.contains("/../") || url.endsWith("/..") ? null : resolve(path);
    } catch (JobException _) {
      return null;
    }
  }

  /** Cuts a path after the link by which it leaves the granted folders, if it was ever in them. */
  private static String upToTheWayOut(String url, List<String> granted) {
    boolean wasInside = false;
    for (int end = url.indexOf('/', 1);
        end > 0 && ObjectStores.isLocal(url);
        end = url.indexOf('/', end + 1)) {
      String place = placeIfAny(url.substring(0, end));
      boolean inside = place != null && Grants.anyHolds(granted, place);
      if (wasInside && !inside) {
        return url.substring(0, end);
      }
      wasInside = inside;
    }
    return url;
  }

  private String check(String url) {
    requirePlain(url);
    return checkAnyName(url);
  }

  private String checkAnyName(String url) {
    return requireOpen(url, ObjectStores.isLocal(url) ? resolve(absolute(url)) : remote(url));
  }

  private static void requirePlain(String url) {
    if (url.length() > MAX_URL_LENGTH || url.chars().anyMatch(Character::isISOControl)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "A location must have at most %d characters, and no control characters."
              .formatted(MAX_URL_LENGTH));
    }
  }

  private String requireOpen(String url, String place) {
    if (ObjectStores.isLocal(place) && !Grants.anyHolds(allowed, place)) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "%s leads outside the local folders that jobs may use. Ask the operator to add it to 'allowed'."
              .formatted(url));
    }
    // An entry such as "hr-[2026]" may be a name or a glob, so it closes both.
    if (Grants.anyHolds(denied, place)
        || place.contains("/" + MarkFolder.PREFIX)
        || deniedGlobs.stream().anyMatch(entry -> Glob.covers(entry, place))) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "%s is closed to jobs: it is among the cluster's own files, or the operator has denied it."
              .formatted(url));
    }
    if (ObjectStores.isLocal(place) && isInNodeFolder(Path.of(place))) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "%s is closed to jobs: it is in a node's own folder, which the file %s marks."
              .formatted(url, NodeFolders.MARKER));
    }
    return place;
  }

  private boolean isInNodeFolder(Path real) {
    for (Path at = real;
        at != null && Grants.anyHolds(allowed, at.toString());
        at = at.getParent()) {
      if (NodeFolders.isMarked(at)) {
        return true;
      }
    }
    return false;
  }

  /** Refuses a name that {@link #checkWrite} returned, if it has since come to lead elsewhere. */
  public void recheck(String place) {
    if (!check(place).equals(place)) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "A part of %s has become a link since the job was submitted. Submit it again."
              .formatted(place));
    }
  }

  private static Path absolute(String url) {
    if (!url.startsWith("/")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use '%s': write s3://bucket/key or an absolute path.".formatted(url));
    }
    return Path.of(url);
  }

  private static String remote(String url) {
    // Some stores tidy such keys, which would give one object two names.
    if (hasOddSegment(url.substring(url.indexOf("://") + "://".length()))) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use %s: write it without '//', '.' or '..' between slashes.".formatted(url));
    }
    return canonical(url);
  }

  /** It is asked about every file of a table, and few need the pattern. */
  private static boolean hasOddSegment(String path) {
    return (path.contains("//") || path.contains("/.") || path.startsWith("."))
        && ODD_SEGMENT.matcher(path).find();
  }

  /** Hadoop's schemes name the same objects. */
  private static String canonical(String url) {
    return IcebergUrl.withoutHadoopScheme(url);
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
