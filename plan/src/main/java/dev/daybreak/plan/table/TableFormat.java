package dev.daybreak.plan.table;

/** The formats that a job can read. */
public enum TableFormat {
  PARQUET,
  CSV,
  JSONL,
  /** Each line is a row of one column. */
  TEXT
}
