/** Submits a night of jobs on time, and reports on it. */
@NullMarked
package dev.daybreak.cli.night;

import org.jspecify.annotations.NullMarked;
