/**
 * Turns a checked query into stages: first by rules and estimates, then by the sizes seen as it
 * runs.
 */
@NullMarked
package dev.daybreak.planner;

import org.jspecify.annotations.NullMarked;
