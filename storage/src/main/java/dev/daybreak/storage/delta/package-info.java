/**
 * Reads the log of a Delta Lake table, through Delta Kernel. Its data files are scanned as any
 * Parquet.
 */
@NullMarked
package dev.daybreak.storage.delta;

import org.jspecify.annotations.NullMarked;
