/** The entry point of {@code daybreak}, and its exit codes. */
@NullMarked
package dev.daybreak.cli;

import org.jspecify.annotations.NullMarked;
