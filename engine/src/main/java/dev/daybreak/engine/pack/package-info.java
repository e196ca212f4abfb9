/** Packs rows into as few words as the ranges of their values allow, for keys and for blocks. */
@NullMarked
package dev.daybreak.engine.pack;

import org.jspecify.annotations.NullMarked;
