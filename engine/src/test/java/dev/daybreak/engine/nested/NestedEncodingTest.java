package dev.daybreak.engine.nested;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.engine.text.TextWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Arrays of arrays, with nulls at both levels, against Java's own comparison of lists. */
class NestedEncodingTest {
  private final Random random = new Random(38);

  @Test
  void numbersOfEveryWidth() {
    check(
        () ->
            BigInteger.ONE
                .shiftLeft(random.nextInt(127))
                .add(BigInteger.valueOf(random.nextInt(3) - 1))
                .multiply(BigInteger.valueOf(random.nextInt(3) - 1)),
        (out, value) -> out.addWide(value.shiftRight(64).longValue(), value.longValue()),
        in -> in.readWide(new Int128()).toBigInteger());
    check(
        () -> random.nextLong() >> random.nextInt(64),
        NestedWriter::addLong,
        NestedReader::readLong);
  }

  @Test
  void reals() {
    double[] values = {0, 1.5, -1.5, Double.NaN, Double.MIN_VALUE, Double.NEGATIVE_INFINITY, 1e300};
    check(
        () -> values[random.nextInt(values.length)], NestedWriter::addReal, NestedReader::readReal);
  }

  @Test
  void stringsWithTheBytesThatEndOrEscapeOne() {
    check(
        () ->
            random
                .ints(random.nextInt(4), 0, 4)
                .mapToObj(List.of("\0", "\377", "\1", "abcdefg")::get)
                .collect(Collectors.joining()),
        (out, value) -> out.addBytes(value.getBytes(ISO_8859_1), 0, value.length()),
        in -> {
          TextWriter text = new TextWriter();
          in.readBytes(text);
          return new String(text.bytes(), 0, text.size(), ISO_8859_1);
        });
  }

  private <T extends Comparable<T>> void check(
      Supplier<T> leaf, BiConsumer<NestedWriter, T> write, Function<NestedReader, T> read) {
    List<List<List<T>>> rows = Stream.generate(() -> list(() -> list(leaf))).limit(300).toList();
    NestedBuilder builder = new NestedBuilder();
    for (List<List<T>> row : rows) {
      write(builder, row, (out, inner) -> write(out, inner, write));
      builder.endRow();
    }
    builder.addNull();
    builder.endRow();
    StringColumn column = builder.finish();
    assertThat(column.isNull(rows.size())).isTrue();

    Comparator<List<T>> inner = byItems(Comparator.nullsFirst(Comparator.<T>naturalOrder()));
    Comparator<List<List<T>>> order = byItems(Comparator.nullsFirst(inner));
    NestedReader reader = new NestedReader();
    for (int a = 0; a < rows.size(); a++) {
      assertThat(read(reader.at(column, a), in -> read(in, read))).isEqualTo(rows.get(a));
      reader.at(column, a).skip();
      assertThat(reader.position()).isEqualTo(column.starts()[a] + column.lengths()[a]);
      for (int b = 0; b < rows.size(); b++) {
        assertThat(Integer.signum(ValueOrder.compare(column, a, column, b, false)))
            .as("%s and %s", rows.get(a), rows.get(b))
            .isEqualTo(Integer.signum(order.compare(rows.get(a), rows.get(b))));
      }
    }
  }

  private <T> List<T> list(Supplier<T> item) {
    return Stream.generate(() -> random.nextInt(5) == 0 ? null : item.get())
        .limit(random.nextInt(4))
        .toList();
  }

  private static <T> void write(
      NestedWriter out, List<T> items, BiConsumer<NestedWriter, T> write) {
    out.open();
    for (T item : items) {
      if (item == null) {
        out.addNull();
      } else {
        write.accept(out, item);
      }
    }
    out.close();
  }

  private static <T> List<T> read(NestedReader in, Function<NestedReader, T> read) {
    List<T> items = new ArrayList<>();
    for (in.enter(); in.hasNext(); ) {
      items.add(in.skipNull() ? null : read.apply(in));
    }
    in.leave();
    return items;
  }

  private static <T> Comparator<List<T>> byItems(Comparator<T> order) {
    return (a, b) ->
        IntStream.range(0, Math.min(a.size(), b.size()))
            .map(i -> order.compare(a.get(i), b.get(i)))
            .filter(sign -> sign != 0)
            .findFirst()
            .orElse(a.size() - b.size());
  }
}
