package dev.daybreak.plan.table;

import dev.daybreak.plan.NameCase;
import java.util.Map;
import java.util.TreeMap;

/**
 * What USING or STORED AS said of a table. Every table is kept as Iceberg, but takes rows as
 * Spark's table of its declared format would. It is recorded in the table's properties.
 *
 * @param name such as {@code parquet}, or {@code hive} for any STORED AS
 * @param overwriteMode {@code static} or {@code dynamic}, or empty if the session decides
 * @param limits by folded name, each column's declared type if that takes fewer values than the one
 *     in which it is kept: {@code TINYINT}, {@code SMALLINT} or {@code VARCHAR(n)}
 */
public record DeclaredFormat(String name, String overwriteMode, Map<String, String> limits) {
  public static final DeclaredFormat ICEBERG = new DeclaredFormat("iceberg", "", Map.of());

  private static final String NAME_KEY = "daybreak.declared.format";
  private static final String MODE_KEY = "daybreak.declared.overwrite-mode";
  private static final String LIMIT_KEY = "daybreak.declared.type.";

  /** Takes all of a table's properties. */
  public static DeclaredFormat of(Map<String, String> properties) {
    Map<String, String> limits = new TreeMap<>();
    properties.forEach(
        (key, type) -> {
          if (key.startsWith(LIMIT_KEY) && !type.isEmpty()) {
            limits.put(key.substring(LIMIT_KEY.length()), type);
          }
        });
    return new DeclaredFormat(
        properties.getOrDefault(NAME_KEY, ICEBERG.name),
        properties.getOrDefault(MODE_KEY, ""),
        limits);
  }

  /** The properties to set on a table that had another. A replacement can remove none. */
  public Map<String, String> propertiesAfter(DeclaredFormat old) {
    Map<String, String> changed = new TreeMap<>();
    if (!equals(old)) {
      changed.put(NAME_KEY, name);
      changed.put(MODE_KEY, overwriteMode);
      old.limits.keySet().forEach(column -> changed.put(LIMIT_KEY + column, ""));
      limits.forEach((column, type) -> changed.put(LIMIT_KEY + column, type));
    }
    return changed;
  }

  public boolean isIceberg() {
    return name.equals(ICEBERG.name);
  }

  /** Whether it is one of Hive's layouts, whose partition columns come last. */
  public boolean liesInFolders() {
    return !isIceberg() && !name.equals("delta");
  }

  /** Empty if the column has none. */
  public String limitOf(String column) {
    return limits.getOrDefault(NameCase.fold(column), "");
  }

  /** An empty type removes the limit. */
  public DeclaredFormat withLimit(String column, String type) {
    Map<String, String> next = new TreeMap<>(limits);
    next.put(NameCase.fold(column), type);
    next.values().remove("");
    return new DeclaredFormat(name, overwriteMode, next);
  }
}
