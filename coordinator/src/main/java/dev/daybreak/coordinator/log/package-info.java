/** The job log: its records, and the state that they add up to, as a pure state machine. */
@NullMarked
package dev.daybreak.coordinator.log;

import org.jspecify.annotations.NullMarked;
