package dev.daybreak.storage;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.scan.Scanner;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.table.Splits;
import dev.daybreak.storage.table.Tables;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A pinned table and a scan of it, which tests narrow down and then run. */
public final class Reading {
  private final ObjectStore store;
  private PinnedTable table;
  private List<Symbol> all = List.of();
  private List<Symbol> outputs = List.of();
  private final List<Expr> filters = new ArrayList<>();
  private long memoryBytes = 256 << 20;

  public Reading(ObjectStore store, TableSpec spec) {
    this.store = store;
    table = new Tables(store).pin(spec);
    readAll();
  }

  private void readAll() {
    List<Field> fields = table.schema().columns();
    all =
        IntStream.range(0, fields.size())
            .mapToObj(i -> new Symbol(i, fields.get(i).name(), fields.get(i).type()))
            .toList();
    outputs = all;
  }

  public static Reading of(Object path, Field... declared) {
    return of(path, TextOptions.NONE, declared);
  }

  public static Reading of(Object path, TextOptions options, Field... declared) {
    return new Reading(
        ObjectStores.fromEnvironment(),
        new TableSpec(path.toString(), null, List.of(declared), List.of(), options));
  }

  public PinnedTable table() {
    return table;
  }

  /** Each column as "name TYPE". */
  public List<String> columns() {
    return all.stream().map(column -> column.name() + " " + column.type()).toList();
  }

  public Symbol column(String name) {
    return all.stream().filter(column -> column.name().equals(name)).findFirst().orElseThrow();
  }

  public Reading select(String... names) {
    outputs = List.of(names).stream().map(this::column).toList();
    return this;
  }

  public Reading where(Expr... conjuncts) {
    filters.clear();
    filters.addAll(List.of(conjuncts));
    return this;
  }

  /** As if another version had found these columns in the files. */
  public Reading pinnedWith(Field... columns) {
    table = table.with(new TableSchema(List.of(columns), 0).withOrigin(table.schema().origin()));
    readAll();
    return this;
  }

  public Reading refusingEmptyEnd() {
    table = table.with(table.schema().withText(table.schema().text().refusingEmptyEnd()));
    return this;
  }

  public Reading withMemory(long bytes) {
    memoryBytes = bytes;
    return this;
  }

  public Node.Scan scan() {
    List<Symbol> used =
        all.stream().filter(column -> outputs.contains(column) || uses(filters, column)).toList();
    return new Node.Scan(0, "t", used, List.copyOf(filters), outputs);
  }

  private static boolean uses(List<Expr> exprs, Symbol column) {
    return exprs.stream()
        .anyMatch(
            expr ->
                expr.equals(column) || (expr instanceof Call call && uses(call.args(), column)));
  }

  public List<FilePiece> pieces() {
    return Splits.cut(table, scan(), 1).stream().flatMap(cut -> cut.pieces().stream()).toList();
  }

  public void forEach(List<FilePiece> pieces, Consumer<Batch> action) {
    MemoryPool pool = new MemoryPool(memoryBytes, 1);
    try (TaskContext task = pool.openTask(Path.of("unused"));
        BatchStream rows =
            new Scanner(store, pool, true)
                .open("job", scan(), List.of(), table.schema(), pieces, task)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        action.accept(batch);
      }
    }
  }

  public byte[] encode(OutputFormat format, List<FilePiece> pieces) {
    return encode(OutputEncoder.of(format, fields()), pieces);
  }

  public byte[] encodeForTable() {
    var table =
        new TableOutput(
            TableWrite.Mode.APPEND, null, TableOutput.numbered(fields()), List.of(), List.of());
    return encode(OutputEncoder.of(table), pieces());
  }

  private List<Field> fields() {
    return outputs.stream().map(column -> new Field(column.name(), column.type())).toList();
  }

  private byte[] encode(OutputEncoder encoder, List<FilePiece> pieces) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(encoder.header());
    List<byte[]> metadata = new ArrayList<>();
    ChunkWriter writer =
        encoder.writer(
            chunk -> {
              file.writeBytes(chunk.bytes());
              metadata.add(chunk.metadata());
            });
    forEach(pieces, writer::append);
    writer.finish();
    file.writeBytes(encoder.footer(metadata));
    return file.toByteArray();
  }

  public String csv(List<FilePiece> pieces) {
    return new String(encode(OutputFormat.CSV, pieces), StandardCharsets.UTF_8);
  }

  /** The rows, in file order, as CSV with a header. */
  public String csv() {
    return csv(pieces());
  }
}
