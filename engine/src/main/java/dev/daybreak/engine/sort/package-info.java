/** Row order: sorting in memory and on disk, the best rows of groups, and ranges. */
@NullMarked
package dev.daybreak.engine.sort;

import org.jspecify.annotations.NullMarked;
