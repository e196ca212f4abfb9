package dev.daybreak.storage.output;

import static dev.daybreak.storage.parquet.page.Thrift.required;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.parquet.page.Levels;
import dev.daybreak.storage.parquet.page.Thrift;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;

/** Parquet. A chunk is a row group, and its metadata has offsets from its own start. */
final class ParquetEncoder implements OutputEncoder {
  private static final String MAGIC = "PAR1";

  /** Names the version of the encoding, not of the program, so that upgrades keep the bytes. */
  private static final String CREATED_BY = "daybreak version %d.0.0 (build 1)";

  private final List<Field> fields;
  private final List<TableOutput.Column> columns;
  private final List<SchemaElement> elements;

  /** The footer names it. The third version has changed only the files of tables. */
  private static final int VERSION_OF_OBJECTS = 2;

  /** Whether numbers get dictionaries, text larger ones, and wide rows longer row groups. */
  private final boolean ofTable;

  /** A table's files have no delta encodings, which Iceberg's reader in Spark long refused. */
  private final boolean deltas;

  private final Supplier<PageCodec> codecs;

  ParquetEncoder(List<Field> fields) {
    this(TableOutput.numbered(fields), false, null);
  }

  ParquetEncoder(TableOutput table) {
    this(table.columns(), true, null);
  }

  /** For older readers, which also lack the delta encodings. */
  static ParquetEncoder with(Supplier<PageCodec> codecs, List<Field> fields) {
    return new ParquetEncoder(TableOutput.numbered(fields), false, codecs);
  }

  private ParquetEncoder(
      List<TableOutput.Column> columns, boolean ofTable, @Nullable Supplier<PageCodec> asked) {
    this.columns = columns;
    this.ofTable = ofTable;
    codecs = asked != null ? asked : ZstdEncoder::new;
    deltas = !ofTable && asked == null;
    fields = columns.stream().map(column -> new Field(column.name(), column.type())).toList();
    elements =
        columns.stream().flatMap(column -> ParquetSchema.treeOf(column, ofTable).stream()).toList();
  }

  @Override
  public byte[] header() {
    return MAGIC.getBytes(US_ASCII);
  }

  @Override
  public ChunkWriter writer(Consumer<Chunk> sink) {
    return new ChunkWriter(fields, new RowGroupBuilder(), sink);
  }

  @Override
  public void footer(Supplier<Stream<byte[]>> chunkMetadata, Consumer<byte[]> blocks) {
    List<SchemaElement> schema = new ArrayList<>(elements);
    schema.addFirst(new SchemaElement("schema").setNum_children(columns.size()));
    int leaves = (int) elements.stream().filter(SchemaElement::isSetType).count();
    ColumnOrder order = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
    FileMetaData file =
        new FileMetaData(1, schema, 0, List.of())
            .setCreated_by(
                String.format(
                    Locale.ROOT, CREATED_BY, ofTable ? Sink.Layout.VERSION : VERSION_OF_OBJECTS))
            .setColumn_orders(Collections.nCopies(leaves, order));
    FooterWriter.write(file, chunkMetadata, header(), blocks);
  }

  private NumberBuffer.Form numberForm() {
    if (deltas) {
      return NumberBuffer.Form.DELTAS;
    }
    return ofTable ? NumberBuffer.Form.DICTIONARY : NumberBuffer.Form.PLAIN;
  }

  /** Takes some rows of one column. */
  private interface ColumnSink {
    void append(Column column, int from, int to);
  }

  private final class RowGroupBuilder implements ChunkWriter.Builder, Shredder.Leaves {
    private final PageCodec codec = codecs.get();
    private final List<ColumnSink> sinks = new ArrayList<>();
    private final List<ColumnChunkBuilder> builders = new ArrayList<>();
    private final List<ValueBuffer> flatValues = new ArrayList<>();
    private final ByteSink page = new ByteSink();
    private final ByteSink compressed = new ByteSink();
    private final ByteSink out = new ByteSink();

    RowGroupBuilder() {
      for (TableOutput.Column column : columns) {
        sinks.add(column.type().nested() ? new Shredder(column, this)::append : flat(column));
      }
    }

    private ColumnSink flat(TableOutput.Column column) {
      NullMarks nulls = new NullMarks();
      ValueBuffer values = add(column, List.of(column.name()), nulls);
      flatValues.add(values);
      return (rows, from, to) -> {
        nulls.append(rows, from, to);
        values.append(rows, from, to);
      };
    }

    @Override
    public NestedLevels levelsUpTo(Levels highest) {
      return new NestedLevels(highest, ofTable);
    }

    @Override
    public ValueBuffer add(TableOutput.Column leaf, List<String> path, LevelBuffer levels) {
      Field field = new Field(path.getFirst(), leaf.type());
      SchemaElement element = ParquetSchema.elementOf(field);
      ValueBuffer values = bufferOf(field, element);
      builders.add(new ColumnChunkBuilder(element, path, levels, values, codec));
      return values;
    }

    private ValueBuffer bufferOf(Field field, SchemaElement element) {
      Type type = field.type();
      if (type.bytes()) {
        return new TextBuffer(deltas, ofTable);
      }
      if (type.wide()) {
        return type.nanos() ? new NanosBuffer(field) : new WideBuffer();
      }
      return new NumberBuffer(
          required(element.getType()), !type.equals(Type.TIME_INTERVAL), numberForm());
    }

    @Override
    public void append(Column[] columns, int from, int to) {
      for (int i = 0; i < columns.length; i++) {
        sinks.get(i).append(columns[i], from, to);
      }
    }

    @Override
    public boolean takesDictionaries() {
      return true;
    }

    @Override
    public long sparedBytes(int rows) {
      long spared = 0;
      for (int i = 0; ofTable && i < flatValues.size(); i++) {
        spared += Math.max(0, (long) Long.BYTES * rows - flatValues.get(i).heldBytes());
      }
      return Math.min(spared, (Long.BYTES - Character.BYTES) * (long) rows * flatValues.size());
    }

    @Override
    public long encodedBytes() {
      return (long) page.bytes().length + compressed.bytes().length + out.bytes().length;
    }

    @Override
    public Chunk build(int rows) {
      out.resize(0);
      List<ColumnChunk> chunks = new ArrayList<>();
      long uncompressed = 0;
      try {
        for (ColumnChunkBuilder builder : builders) {
          chunks.add(builder.build(page, compressed, out));
          uncompressed += required(chunks.getLast().getMeta_data()).getTotal_uncompressed_size();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      RowGroup group =
          new RowGroup(chunks, uncompressed, rows).setTotal_compressed_size(out.size());
      return new Chunk(out.toArray(), Thrift.write(group));
    }
  }
}
