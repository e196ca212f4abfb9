package dev.daybreak.plan.stage;

import java.util.List;

/**
 * A scan that could read a {@link SharedExchange} instead of the store.
 *
 * @param table the same in all jobs that have pinned the same files under the same schema: their
 *     location, and then two digests, with spaces before them
 * @param columns those that it needs
 * @param spare others that are narrow enough to carry for jobs that may yet come
 * @param keys the columns by which its rows would be redistributed anyway
 */
public record TableUse(String table, List<String> columns, List<String> spare, List<String> keys) {
  /** The table's URL, which stays when its files change. */
  public String location() {
    return table.replaceFirst(" \\S+ \\S+$", "");
  }
}
