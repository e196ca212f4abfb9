/** What the pool keeps outside its state, so that it can tell a restart from a restore. */
@NullMarked
package dev.daybreak.coordinator.trails;

import org.jspecify.annotations.NullMarked;
