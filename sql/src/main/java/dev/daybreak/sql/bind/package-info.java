/** Resolves names, and builds the operators of each clause and subquery. */
@NullMarked
package dev.daybreak.sql.bind;

import org.jspecify.annotations.NullMarked;
