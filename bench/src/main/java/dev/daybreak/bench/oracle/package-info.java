/** The right answers, by DuckDB, and the comparison of outputs with them. */
@NullMarked
package dev.daybreak.bench.oracle;

import org.jspecify.annotations.NullMarked;
