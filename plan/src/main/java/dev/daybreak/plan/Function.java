package dev.daybreak.plan;

/**
 * The scalar kernels, with DuckDB's semantics. None converts its arguments: whoever builds a call
 * inserts the casts. Unless a constant says otherwise, a null argument gives null.
 *
 * <p>In the signatures, T is any one type, Int is any integer type (each may differ), and Real is
 * FLOAT or DOUBLE. A {@code literal} argument is a non-null {@link Literal} once constants are
 * folded. A result that does not fit the call's type is an error.
 */
public enum Function {
  // Logic. An argument raises no error for a row that the arguments before it have decided.

  /** (BOOLEAN, BOOLEAN...) BOOLEAN, in three-valued logic. */
  AND,
  /** (BOOLEAN, BOOLEAN...) BOOLEAN, in three-valued logic. */
  OR,
  /** (BOOLEAN) BOOLEAN. */
  NOT,
  /** (T) BOOLEAN, never null. */
  IS_NULL,
  /** (T) BOOLEAN, never null. */
  IS_NOT_NULL,
  /** (BOOLEAN, T, BOOLEAN, T, ..., T) T: pairs of condition and result, then the last resort. */
  CASE,
  /** (T, T...) T: the first that is not null. */
  COALESCE,
  /**
   * (T [, TRUE]) T: null for a row in which the argument fails on a value. With the flag, that
   * includes a good value which its type cannot hold, such as a time in a named zone.
   */
  TRY,
  /** (VARCHAR) T: fails the job with this message. */
  ERROR,
  /** (any) BINARY: the error that a {@link #TRY} with its flag would hide, or else null. */
  FAULT,
  /** (BINARY) BOOLEAN: true for a null. Otherwise it fails the job with that {@link #FAULT}. */
  RAISE,

  // Comparisons. Integer types may be mixed, and so may decimals of one scale. NaN equals itself
  // and is above every other number, and the two zeros are equal.

  /** (T, T) BOOLEAN, as are the next five. */
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_EQUAL,
  GREATER,
  GREATER_EQUAL,
  /** (T, T) BOOLEAN: equality in which null equals null. Never null. */
  NOT_DISTINCT,
  /** (T, literal T...) BOOLEAN. The list may hold nulls. */
  IN,
  /** (T, T...) T, skipping nulls. */
  LEAST,
  /** (T, T...) T, skipping nulls. */
  GREATEST,
  /** (Real or nested) the same, with 0.0 for each -0.0, so that equal values have equal bits. */
  ONE_ZERO,

  /**
   * (constants, any...) any: a value that only an operator can give a row, such as a random draw.
   * The binder replaces each by a column, so no plan has one.
   */
  PER_ROW,

  // Casts.

  /**
   * (any) to the call's type: among BOOLEAN and the numbers; anything to and from VARCHAR; among
   * DATE and the timestamps, rounding down; a timestamp to TIME. See also {@link
   * Exprs#castAsWritten}.
   */
  CAST,
  /** As {@link #CAST}, with null for a value that does not convert. It may have TRY's flag. */
  TRY_CAST,
  /**
   * (any held as a long) any held as a long: the same long under another type, so a TIMESTAMP,
   * INTERVAL or TIME to and from BIGINT microseconds, or a DATE to and from days. Also a timestamp
   * of nanoseconds to and from a wide number, and bytes as other bytes.
   */
  REINTERPRET,

  // Arithmetic.

  /**
   * (Real, Real) Real; or the sum of what two exact values hold, under the call's type: (Int, Int)
   * Int, decimals of the result's scale and any precision, (DATE, Int) DATE, (TIMESTAMP, INTERVAL)
   * TIMESTAMP, (INTERVAL, INTERVAL) INTERVAL, and (TIME, INTERVAL) TIME, which wraps at midnight.
   */
  ADD,
  /** As {@link #ADD}, and also (DATE, DATE) BIGINT and (TIMESTAMP, TIMESTAMP) INTERVAL. */
  SUBTRACT,
  /**
   * (Real, Real) Real, (Int, Int) Int, (INTERVAL, Int) INTERVAL, or any mix of integers and
   * decimals whose scales add up to the result's.
   */
  MULTIPLY,
  /** (Real, Real) Real. Division by zero gives an infinity or NaN. */
  DIVIDE,
  /** (DECIMAL sum, BIGINT count) DOUBLE: the double that is nearest to the exact quotient. */
  MEAN,
  /** (exact, exact) DECIMAL: the quotient, rounded half up. Null if the divisor is zero. */
  QUOTIENT,
  /** (Int, Int) Int, or exact values of one scale, towards zero. Null if the divisor is zero. */
  INTEGER_DIVIDE,
  /** (Real, Real) Real; or integers or decimals of any scales, where a divisor of 0 gives null. */
  MODULO,
  /** (T) T, for numbers and INTERVAL. */
  NEGATE,
  /** (T) T, for numbers and INTERVAL. */
  ABS,
  /** (number) Int. */
  SIGN,
  /**
   * Half away from zero, to so many digits after the point, which may be negative: (Real, Int)
   * Real, (Int, Int) Int, or (DECIMAL(p, s), literal Int d) DECIMAL(p, min(s, max(d, 0))).
   */
  ROUND,
  /** As {@link #ROUND}, towards zero. */
  TRUNCATE,
  /** As {@link #ROUND}, but a half goes to the even digit. A Real counts as its shortest digits. */
  ROUND_EVEN,
  /** (Real) Real, or (DECIMAL(p, s)) DECIMAL(p, 0). */
  FLOOR,
  /** As {@link #FLOOR}. */
  CEIL,
  /** (Int, Int) Int, as are the next six. */
  BIT_AND,
  BIT_OR,
  BIT_XOR,
  SHIFT_LEFT,
  SHIFT_RIGHT,
  GCD,
  LCM,
  /** (Int) Int. */
  BIT_COUNT,

  // Mathematics. An argument outside the function's domain is an error.

  /** (DOUBLE) DOUBLE, as are all up to TANH. */
  SQRT,
  CBRT,
  EXP,
  LN,
  LOG2,
  LOG10,
  SIN,
  COS,
  TAN,
  ASIN,
  ACOS,
  ATAN,
  SINH,
  COSH,
  TANH,
  /** (DOUBLE, DOUBLE) DOUBLE. */
  ATAN2,
  /** (DOUBLE, DOUBLE) DOUBLE. */
  POWER,
  /** (Real) BOOLEAN, as are the next two. */
  IS_NAN,
  IS_INFINITE,
  IS_FINITE,

  // Strings. Positions and lengths count code points, from 1.

  /** (VARCHAR, VARCHAR...) VARCHAR: the operator ||, so null if any is. */
  CONCAT,
  /** (VARCHAR separator, VARCHAR...) VARCHAR, skipping null parts. */
  CONCAT_WS,
  /** (VARCHAR) BIGINT. */
  LENGTH,
  /** (VARCHAR) BIGINT, in bytes. */
  OCTET_LENGTH,
  /** (VARCHAR or BINARY) VARCHAR, with two digits for each byte. */
  HEX,
  /**
   * (VARCHAR) VARCHAR, as are the next seven. OCTET_LENGTH and the digests also take BINARY. With a
   * flag, UPPER and LOWER may change the length, as in Java.
   */
  UPPER,
  LOWER,
  REVERSE,
  MD5,
  SHA1,
  SHA256,
  INITCAP,
  STRIP_ACCENTS,
  /** (VARCHAR, Int start [, Int length]) VARCHAR. */
  SUBSTRING,
  /** (VARCHAR, Int) VARCHAR. */
  LEFT,
  /** (VARCHAR, Int) VARCHAR. */
  RIGHT,
  /** (VARCHAR [, VARCHAR characters]) VARCHAR, as are the next two. */
  TRIM,
  LTRIM,
  RTRIM,
  /** (VARCHAR, Int length, VARCHAR padding) VARCHAR. */
  LPAD,
  /** As {@link #LPAD}. */
  RPAD,
  /** (VARCHAR, Int) VARCHAR. */
  REPEAT,
  /** (VARCHAR, VARCHAR from, VARCHAR to) VARCHAR. */
  REPLACE,
  /** (VARCHAR, VARCHAR from, VARCHAR to) VARCHAR. */
  TRANSLATE,
  /** (VARCHAR, VARCHAR separator, Int) VARCHAR. */
  SPLIT_PART,
  /** (VARCHAR, VARCHAR sought) BIGINT: where it first is, or 0. */
  STRPOS,
  /** (VARCHAR, VARCHAR) BOOLEAN, as are the next two. */
  STARTS_WITH,
  ENDS_WITH,
  CONTAINS,
  /** (VARCHAR) INTEGER: the first code point, or 0. */
  ASCII,
  /** (Int) VARCHAR. */
  CHR,
  /** (VARCHAR, VARCHAR [, literal TRUE]) BIGINT, over bytes, or with the flag over code points. */
  LEVENSHTEIN,

  /** (any, literal VARCHAR) INTEGER or the same: a partition's value, by an Iceberg transform. */
  PARTITION_VALUE,

  /** (Int, Int base) VARCHAR: the digits of its 64 bits, without a sign. */
  TO_BASE,
  /**
   * (DOUBLE or Exact, Int digits, BOOLEAN) VARCHAR: so many digits after the point, and perhaps
   * commas.
   */
  TO_FIXED,
  /**
   * (literal VARCHAR field, number or VARCHAR) VARCHAR: as Java's Formatter writes the value, even
   * a null.
   */
  JAVA_FORMAT,
  /** (number, Int digits) VARCHAR: as Java's DecimalFormat writes it, with commas. */
  JAVA_GROUPED,
  /**
   * (VARCHAR, literal Int, literal...) VARCHAR: the value of a JSON text at a path of VARCHAR keys
   * and Int positions, as Trino (0), DuckDB (1) or Spark (2) gives it. Only DuckDB fails on bad
   * JSON.
   */
  JSON_TEXT,

  // Patterns. Regular expressions are RE2's. Options are among c, i, l, s, m, n, p and g, J for
  // Java's syntax, and T for Trino's.

  /** (VARCHAR, VARCHAR pattern [, VARCHAR escape]) BOOLEAN. ILIKE is LIKE of LOWERs. */
  LIKE,
  /** (VARCHAR, VARCHAR pattern, VARCHAR options) BOOLEAN: whether any part matches. */
  REGEXP_MATCHES,
  /** (VARCHAR, VARCHAR pattern, VARCHAR options) BOOLEAN: whether the whole matches. */
  REGEXP_FULL_MATCH,
  /** (VARCHAR, VARCHAR pattern, VARCHAR options, Int group) VARCHAR. */
  REGEXP_EXTRACT,
  /** (VARCHAR, VARCHAR pattern, VARCHAR options, VARCHAR replacement) VARCHAR. */
  REGEXP_REPLACE,

  // Dates and times. A part is one of the names of DatePart, as a literal VARCHAR. Here and
  // in arithmetic, a TIMESTAMP may be a TIMESTAMPTZ, but has no nanoseconds.

  /** (TIMESTAMP_NS) BIGINT: the nanoseconds past its microsecond, from 0 to 999. */
  EXTRA_NANOS,
  /** (TIMESTAMP_NS) TIMESTAMP. It fails for a value that has extra nanoseconds. */
  WHOLE_MICROS,
  /** (literal part, DATE or TIMESTAMP or TIME or INTERVAL) BIGINT; DOUBLE for EPOCH. */
  DATE_PART,
  /** (literal part, DATE or TIMESTAMP) DATE or TIMESTAMP, in any pairing. */
  DATE_TRUNC,
  /** (literal part, T start, T end) BIGINT, for DATE, TIMESTAMP and TIME: boundaries crossed. */
  DATE_DIFF,
  /** (literal part, TIMESTAMP start, TIMESTAMP end) BIGINT: whole parts between them. */
  DATE_SUB,
  /** (DATE, Int) DATE or (TIMESTAMP, Int) TIMESTAMP. The day is cut to the month's last. */
  ADD_MONTHS,
  /**
   * (Int, literal VARCHAR) BIGINT. The text has keys and values in turn, between spaces, with keys
   * ascending. Gives the value of the last key that is not above the argument, or of the first key.
   */
  STEP,
  /** (DATE) DATE. */
  LAST_DAY,
  /** (Int, Int, Int) DATE. */
  MAKE_DATE,
  /** (Int, Int, DOUBLE seconds) TIME. */
  MAKE_TIME,
  /**
   * (TIMESTAMP or TIMESTAMP_NS, literal VARCHAR format) VARCHAR. Names of days and months are %A
   * and %B.
   */
  STRFTIME,
  /**
   * (VARCHAR, literal VARCHAR format [, literal BOOLEAN]) TIMESTAMP, or TIMESTAMP_NS if the format
   * has %n. A flag asks for Spark's rules if it is true, and Trino's if false.
   */
  STRPTIME,
  /** As {@link #STRPTIME}, with null for text that does not match. */
  TRY_STRPTIME,

  // Nested values. A map may stand for the array of its entries. Within a value, null equals null
  // and sorts first.

  /** (any...) an array or a struct of them. Never null. */
  MAKE_NESTED,
  /**
   * (STRUCT(K, V)[], BOOLEAN) MAP(K, V). A null key fails, as does a repeated one unless the flag
   * lets its last value win.
   */
  MAKE_MAP,
  /** (STRUCT, literal Int position from 0) the field. */
  FIELD,
  /** (STRUCT) the same. It tells a scan that a field which its sample lacked would matter. */
  ALL_FIELDS,
  /** (T[], Int) T: the element at a position from 0, or back from -1. Null past either end. */
  ELEMENT,
  /** (MAP(K, V), K) V, or null if the key is absent. */
  MAP_VALUE,
  /** (T[]) BIGINT. */
  ARRAY_LENGTH,
  /** (T[], T) BIGINT: where the value, even a null, first is, from 1; or 0. */
  ARRAY_POSITION,
  /** (T[], Int from, Int to) T[]: positions count from 0, and exclude the end. */
  ARRAY_SLICE,
  /** (T[][]) T[], skipping null arrays. */
  ARRAY_FLATTEN,
  /** (any[]...) STRUCT[]: as long as the longest, with nulls for what the others lack. */
  ARRAY_ZIP,
  /** (Int) BIGINT[]: so many numbers, from 0. */
  ARRAY_RANGE,
  /** (VARCHAR[], VARCHAR separator) VARCHAR, skipping null elements. */
  ARRAY_JOIN,
  /** (T[], BOOLEAN descending, BOOLEAN nulls first) T[]. */
  ARRAY_SORT,
  /** (T[]) T[]. */
  ARRAY_REVERSE,
  /** (T[]) T[]: the first of each set of equal elements. */
  ARRAY_DISTINCT,
  /** (T[], T[]) T[]: the distinct elements of the first that the second has. */
  ARRAY_INTERSECT,
  /** (T[], T[]) T[]: the distinct elements of the first that the second lacks. */
  ARRAY_EXCEPT,
  /** (VARCHAR, VARCHAR separator) VARCHAR[]. An empty separator gives the code points. */
  SPLIT,
  /** (VARCHAR, VARCHAR pattern, VARCHAR options) VARCHAR[]. */
  REGEXP_SPLIT,
  /** As {@link #REGEXP_EXTRACT}, for every match: VARCHAR[]. */
  REGEXP_EXTRACT_ALL,
  /**
   * (any) BINARY: the value, even a null, as an array holds it. STRING_AGG of these collects an
   * array.
   */
  ENCODED,
  /** (BINARY) T[]: the array of values that were {@link #ENCODED} and joined. */
  ARRAY_OF_ENCODED,
  /** (nested) BINARY: a key that sorts as the value would if the nulls within it came last. */
  NULLS_LAST_KEY,

  // Lambdas, which {@link Lambdas} builds.

  /** (VARIABLE..., T body) T. It is only ever the last argument of one of those below. */
  LAMBDA,
  /** (literal Int) any: the parameter of an enclosing lambda that has this number. */
  VARIABLE,
  /** (T, lambda of T) the lambda's value, even for a null. */
  LET,
  /** (T[], lambda of T and its BIGINT position from 0) the array of the lambda's values. */
  TRANSFORM,
  /** As {@link #TRANSFORM}: the elements for which the lambda is true. */
  FILTER,
  /** (T[], U initial, lambda of U and T) U. Only a null array gives null by itself. */
  REDUCE,
  /** (T[], lambda of two T that gives an Int) T[]: a stable sort. */
  SORT_WITH,

  // Spark's meanings, where no kernel above has them.

  /** (Int, Int) Int, keeping the lowest bits of a result that does not fit. */
  WRAPPING_ADD,
  /** As {@link #WRAPPING_ADD}. */
  WRAPPING_MULTIPLY,
  /**
   * (literal VARCHAR name, any...): the kernel of that name in the package {@code engine.spark}.
   */
  SPARK,
  /** As {@link #SPARK}, with null for a value that the kernel rejects. */
  TRY_SPARK
}
