/** Turns a request into a job: checks it, pins its input and plans it. */
@NullMarked
package dev.daybreak.coordinator.submit;

import org.jspecify.annotations.NullMarked;
