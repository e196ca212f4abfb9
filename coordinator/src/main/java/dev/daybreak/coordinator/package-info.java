/** A coordinator node: its configuration, and the wiring of its parts. */
@NullMarked
package dev.daybreak.coordinator;

import org.jspecify.annotations.NullMarked;
