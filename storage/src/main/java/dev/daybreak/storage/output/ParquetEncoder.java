package dev.daybreak.storage.output;

import static dev.daybreak.storage.parquet.page.Thrift.required;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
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

/** Parquet. A chunk is a row group, and its metadata has offsets from its own start. */
final class ParquetEncoder implements OutputEncoder {
  private static final String MAGIC = "PAR1";

  /** Names the version of the encoding, not of the program, so that upgrades keep the bytes. */
  private static final String CREATED_BY = "daybreak version %d.0.0 (build 1)";

  private final List<Field> fields;
  private final List<SchemaElement> elements;

  /**
   * Version 1 has snappy and plain strings. Version 2 has zstd and the delta encodings for them.
   */
  private final int version;

  /** A table's files have no delta encodings, which Iceberg's reader in Spark long refused. */
  private final boolean deltas;

  ParquetEncoder(List<Field> fields, int version) {
    this(fields, version, true);
  }

  private ParquetEncoder(List<Field> fields, int version, boolean deltas) {
    this.deltas = deltas;
    this.version = version;
    this.fields = fields;
    this.elements = fields.stream().map(ParquetSchema::elementOf).toList();
  }

  ParquetEncoder(TableOutput table, int version) {
    this(
        table.columns().stream().map(column -> new Field(column.name(), column.type())).toList(),
        version,
        false);
    for (int i = 0; i < elements.size(); i++) {
      elements.get(i).setField_id(table.columns().get(i).id());
    }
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
    schema.addFirst(new SchemaElement("schema").setNum_children(elements.size()));
    ColumnOrder order = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
    FileMetaData file =
        new FileMetaData(1, schema, 0, List.of())
            .setCreated_by(String.format(Locale.ROOT, CREATED_BY, version))
            .setColumn_orders(Collections.nCopies(elements.size(), order));
    FooterWriter.write(file, chunkMetadata, header(), blocks);
  }

  private final class RowGroupBuilder implements ChunkWriter.Builder {
    private final List<ColumnChunkBuilder> builders = new ArrayList<>();
    private final ByteSink page = new ByteSink();
    private final ByteSink compressed = new ByteSink();
    private final ByteSink out = new ByteSink();

    RowGroupBuilder() {
      PageCodec codec = version == 1 ? new SnappyEncoder() : new ZstdEncoder();
      for (int i = 0; i < fields.size(); i++) {
        Type type = fields.get(i).type();
        SchemaElement element = elements.get(i);
        ValueBuffer values =
            type.bytes()
                ? new TextBuffer(deltas && version > 1)
                : type.nanos()
                    ? new NanosBuffer(fields.get(i))
                    : type.wide()
                        ? new WideBuffer()
                        : new NumberBuffer(
                            required(element.getType()), !type.equals(Type.TIME_INTERVAL), deltas);
        builders.add(new ColumnChunkBuilder(element, values, codec));
      }
    }

    @Override
    public void append(Column[] columns, int from, int to) {
      for (int i = 0; i < columns.length; i++) {
        builders.get(i).append(columns[i], from, to);
      }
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
