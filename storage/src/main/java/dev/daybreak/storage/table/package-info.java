/** Pins a table's files, infers its columns, and cuts it into splits. */
@NullMarked
package dev.daybreak.storage.table;

import org.jspecify.annotations.NullMarked;
