/** Arrays, maps and structs, held as bytes that are equal and ordered as the values are. */
@NullMarked
package dev.daybreak.engine.nested;

import org.jspecify.annotations.NullMarked;
