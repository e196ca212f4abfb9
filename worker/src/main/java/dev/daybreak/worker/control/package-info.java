/** What a worker does next, as a state machine with no I/O, thread or clock. */
@NullMarked
package dev.daybreak.worker.control;

import org.jspecify.annotations.NullMarked;
