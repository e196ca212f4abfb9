package dev.daybreak.reference.kernels;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.expr.FilterOperator;
import dev.daybreak.engine.expr.ProjectOperator;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.sort.SortOperator;
import dev.daybreak.engine.sort.TopPerGroupOperator;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.engine.window.WindowOperator;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A copy of DuckDB's table {@code t}, and the plans of queries over it run without a planner. */
record MemoryTable(List<Field> fields, List<List<Literal>> rows, boolean dictionaries) {
  static MemoryTable copyOf(DuckDb db) {
    List<Field> fields =
        db.columns("t").stream()
            .map(column -> column.split(" "))
            .map(parts -> new Field(parts[0], type(parts[1])))
            .toList();
    List<List<Literal>> rows = new ArrayList<>();
    for (List<String> row : db.rows("FROM t ORDER BY id")) {
      rows.add(
          IntStream.range(0, row.size())
              .mapToObj(i -> literal(fields.get(i).type(), row.get(i)))
              .toList());
    }
    return new MemoryTable(fields, rows, false);
  }

  /** The lines of a resource, less comments and blank ones. */
  static Stream<String> lines(String resource) throws IOException {
    try (InputStream in = MemoryTable.class.getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"));
    }
  }

  MemoryTable withRows(List<List<Literal>> others) {
    return new MemoryTable(fields, others, dictionaries);
  }

  MemoryTable withDictionaries() {
    return new MemoryTable(fields, rows, true);
  }

  MemoryTable shuffled(long seed) {
    List<List<Literal>> others = new ArrayList<>(rows);
    Collections.shuffle(others, new Random(seed));
    return withRows(others);
  }

  Select compile(String sql) {
    return SqlCompiler.compile(
        sql, Map.of("t", new TableSchema(fields, 0)), Environment.at(Instant.EPOCH));
  }

  /** A query's rows as text, in the order of its ORDER BY. It must not spill. */
  List<List<String>> run(Select select) {
    try (TaskContext task = new MemoryPool(1 << 30, 1).openTask(Path.of("unused"))) {
      return run(select, task);
    }
  }

  List<List<String>> run(Select select, TaskContext task) {
    Node root = select.root();
    if (!select.order().isEmpty()) {
      root = new Node.Sort(root, select.order(), 0, Node.Sort.NO_LIMIT);
    }
    return run(root, select.columns(), task);
  }

  List<List<String>> run(Node root, List<Symbol> columns, TaskContext task) {
    int[] positions = Columns.positions(columns, root.outputs());
    List<List<String>> result = new ArrayList<>();
    try (BatchStream stream = open(root, task)) {
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        assertThat(batch.rows()).isBetween(1, Batch.MAX_ROWS);
        for (int row = 0; row < batch.rows(); row++) {
          List<String> values = new ArrayList<>();
          for (int i = 0; i < positions.length; i++) {
            values.add(text(columns.get(i).type(), batch.column(positions[i]), row));
          }
          result.add(values);
        }
      }
    }
    return result;
  }

  BatchStream open(Node node, TaskContext task) {
    return switch (node) {
      case Node.Scan scan -> scan(scan.outputs());
      case Node.Project n -> new ProjectOperator(n, open(n.input(), task), task);
      case Node.Filter n -> new FilterOperator(n, open(n.input(), task), task);
      case Node.Window n -> new WindowOperator(n, open(n.input(), task), task);
      case Node.Sort n -> new SortOperator(n, open(n.input(), task), task);
      case Node.TopPerGroup n -> new TopPerGroupOperator(n, open(n.input(), task), task);
      default -> throw new IllegalArgumentException(node.toString());
    };
  }

  /** Batches of uneven lengths. */
  private BatchStream scan(List<Symbol> symbols) {
    Random random = new Random(1);
    return new BatchStream() {
      private int from;

      @Override
      public Batch next() {
        int length = random.nextBoolean() ? Batch.MAX_ROWS : 1 + random.nextInt(Batch.MAX_ROWS);
        List<List<Literal>> part = rows.subList(from, Math.min(from + length, rows.size()));
        from += part.size();
        return part.isEmpty()
            ? null
            : new Batch(
                part.size(), symbols.stream().map(s -> column(s, part)).toArray(Column[]::new));
      }

      @Override
      public void close() {}
    };
  }

  private Column column(Symbol symbol, List<List<Literal>> part) {
    int index = fields.stream().map(Field::name).toList().indexOf(symbol.name());
    List<Literal> values = part.stream().map(row -> row.get(index)).toList();
    Column flat = Constants.column(symbol.type(), values);
    if (!dictionaries || !symbol.type().bytes()) {
      return flat;
    }
    // One entry belongs to no row, and null rows point at it.
    Map<Literal, Integer> codes = new LinkedHashMap<>(Map.of(Literal.of("no row's"), 0));
    int[] coded =
        values.stream()
            .mapToInt(
                v -> v instanceof Literal.Null ? 0 : codes.computeIfAbsent(v, _ -> codes.size()))
            .toArray();
    Column entries = Constants.column(symbol.type(), List.copyOf(codes.keySet()));
    return new DictionaryColumn(
        new Dictionary((StringColumn) entries, codes.size()), coded, flat.nulls());
  }

  private static String text(Type type, Column column, int row) {
    if (!column.isNull(row)) {
      return TextWriter.show(type, column, row);
    }
    boolean blank =
        switch (column) {
          case LongColumn longs -> longs.values()[row] == 0;
          case WideColumn wide -> (wide.high()[row] | wide.low()[row]) == 0;
          case StringColumn strings -> strings.lengths()[row] == 0;
          case DictionaryColumn _ -> true;
        };
    assertThat(blank).as("a null row holds a blank").isTrue();
    return null;
  }

  private static Type type(String name) {
    String[] parts = name.split("[(,)]", -1);
    return parts.length > 1
        ? Type.decimal(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]))
        : Type.of(Type.Kind.valueOf(name));
  }

  private static Literal literal(Type type, String text) {
    if (text == null || type.bytes()) {
      return text == null ? new Literal.Null(type) : Literal.of(text);
    }
    TextParser parser = new TextParser(type);
    byte[] bytes = text.getBytes(UTF_8);
    assertThat(parser.parse(bytes, 0, bytes.length)).as(text).isTrue();
    return type.floating()
        ? new Literal.Real(type, Reals.value(parser.low()))
        : new Literal.Exact(type, new Int128().set(parser.high(), parser.low()).toBigInteger());
  }
}
