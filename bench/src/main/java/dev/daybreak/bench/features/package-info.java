/** Times each SQL feature beside DuckDB. */
@NullMarked
package dev.daybreak.bench.features;

import org.jspecify.annotations.NullMarked;
