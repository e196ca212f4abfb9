/** Hashes keys, and numbers the distinct ones. */
@NullMarked
package dev.daybreak.engine.hash;

import org.jspecify.annotations.NullMarked;
