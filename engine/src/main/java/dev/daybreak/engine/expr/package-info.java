/** Scalar expressions over batches, and the operators that only evaluate them. */
@NullMarked
package dev.daybreak.engine.expr;

import org.jspecify.annotations.NullMarked;
