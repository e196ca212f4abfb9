package dev.daybreak.storage.output;

/** Says of each entry of a column's chunk whether it is a value, and where it lies in its row. */
sealed interface LevelBuffer permits NullMarks, NestedLevels {
  int entries();

  /** How many entries are no value. */
  int nulls();

  /** Writes the levels at the start of a data page, and forgets them. */
  void encode(ByteSink page);
}
