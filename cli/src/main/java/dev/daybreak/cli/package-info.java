/** The commands of {@code daybreak}. */
@NullMarked
package dev.daybreak.cli;

import org.jspecify.annotations.NullMarked;
