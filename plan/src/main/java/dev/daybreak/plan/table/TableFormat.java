package dev.daybreak.plan.table;

/** The formats that a job can read. */
public enum TableFormat {
  PARQUET,
  CSV,
  JSONL,
  /** Each line is a row of one column. */
  TEXT,
  ORC,
  AVRO;

  /** Whether its files have no types of their own, and may be compressed as a whole. */
  public boolean isText() {
    return this == CSV || this == JSONL || this == TEXT;
  }
}
