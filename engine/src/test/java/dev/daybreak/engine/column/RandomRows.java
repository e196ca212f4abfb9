package dev.daybreak.engine.column;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Seeded rows as plain objects (BigInteger, Double, String or null), and streams of them in every
 * physical form. A stream spoils each batch when the next is asked for, as operators may.
 */
public final class RandomRows {
  private static final double[] ODD_DOUBLES = {
    0, Double.MIN_VALUE, -Double.MIN_NORMAL, 1e300, -1e300, 1e-300, 0.1
  };

  public final Random random;
  private int nextSymbol;

  public RandomRows(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  public List<Symbol> symbols(List<Type> types) {
    return types.stream().map(this::symbol).toList();
  }

  public Symbol symbol(Type type) {
    nextSymbol++;
    return new Symbol(nextSymbol, "c" + nextSymbol, type);
  }

  /** A node that only names its columns. */
  public static Node leaf(List<Symbol> outputs) {
    return new Node.Values(outputs, List.of());
  }

  public Type anyType() {
    return oneOf(Type.INTEGER, Type.BIGINT, Type.decimal(38, 2), Type.DOUBLE, Type.VARCHAR);
  }

  public List<Type> types(int count) {
    return Stream.generate(this::anyType).limit(count).toList();
  }

  @SafeVarargs
  public final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Skewed draws from about {@code distinct} values, some of which appear only late. */
  public Supplier<Object> values(Type type, int distinct) {
    int style = random.nextInt(4);
    double nullShare = oneOf(0.0, 0.0, 0.001, 0.2);
    List<Object> pool = new ArrayList<>();
    return () -> {
      if (random.nextDouble() < nullShare) {
        return null;
      }
      if (pool.isEmpty() || (pool.size() < distinct && random.nextBoolean())) {
        pool.add(value(type, style, pool.size()));
        return pool.getLast();
      }
      return pool.get((int) (pool.size() * random.nextDouble() * random.nextDouble()));
    };
  }

  public List<List<Object>> rows(int count, List<Supplier<Object>> columns) {
    return Stream.generate(() -> columns.stream().map(Supplier::get).toList())
        .limit(count)
        .toList();
  }

  public List<List<Object>> rows(List<Type> types, int count) {
    return rows(count, types.stream().map(type -> values(type, oneOf(1, 5, 300, count))).toList());
  }

  private Object value(Type type, int style, int serial) {
    boolean odd = style == 3 && random.nextInt(50) == 0;
    if (type.bytes()) {
      String text = "é\0k" + serial;
      return serial == 1 ? "" : style == 0 ? "" + serial : text.repeat(odd ? 40 : 1 + serial % 5);
    }
    if (type.floating()) {
      return odd
          ? ODD_DOUBLES[random.nextInt(ODD_DOUBLES.length)]
          : Math.scalb(random.nextGaussian(), style == 0 ? 0 : random.nextInt(-60, 60));
    }
    int bits = type.wide() ? 100 : type.equals(Type.INTEGER) ? 31 : 63;
    if (odd) {
      BigInteger limit = BigInteger.ONE.shiftLeft(bits);
      return random.nextBoolean() ? limit.negate() : limit.subtract(BigInteger.ONE);
    }
    return switch (style) {
      case 0 -> BigInteger.valueOf(serial);
      case 1 -> BigInteger.valueOf(7 - 1000L * serial);
      default ->
          new BigInteger(random.nextInt(bits), random)
              .multiply(oneOf(BigInteger.ONE, BigInteger.ONE.negate()));
    };
  }

  public BatchStream stream(List<Type> types, List<List<Object>> rows) {
    Random forms = new Random(random.nextLong());
    double codedShare = oneOf(0.0, 0.9, 1.0);
    int longest = oneOf(100, Batch.MAX_ROWS, 4 * Batch.MAX_ROWS);
    return new BatchStream() {
      private int from;
      private Column[] lent = {};

      @Override
      public Batch next() {
        Arrays.stream(lent).forEach(RandomRows::spoil);
        int count =
            Math.min(rows.size() - from, Math.min(Batch.MAX_ROWS, 1 + forms.nextInt(longest)));
        if (count == 0) {
          return null;
        }
        List<List<Object>> part = rows.subList(from, from + count);
        from += count;
        lent = new Column[types.size()];
        Arrays.setAll(
            lent,
            i ->
                column(
                    types.get(i),
                    part.stream().map(row -> row.get(i)).toList(),
                    forms.nextDouble() < codedShare));
        return new Batch(count, lent);
      }

      @Override
      public void close() {}
    };
  }

  /** In the other form, strings have a dictionary and wide decimals both words. */
  public static Column column(Type type, List<?> values, boolean otherForm) {
    int count = values.size();
    boolean[] flags = new boolean[count];
    for (int row = 0; row < count; row++) {
      flags[row] = values.get(row) == null;
    }
    boolean[] nulls = values.stream().anyMatch(Objects::isNull) ? flags : null;
    if (type.bytes() && otherForm) {
      Map<Object, Integer> codeOf = new LinkedHashMap<>(Map.of("unused", 0));
      int[] codes = new int[count];
      Arrays.setAll(
          codes,
          row -> flags[row] ? 0 : codeOf.computeIfAbsent(values.get(row), _ -> codeOf.size()));
      StringColumn entries = strings(List.copyOf(codeOf.keySet()), null);
      return new DictionaryColumn(new Dictionary(entries, codeOf.size()), codes, nulls);
    }
    if (type.bytes()) {
      return strings(values, nulls);
    }
    long[] low = new long[count];
    long[] high = new long[count];
    boolean wide = type.wide() && otherForm;
    for (int row = 0; row < count; row++) {
      if (values.get(row) instanceof Double real) {
        low[row] = Reals.bits(real);
      } else if (values.get(row) instanceof BigInteger exact) {
        low[row] = exact.longValue();
        high[row] = exact.shiftRight(Long.SIZE).longValue();
        wide |= exact.bitLength() >= Long.SIZE;
      }
    }
    return wide ? new WideColumn(high, low, nulls) : new LongColumn(low, nulls);
  }

  private static StringColumn strings(List<?> values, boolean[] nulls) {
    var bytes = new java.io.ByteArrayOutputStream();
    int[] starts = new int[values.size()];
    int[] lengths = new int[values.size()];
    for (int row = 0; row < values.size(); row++) {
      starts[row] = bytes.size();
      bytes.writeBytes(Objects.toString(values.get(row), "").getBytes(StandardCharsets.ISO_8859_1));
      lengths[row] = bytes.size() - starts[row];
    }
    return new StringColumn(bytes.toByteArray(), starts, lengths, nulls);
  }

  private static void spoil(Column column) {
    switch (column) {
      case LongColumn numbers -> Arrays.fill(numbers.values(), 0x5555);
      case WideColumn wide -> Arrays.fill(wide.low(), 0x5555);
      case StringColumn strings -> Arrays.fill(strings.bytes(), (byte) '?');
      case DictionaryColumn coded -> Arrays.fill(coded.codes(), 0);
    }
  }

  /** Reads a stream to its end and closes it, checking what every batch must hold to. */
  public static List<List<Object>> collect(List<Type> types, BatchStream stream) {
    List<List<Object>> rows = new ArrayList<>();
    try (stream) {
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        assertTrue(batch.rows() >= 1 && batch.rows() <= Batch.MAX_ROWS);
        assertEquals(types.size(), batch.columns().length);
        for (int row = 0; row < batch.rows(); row++) {
          Object[] values = new Object[types.size()];
          for (int i = 0; i < values.length; i++) {
            values[i] = valueAt(batch.column(i), row, types.get(i));
          }
          rows.add(Arrays.asList(values));
        }
      }
    }
    return rows;
  }

  public static Object valueAt(Column column, int row, Type type) {
    Object value =
        switch (column) {
          case LongColumn(var values, _) ->
              type.floating() ? (Object) Reals.value(values[row]) : BigInteger.valueOf(values[row]);
          case WideColumn(var high, var low, _) ->
              new BigInteger(ByteBuffer.allocate(16).putLong(high[row]).putLong(low[row]).array());
          case StringColumn(var bytes, var starts, var lengths, _) ->
              new String(bytes, starts[row], lengths[row], StandardCharsets.ISO_8859_1);
          case DictionaryColumn(var dictionary, var codes, _) -> {
            assertTrue(codes[row] < dictionary.size());
            yield column.isNull(row) ? "" : valueAt(dictionary.values(), codes[row], type);
          }
        };
    if (!column.isNull(row)) {
      return value;
    }
    assertTrue(List.of("", 0.0, BigInteger.ZERO).contains(value), "a null row holds zero");
    return null;
  }

  /** Asserts that two lists have the same rows, in any order. */
  public static void assertSameRows(List<List<Object>> expected, List<List<Object>> actual) {
    Map<List<Object>, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    assertEquals(
        List.of(),
        surplus.entrySet().stream().filter(row -> row.getValue() != 0).limit(6).toList());
  }
}
