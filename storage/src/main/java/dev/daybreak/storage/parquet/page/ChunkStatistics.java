package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.parquet.page.Thrift.required;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.MalformedException;
import java.math.BigInteger;
import java.util.Arrays;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Takes from a chunk's statistics only what is sure to hold under SQL's order. */
public final class ChunkStatistics {
  private static final int MAX_BOUND_BYTES = 256;

  private ChunkStatistics() {}

  /** {@code typeOrder} is whether the footer says that the bounds follow the logical type. */
  public static Bounds boundsOf(
      FileColumn column, ColumnMetaData chunk, boolean typeOrder, StatisticsTrust trust) {
    if (column.storage() == Storage.NULL || (trust.any() && claimsOnlyNulls(column, chunk))) {
      return Bounds.ALL_NULL;
    }
    Statistics statistics = statisticsOf(chunk);
    boolean noNulls =
        trust.countOfNoNulls() && statistics.isSetNull_count() && statistics.getNull_count() == 0;
    Literal min = null;
    Literal max = null;
    boolean signed = sortsAsStored(column.storage());
    try {
      if ((signed || typeOrder) && statistics.isSetMin_value() && statistics.isSetMax_value()) {
        min = decode(column, statistics.getMin_value());
        max = decode(column, statistics.getMax_value());
      } else if (signed && statistics.isSetMin() && statistics.isSetMax()) {
        // The old fields were compared as signed values, whatever the type.
        min = decode(column, statistics.getMin());
        max = decode(column, statistics.getMax());
      }
    } catch (MalformedException outOfRange) {
      // Nor does the other bound count, so that no filter passes over the value that fails.
      min = null;
    }
    if (!trust.boundsOf(column)
        || (min != null && max != null && Constants.compare(min, max) > 0)) {
      min = null;
      max = null;
    }
    if (column.type().floating()) {
      // NaN is above every number in SQL. Writers leave it out of bounds, or let it spoil both.
      min = max == null ? null : min;
      max = null;
    }
    return new Bounds(min, max, column.optional() && !noNulls, true);
  }

  /** Whether the statistics count every value as a null, and do not contradict that by bounds. */
  public static boolean claimsOnlyNulls(FileColumn column, ColumnMetaData chunk) {
    Statistics statistics = statisticsOf(chunk);
    return column.optional()
        && statistics.isSetNull_count()
        && statistics.getNull_count() == chunk.getNum_values()
        && !statistics.isSetMin_value()
        && !statistics.isSetMin();
  }

  private static Statistics statisticsOf(ColumnMetaData chunk) {
    return chunk.isSetStatistics() ? required(chunk.getStatistics()) : new Statistics();
  }

  private static boolean sortsAsStored(Storage storage) {
    return switch (storage) {
      case BOOLEAN, INT32, UINT8, UINT16, INT64, MILLIS32, MILLIS64, NANOS64, FLOAT, DOUBLE -> true;
      default -> false;
    };
  }

  private static @Nullable Literal decode(FileColumn column, byte[] bound) {
    if (bound.length > MAX_BOUND_BYTES
        || (column.width() != FileColumn.VARIABLE && bound.length != column.width())) {
      return null;
    }
    return switch (column.storage()) {
      case STRING -> {
        // A bound that was cut short still bounds the values, but may no longer be text.
        String text = new String(bound, UTF_8);
        yield column.type().equals(Type.VARCHAR) && Arrays.equals(text.getBytes(UTF_8), bound)
            ? Literal.of(text)
            : null;
      }
      case DECIMAL_BYTES ->
          bound.length == 0 || bound.length > 2 * Long.BYTES
              ? null
              : new Literal.Exact(column.type(), new BigInteger(bound));
      case UINT64, INT96, INTERVAL, FLOAT16, UUID, NULL, NESTED, UNREADABLE -> null;
      default -> number(column, bound);
    };
  }

  private static @Nullable Literal number(FileColumn column, byte[] bound) {
    Bytes padded = new Bytes(Arrays.copyOf(bound, 2 * Buffer.PADDING), 0, bound.length);
    NumberDecoder decoder = new NumberDecoder(column, 1);
    decoder.start(padded);
    Literal value = Constants.valueAt(decoder.read(1, null, 1), 0, column.type());
    return switch (value) {
      case Literal.Real real when Double.isNaN(real.value()) -> null;
      // Moving timestamps out of the legacy calendar does not keep their order.
      case Literal.Exact time
          when column.calendar() != null
              && LegacyCalendar.moves(column.type(), time.value().longValue()) ->
          null;
      default -> value;
    };
  }
}
