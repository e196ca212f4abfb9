/** Blocks: rows encoded as bytes, as runs and spill files hold them. */
@NullMarked
package dev.daybreak.engine.block;

import org.jspecify.annotations.NullMarked;
