"""Measures Daybreak, Spark, Comet and DuckDB on the same night, cores and store."""
