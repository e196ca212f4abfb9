package dev.daybreak.sql.syntax;

/** A part of the tree that {@link Parser} gives. {@link SyntaxTrees} walks it. */
public sealed interface Syntax
    permits Script, Statement, Source, GroupingItem, OrderItem, Window, Query.Definition {
  Position at();
}
