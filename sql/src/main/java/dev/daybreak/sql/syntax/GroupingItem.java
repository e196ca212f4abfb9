package dev.daybreak.sql.syntax;

import java.util.List;

/** An item of GROUP BY. A row stands for all its values. */
public sealed interface GroupingItem extends Syntax
    permits Expression, GroupingItem.Rollup, GroupingItem.Cube, GroupingItem.Alternatives {
  record Rollup(Position at, List<? extends GroupingItem> items) implements GroupingItem {}

  record Cube(Position at, List<? extends GroupingItem> items) implements GroupingItem {}

  /** GROUPING SETS. */
  record Alternatives(Position at, List<? extends GroupingItem> items) implements GroupingItem {}
}
