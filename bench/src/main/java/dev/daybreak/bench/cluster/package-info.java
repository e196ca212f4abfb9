/** Drives real Daybreak processes from outside, through the public commands. */
@NullMarked
package dev.daybreak.bench.cluster;

import org.jspecify.annotations.NullMarked;
