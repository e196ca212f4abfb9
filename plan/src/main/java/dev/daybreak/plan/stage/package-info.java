/** The stage graph: what the scheduler places and workers run. */
@NullMarked
package dev.daybreak.plan.stage;

import org.jspecify.annotations.NullMarked;
