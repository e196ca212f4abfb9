package dev.daybreak.script;

import dev.daybreak.plan.table.IcebergUrl;
import java.util.List;

/**
 * What a job may change.
 *
 * @param catalog whether any name in the catalog
 * @param outputs the objects and folders that it writes by their URLs
 */
public record Footprint(boolean catalog, List<String> outputs) {
  public static final Footprint CATALOG = new Footprint(true, List.of());

  /** Takes an object, or a table at a path. */
  public static Footprint of(String output) {
    return new Footprint(false, List.of(IcebergUrl.place(output)));
  }
}
