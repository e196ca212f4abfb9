package dev.daybreak.plan.table;

/** The formats that a job can read. */
public enum TableFormat {
  PARQUET,
  CSV,
  JSONL,
  /** Each line is a row of one column. */
  TEXT,
  ORC,
  AVRO,
  /** A table of Delta Lake, whose log names its Parquet files. */
  DELTA;

  /** Whether its files have no types of their own, and may be compressed as a whole. */
  public boolean isText() {
    return this == CSV || this == JSONL || this == TEXT;
  }
}
