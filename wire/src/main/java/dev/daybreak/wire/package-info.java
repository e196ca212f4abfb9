/** Authenticated connections between nodes, and the encoding of what they say. */
@NullMarked
package dev.daybreak.wire;

import org.jspecify.annotations.NullMarked;
