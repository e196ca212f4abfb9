package dev.daybreak.storage.parquet.page;

/** How PLAIN bytes stand for a value. */
public enum Storage {
  BOOLEAN,
  INT32,
  /** In 32 bits, to which some writers extend the top bit as if it were a sign. */
  UINT8,
  UINT16,
  UINT32,
  INT64,
  UINT64,
  MILLIS32,
  MILLIS64,
  NANOS64,
  /** Nanoseconds of the day, then a Julian day. */
  INT96,
  /** Months, days and milliseconds. */
  INTERVAL,
  FLOAT16,
  FLOAT,
  DOUBLE,
  /** A big-endian two's complement integer. */
  DECIMAL_BYTES,
  STRING,
  UUID,
  /** The writer knew no type, and every value is null. */
  NULL,
  /** A list, map or struct, whose leaves each have their own. */
  NESTED,
  /** Of a type that the engine lacks. */
  UNREADABLE
}
