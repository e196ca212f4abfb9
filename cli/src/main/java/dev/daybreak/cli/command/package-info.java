/** One class for each command: its options, and what it prints. */
@NullMarked
package dev.daybreak.cli.command;

import org.jspecify.annotations.NullMarked;
