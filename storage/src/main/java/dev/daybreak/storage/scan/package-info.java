/** Runs a scan over pieces of files. */
@NullMarked
package dev.daybreak.storage.scan;

import org.jspecify.annotations.NullMarked;
