/** Types, expressions and operator trees, as plain immutable data. */
@NullMarked
package dev.daybreak.plan;

import org.jspecify.annotations.NullMarked;
