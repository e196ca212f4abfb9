/** The single-machine reference run: the same planner and engine, with no cluster. */
@NullMarked
package dev.daybreak.reference;

import org.jspecify.annotations.NullMarked;
