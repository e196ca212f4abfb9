/** The threads, clocks and connections that the pure leader runs on. */
@NullMarked
package dev.daybreak.coordinator.host;

import org.jspecify.annotations.NullMarked;
