package dev.daybreak.sql.syntax;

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
 */
public record Origin(
    SqlText text,
    @Nullable SparkSettings spark,
    @Nullable String namespace,
    @Nullable Set<String> outside,
    boolean lenient) {
  public Origin(
      SqlText text,
      @Nullable SparkSettings spark,
      @Nullable String namespace,
      @Nullable Set<String> outside) {
    this(text, spark, namespace, outside, false);
  }

  public Origin(SqlText text, @Nullable SparkSettings spark, @Nullable String namespace) {
    this(text, spark, namespace, null);
  }
}
