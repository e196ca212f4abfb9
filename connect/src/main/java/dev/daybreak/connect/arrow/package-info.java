/** Spark's types, and rows as its clients send and take them. */
@NullMarked
package dev.daybreak.connect.arrow;

import org.jspecify.annotations.NullMarked;
