/** DuckDB's typing rules, and its functions in terms of the engine's kernels. */
@NullMarked
package dev.daybreak.sql.scalar;

import org.jspecify.annotations.NullMarked;
