/** The real scheduler on a model of a large pool, for comparing policies. */
@NullMarked
package dev.daybreak.sim.scale;

import org.jspecify.annotations.NullMarked;
