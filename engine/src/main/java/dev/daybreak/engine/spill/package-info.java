/** Checksummed temporary files for rows that do not fit in memory. */
@NullMarked
package dev.daybreak.engine.spill;

import org.jspecify.annotations.NullMarked;
