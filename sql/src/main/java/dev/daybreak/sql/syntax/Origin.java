package dev.daybreak.sql.syntax;

import com.google.common.hash.Hashing;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.table.AsOf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a statement was written, which decides what it means.
 *
 * @param text with its variables filled in
 * @param spark null in DuckDB's dialect
 * @param namespace where a table with a bare name is looked for in the catalog, if anywhere
 * @param outside for a stored definition, the only names that mean tables outside the catalog,
 *     folded. Null for a statement of a script, where any name may
 * @param lenient whether it is a definition that 0.4.0 has stored. In that, even in Spark's
 *     dialect, a list of aliases may name only the first columns and a subquery needs no LATERAL
 * @param fileTypes by the folded name of a table of plain files, the types that a stored definition
 *     has recorded for its columns
 */
public record Origin(
    SqlText text,
    @Nullable SparkSettings spark,
    @Nullable String namespace,
    @Nullable Set<String> outside,
    boolean lenient,
    Map<String, List<Field>> fileTypes) {
  private static final String OWN_READING = "#as_stored_";

  public Origin(
      SqlText text,
      @Nullable SparkSettings spark,
      @Nullable String namespace,
      @Nullable Set<String> outside) {
    this(text, spark, namespace, outside, false, Map.of());
  }

  public Origin(SqlText text, @Nullable SparkSettings spark, @Nullable String namespace) {
    this(text, spark, namespace, null);
  }

  /** The name under which a table is pinned again, if this definition reads its files otherwise. */
  public String ownNameOf(String table) {
    String name = AsOf.without(table);
    String meaning =
        "%s %s %s"
            .formatted(
                lenient, spark == null ? null : spark.zone(), fileTypes.get(Names.fold(name)));
    return name
        + OWN_READING
        + Hashing.sha256().hashUnencodedChars(meaning).toString().substring(0, 16)
        + AsOf.suffixOf(table);
  }

  /** The one of the pinned tables that a table's name means here. */
  public String reading(String table, Set<String> pinned) {
    return outside != null && pinned.contains(ownNameOf(table)) ? ownNameOf(table) : table;
  }

  /** Whether the first name is one that {@link #ownNameOf} has made of the second. */
  public static boolean isReadingOf(String name, String table) {
    return name.startsWith(table + OWN_READING);
  }

  public boolean hasLegacyTimes() {
    return spark != null && spark.legacyTimes();
  }
}
