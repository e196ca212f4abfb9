/** Tables: as users name them, and as a job pins them. */
@NullMarked
package dev.daybreak.plan.table;

import org.jspecify.annotations.NullMarked;
