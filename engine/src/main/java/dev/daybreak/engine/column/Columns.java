package dev.daybreak.engine.column;

import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Small helpers for finding and making columns. */
public final class Columns {
  private static final boolean[] ALL_NULL = new boolean[Batch.MAX_ROWS];
  private static final int[] ZEROS = new int[Batch.MAX_ROWS];
  private static final Column NULL_NUMBERS = new LongColumn(new long[Batch.MAX_ROWS], ALL_NULL);
  private static final Column NULL_STRINGS = new StringColumn(new byte[0], ZEROS, ZEROS, ALL_NULL);

  static {
    Arrays.fill(ALL_NULL, true);
  }

  private Columns() {}

  public static List<Type> types(List<Symbol> symbols) {
    List<Type> types = new ArrayList<>(symbols.size());
    for (Symbol symbol : symbols) {
      types.add(symbol.type());
    }
    return types;
  }

  /** Where each wanted symbol is in a layout. */
  public static int[] positions(List<Symbol> wanted, List<Symbol> layout) {
    int[] positions = new int[wanted.size()];
    for (int i = 0; i < positions.length; i++) {
      positions[i] = layout.indexOf(wanted.get(i));
      if (positions[i] < 0) {
        throw new IllegalArgumentException(wanted.get(i) + " is not among " + layout);
      }
    }
    return positions;
  }

  public static Column[] pick(Column[] columns, int[] positions) {
    Column[] picked = new Column[positions.length];
    for (int i = 0; i < picked.length; i++) {
      picked[i] = columns[positions[i]];
    }
    return picked;
  }

  public static Column[] concat(Column[] first, Column... second) {
    Column[] both = new Column[first.length + second.length];
    System.arraycopy(first, 0, both, 0, first.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  public static boolean isAllNull(Column column, int rows) {
    boolean[] nulls = column.nulls();
    return nulls != null && Arrays.equals(nulls, 0, rows, ALL_NULL, 0, rows);
  }

  /** How many of the rows are not null. */
  public static int values(Column column, int rows) {
    boolean[] nulls = column.nulls();
    int values = rows;
    for (int row = 0; nulls != null && row < rows; row++) {
      values -= nulls[row] ? 1 : 0;
    }
    return values;
  }

  /** A full batch of nulls. */
  public static Column nulls(Type type) {
    return type.bytes() ? NULL_STRINGS : NULL_NUMBERS;
  }
}
