/** Expires snapshots, and deletes the files that no snapshot or job needs. */
@NullMarked
package dev.daybreak.storage.iceberg.expiry;

import org.jspecify.annotations.NullMarked;
