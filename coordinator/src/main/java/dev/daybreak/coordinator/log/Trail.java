package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.table.IcebergUrl;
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
 * @param imagedWithState whether a copy of a local folder that holds the state may include it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Trail(@Nullable String place, String path, boolean imagedWithState) {
  /**
   * Whether the lack of an announcement proves that nothing was sent to this output. A trail that
   * may have been put back with the state proves that only of what has gone back with it.
   */
  public boolean vouchesFor(String output) {
    return !imagedWithState || (place != null && IcebergUrl.place(output).startsWith(place + "/"));
  }

  /** The same for all names in the catalog. */
  public boolean vouchesForCatalog() {
    return !imagedWithState || place != null;
  }
}
