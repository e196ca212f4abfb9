/** Runs users' Python functions, in sandboxes that hold no secret of the pool. */
@NullMarked
package dev.daybreak.task.python;

import org.jspecify.annotations.NullMarked;
