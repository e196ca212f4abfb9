/** The copy of the job log in the state store, which makes an old or empty disk harmless. */
@NullMarked
package dev.daybreak.coordinator.witness;

import org.jspecify.annotations.NullMarked;
