/** Spark 4's types, casts, operators and functions, in terms of kernels. */
@NullMarked
package dev.daybreak.sql.scalar.spark;

import org.jspecify.annotations.NullMarked;
