/** Moves blocks between workers. */
@NullMarked
package dev.daybreak.worker.transfer;

import org.jspecify.annotations.NullMarked;
