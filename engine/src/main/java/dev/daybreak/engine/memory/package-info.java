/** Shares a worker's memory between tasks and caches, without ever making one wait. */
@NullMarked
package dev.daybreak.engine.memory;

import org.jspecify.annotations.NullMarked;
