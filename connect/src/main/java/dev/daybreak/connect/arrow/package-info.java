/**
 * Arrow's stream format, and Spark's types. A value is a {@code Long}, a {@code Double}, a {@code
 * BigInteger} for a decimal's digits, bytes, or a list of the parts of an array, map, entry or
 * struct.
 */
@NullMarked
package dev.daybreak.connect.arrow;

import org.jspecify.annotations.NullMarked;
