/** The worker process: it hosts the control logic, and runs tasks in its slots. */
@NullMarked
package dev.daybreak.worker;

import org.jspecify.annotations.NullMarked;
