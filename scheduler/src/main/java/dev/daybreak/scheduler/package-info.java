/** Decides where and when splits run, as a pure state machine: events in, commands out. */
@NullMarked
package dev.daybreak.scheduler;

import org.jspecify.annotations.NullMarked;
