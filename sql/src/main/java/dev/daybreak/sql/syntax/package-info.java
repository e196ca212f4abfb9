/** Parses DuckDB's dialect with Calcite's parser. */
@NullMarked
package dev.daybreak.sql.syntax;

import org.jspecify.annotations.NullMarked;
