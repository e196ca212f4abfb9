/** What a leader decides, as a pure state machine, and the errands that it sends its host on. */
@NullMarked
package dev.daybreak.coordinator.leader;

import org.jspecify.annotations.NullMarked;
