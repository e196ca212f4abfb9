/**
 * Those of Spark's functions that no vectorised kernel computes, written over Java's own values.
 */
@NullMarked
package dev.daybreak.engine.spark;

import org.jspecify.annotations.NullMarked;
