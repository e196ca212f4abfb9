/** Encodes sorted rows as chunks of one Parquet or CSV file. */
@NullMarked
package dev.daybreak.storage.output;

import org.jspecify.annotations.NullMarked;
