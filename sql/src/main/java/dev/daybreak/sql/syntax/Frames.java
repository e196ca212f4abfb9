package dev.daybreak.sql.syntax;

import dev.daybreak.plan.Field;
import java.util.List;

/**
 * Binds the steps of a {@link Query.Frame}. A step such as {@code withColumn} can be written as
 * syntax only once the columns of its input are known, so each reads the last as a {@link
 * Source.Bound}.
 */
public interface Frames {

  /** A step that has been bound. It may be read once. */
  interface Rows {
    List<Field> fields();

    /** Equal for a column that a step only passes on, and its source. */
    Object valueOf(int column);

    /** The keys of its order, whose places follow those of its fields. */
    List<Key> order();
  }

  record Key(int place, boolean descending, boolean nullsFirst) {}

  Rows bind(Query step);

  /** The same for a query that has a text of its own, into which its errors point. */
  Rows bind(Query query, SqlText text);

  /**
   * The rows of one struct that a {@linkplain PythonCalls Python function} gives for these, whose
   * columns are its arguments.
   */
  Rows map(Rows arguments, String function, Expression description);

  /** A second use of the rows, which has the same answers of their Python functions. */
  Rows again(Rows rows);

  /**
   * The rows in the order of their files, if they have no order and come straight from a table. In
   * Spark, programs count on that for the first rows of a file.
   */
  Rows asStored(Rows rows);

  /** The same rows, of which Spark reads these columns for a step that changes none. */
  Rows reading(Rows rows, List<Integer> columns, boolean surely);

  boolean isAggregate(String function);
}
