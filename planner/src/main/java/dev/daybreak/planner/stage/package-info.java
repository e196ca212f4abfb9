/** Decides where rows must move, and cuts the stages and splits that move them. */
@NullMarked
package dev.daybreak.planner.stage;

import org.jspecify.annotations.NullMarked;
