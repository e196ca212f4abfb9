/** Turns SQL text into a checked, unoptimised operator tree. */
@NullMarked
package dev.daybreak.sql;

import org.jspecify.annotations.NullMarked;
