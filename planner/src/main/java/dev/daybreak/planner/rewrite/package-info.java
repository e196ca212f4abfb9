/** Rewrites of an operator tree that keep its answer. */
@NullMarked
package dev.daybreak.planner.rewrite;

import org.jspecify.annotations.NullMarked;
