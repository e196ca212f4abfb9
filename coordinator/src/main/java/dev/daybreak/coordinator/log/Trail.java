package dev.daybreak.coordinator.log;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.table.IcebergUrl;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a job announces each commit before it sends it. That is outside the state, so a restore
 * does not take it back. A script shares its trail with its statements' jobs.
 *
 * <p>Invariant: a commit is announced after the witness holds its decision, and before its first
 * request. So after a restart the log knows every announcement, and after a restore any commit that
 * the log has forgotten has one.
 *
 * @param place the catalog's folder, or one above an output; null for the one that holds the state,
 *     which may be moved
 * @param path of the trail's first object, within the trails of that place
 * @param imagedWithState whether it and the state are both local, so that one copy may hold both
 * @param copies the same trail in further places, for outputs that this one does not vouch for
 * @param unvouched the outputs, or {@link #CATALOG}, whose places all refused the first object
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Trail(
    @Nullable String place,
    String path,
    boolean imagedWithState,
    List<Trail> copies,
    List<String> unvouched) {
  /** Stands for all names in the catalog. No URL is spelt so. */
  public static final String CATALOG = "catalog";

  public Trail {
    copies = requireNonNullElse(copies, List.of());
    unvouched = requireNonNullElse(unvouched, List.of());
  }

  public Trail(@Nullable String place, String path, boolean imagedWithState) {
    this(place, path, imagedWithState, List.of(), List.of());
  }

  /** Takes at least one place's. */
  public static Trail of(List<Trail> all, List<String> unvouched) {
    Trail first = all.getFirst();
    return new Trail(
        first.place, first.path, first.imagedWithState, all.stream().skip(1).toList(), unvouched);
  }

  /** Itself, and then its copies. */
  public List<Trail> inEachPlace() {
    return Stream.concat(Stream.of(new Trail(place, path, imagedWithState)), copies.stream())
        .toList();
  }

  /**
   * Whether the lack of an announcement proves that nothing was sent to this output.
   *
   * <p>Invariant: a place vouches for an output only if no copy of a folder can take that place
   * back with the state, and leave the output.
   */
  public boolean vouchesFor(String output) {
    String url = IcebergUrl.place(output);
    return unvouched.stream().noneMatch(target -> (url + "/").startsWith(target + "/"))
        && (!imagedWithState
            || (place != null && url.startsWith(place + "/"))
            || copies.stream().anyMatch(copy -> copy.vouchesFor(output)));
  }

  /** The same for all names in the catalog, of a job that changes any. */
  public boolean vouchesForCatalog() {
    return !unvouched.contains(CATALOG) && (!imagedWithState || place != null);
  }
}
