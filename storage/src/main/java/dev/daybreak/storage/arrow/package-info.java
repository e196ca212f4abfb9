/**
 * Arrow's stream format. A value is a {@code Long}, a {@code Double}, a {@code BigInteger} for a
 * decimal's digits, bytes, or a list of the parts of an array, map, entry or struct.
 */
@NullMarked
package dev.daybreak.storage.arrow;

import org.jspecify.annotations.NullMarked;
