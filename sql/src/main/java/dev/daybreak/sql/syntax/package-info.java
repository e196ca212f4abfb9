/** The syntax tree, and the readers that make it from what the grammar Sql.g4 has parsed. */
@NullMarked
package dev.daybreak.sql.syntax;

import org.jspecify.annotations.NullMarked;
