/**
 * The lexer and the parser that ANTLR generates from Sql.g4. It declares no nulls, but each
 * optional part of a rule may be one.
 */
@NullMarked
package dev.daybreak.sql.grammar;

import org.jspecify.annotations.NullMarked;
