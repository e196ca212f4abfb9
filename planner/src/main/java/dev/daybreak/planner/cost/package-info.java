/** Estimates of rows, bytes and time. They steer plans, and never decide an answer. */
@NullMarked
package dev.daybreak.planner.cost;

import org.jspecify.annotations.NullMarked;
