package dev.daybreak.sim.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Prints a contest's results as a Markdown table: a row for each design, over several seeds. */
final class Table<T> {
  private record Column<T>(String title, String format, ToDoubleFunction<T> value) {}

  private final int seeds;
  private final List<Column<T>> columns = new ArrayList<>();
  private boolean headed;

  Table(String title, int seeds) {
    this.seeds = seeds;
    System.out.printf("%n### %s%n%nMedian (least to most) of %d seeds.%n%n", title, seeds);
  }

  Table<T> column(String title, String format, ToDoubleFunction<T> value) {
    columns.add(new Column<>(title, format, value));
    return this;
  }

  void row(String name, LongFunction<T> run) {
    if (!headed) {
      headed = true;
      print("", columns.stream().map(Column::title));
      print("---", columns.stream().map(_ -> "---"));
    }
    List<T> results = LongStream.rangeClosed(1, seeds).parallel().mapToObj(run).toList();
    print(name, columns.stream().map(column -> cell(column, results)));
  }

  private String cell(Column<T> column, List<T> results) {
    double[] values = results.stream().mapToDouble(column.value).sorted().toArray();
    List<String> shown =
        Stream.of(values.length / 2, 0, values.length - 1)
            .map(index -> String.format(Locale.ROOT, column.format, values[index]))
            .toList();
    return shown.get(1).equals(shown.get(2))
        ? shown.getFirst()
        : "%s (%s to %s)".formatted(shown.get(0), shown.get(1), shown.get(2));
  }

  private static void print(String first, Stream<String> cells) {
    System.out.println(cells.collect(Collectors.joining(" | ", "| " + first + " | ", " |")));
  }
}
