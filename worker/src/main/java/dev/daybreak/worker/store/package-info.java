/** A worker's files: its runs on disk, and fetched blocks in memory or on disk. */
@NullMarked
package dev.daybreak.worker.store;

import org.jspecify.annotations.NullMarked;
