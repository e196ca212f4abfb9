/** Turns the bytes of a Parquet column chunk into columns. */
@NullMarked
package dev.daybreak.storage.parquet.page;

import org.jspecify.annotations.NullMarked;
