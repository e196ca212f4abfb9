/** Values to text and back, for casts and for text files alike. */
@NullMarked
package dev.daybreak.engine.text;

import org.jspecify.annotations.NullMarked;
