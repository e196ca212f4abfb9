/** Pins a snapshot's files for a query. */
@NullMarked
package dev.daybreak.storage.iceberg.read;

import org.jspecify.annotations.NullMarked;
