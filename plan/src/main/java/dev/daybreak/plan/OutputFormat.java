package dev.daybreak.plan;

/** The formats that a job can write. */
public enum OutputFormat {
  PARQUET,
  CSV
}
