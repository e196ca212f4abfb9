/** Window functions over sorted rows, in memory that does not grow with a partition. */
@NullMarked
package dev.daybreak.engine.window;

import org.jspecify.annotations.NullMarked;
