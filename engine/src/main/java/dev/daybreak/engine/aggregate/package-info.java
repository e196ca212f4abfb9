/** Grouping, and aggregate functions whose results do not depend on row order. */
@NullMarked
package dev.daybreak.engine.aggregate;

import org.jspecify.annotations.NullMarked;
