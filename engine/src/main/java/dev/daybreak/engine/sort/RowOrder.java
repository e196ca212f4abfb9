package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** An order of rows: by its keys, and then perhaps by the remaining columns, to break ties. */
public final class RowOrder {
  /** One column of the order, by its position in a row. */
  record Key(int position, boolean descending, boolean nullsFirst, boolean real) {
    static Key ascending(int position) {
      return new Key(position, false, false, false);
    }

    int compare(Column left, int leftRow, Column right, int rightRow) {
      boolean leftNull = left.isNull(leftRow);
      boolean rightNull = right.isNull(rightRow);
      if (leftNull || rightNull) {
        return nullsFirst
            ? Boolean.compare(rightNull, leftNull)
            : Boolean.compare(leftNull, rightNull);
      }
      int order = ValueOrder.compare(left, leftRow, right, rightRow, real);
      return descending ? -order : order;
    }
  }

  private final Key[] keys;
  private final int stated;

  private RowOrder(Key[] keys, int stated) {
    this.keys = keys;
    this.stated = stated;
  }

  /** An order in which rows with equal keys tie. */
  public static RowOrder of(List<SortKey> order, List<Symbol> layout) {
    return new RowOrder(resolve(order, layout), order.size());
  }

  /** An order in which only identical rows tie, so that no answer depends on arrival. */
  public static RowOrder total(List<SortKey> order, List<Symbol> layout) {
    List<Symbol> used = order.stream().map(SortKey::symbol).toList();
    Stream<SortKey> rest = layout.stream().filter(s -> !used.contains(s)).map(SortKey::ascending);
    return new RowOrder(
        resolve(Stream.concat(order.stream(), rest).toList(), layout), order.size());
  }

  /** The keys that put each group's rows together, and in order. */
  public static List<SortKey> grouped(List<Symbol> groups, List<SortKey> order) {
    return Stream.concat(groups.stream().map(SortKey::ascending), order.stream()).toList();
  }

  private static Key[] resolve(List<SortKey> order, List<Symbol> layout) {
    int[] positions = Columns.positions(order.stream().map(SortKey::symbol).toList(), layout);
    Key[] keys = new Key[positions.length];
    for (int i = 0; i < keys.length; i++) {
      SortKey key = order.get(i);
      keys[i] =
          new Key(positions[i], key.descending(), key.nullsFirst(), key.symbol().type().floating());
    }
    return keys;
  }

  /** The opposite order. */
  public RowOrder reversed() {
    return new RowOrder(
        Arrays.stream(keys)
            .map(k -> new Key(k.position, !k.descending, !k.nullsFirst, k.real))
            .toArray(Key[]::new),
        stated);
  }

  public int compare(Column[] left, int leftRow, Column[] right, int rightRow) {
    return compareFrom(0, left, leftRow, right, rightRow);
  }

  int compareFrom(int firstKey, Column[] left, int leftRow, Column[] right, int rightRow) {
    for (int i = firstKey; i < keys.length; i++) {
      Key key = keys[i];
      int order = key.compare(left[key.position], leftRow, right[key.position], rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** This order, with a column of group numbers in place of its first keys. */
  RowOrder withGroupNumbers(int replacedKeys, int position) {
    Key[] result =
        Stream.concat(Stream.of(Key.ascending(position)), Arrays.stream(keys).skip(replacedKeys))
            .toArray(Key[]::new);
    return new RowOrder(result, stated - replacedKeys + 1);
  }

  Key key(int index) {
    return keys[index];
  }

  int size() {
    return keys.length;
  }

  /** How many keys come before those that only break ties. */
  int stated() {
    return stated;
  }
}
