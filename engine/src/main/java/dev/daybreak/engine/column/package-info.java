/** Batches of rows, held column by column. */
@NullMarked
package dev.daybreak.engine.column;

import org.jspecify.annotations.NullMarked;
