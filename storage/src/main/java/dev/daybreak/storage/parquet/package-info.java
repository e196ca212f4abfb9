/** Reads Parquet footers and scans row groups. */
@NullMarked
package dev.daybreak.storage.parquet;

import org.jspecify.annotations.NullMarked;
