/** Commits a job's files to a table once, and judges conflicts and doubted outcomes. */
@NullMarked
package dev.daybreak.storage.iceberg.commit;

import org.jspecify.annotations.NullMarked;
