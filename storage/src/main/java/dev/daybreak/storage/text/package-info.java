/** Reads CSV and JSON Lines, and infers their types. */
@NullMarked
package dev.daybreak.storage.text;

import org.jspecify.annotations.NullMarked;
