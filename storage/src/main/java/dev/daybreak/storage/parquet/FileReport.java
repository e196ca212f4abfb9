package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.page.Thrift.required;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.parquet.page.ChunkStatistics;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.StatisticsTrust;
import dev.daybreak.storage.parquet.page.Thrift;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.LittleEndian;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * What a table's manifest needs to know of a data file that a worker wrote. Readers believe it, so
 * it is taken from the file's own footer.
 *
 * @param name within the job's folder
 * @param offsets where its row groups start, or where its deletion vector starts and ends
 * @param columns the first few, or all. A manifest says nothing of the others
 */
public record FileReport(
    String name,
    long bytes,
    long rows,
    List<Long> offsets,
    List<Literal> partition,
    List<ColumnReport> columns) {
  private static final int VERSION = 2;
  private static final int TRAILER_BYTES = 8;

  /** As in Iceberg's own writers, later columns have no bounds. */
  private static final int BOUNDED_COLUMNS = 100;

  /** Stands in for a nested column, of which manifests say nothing. */
  private static final ColumnReport NESTED =
      new ColumnReport(0, 0, new Literal.Null(Type.UNTYPED), new Literal.Null(Type.UNTYPED));

  /** A bound that is not known is a null. */
  public record ColumnReport(long bytes, long nulls, Literal min, Literal max) {}

  /** Takes the end of a file that Daybreak encoded, with all of its footer. */
  public static FileReport of(String name, long bytes, byte[] tail, List<Literal> partition) {
    int end = tail.length - TRAILER_BYTES;
    int length = LittleEndian.getInt(tail, end);
    FileMetaData footer = new FileMetaData();
    Thrift.read(footer, tail, end - length, length);
    List<Long> offsets =
        required(footer.getRow_groups()).stream().map(RowGroup::getFile_offset).toList();
    List<SchemaElement> schema = required(footer.getSchema());
    List<ColumnReport> columns = new ArrayList<>();
    for (int at = 1, leaf = 0; at < schema.size(); ) {
      columns.add(
          NestedSchema.isNested(schema.get(at)) ? NESTED : columnOf(footer, schema.get(at), leaf));
      for (int open = 1; open > 0; open--, at++) {
        open += schema.get(at).getNum_children();
        leaf += schema.get(at).isSetType() ? 1 : 0;
      }
    }
    return new FileReport(name, bytes, footer.getNum_rows(), offsets, partition, columns);
  }

  public FileReport named(String other) {
    return new FileReport(other, bytes, rows, offsets, partition, columns);
  }

  /** The same, of at most so many columns. */
  public FileReport narrowed(int most) {
    return new FileReport(
        name, bytes, rows, offsets, partition, columns.stream().limit(most).toList());
  }

  private static ColumnReport columnOf(FileMetaData footer, SchemaElement element, int position) {
    FileColumn column = ParquetTypes.columnOf(element, new WriterMarks(footer));
    var trust = StatisticsTrust.of(String.valueOf(footer.getCreated_by()));
    long bytes = 0;
    long nulls = 0;
    Bounds bounds = Bounds.ALL_NULL;
    for (RowGroup group : required(footer.getRow_groups())) {
      ColumnMetaData chunk = required(required(group.getColumns()).get(position).getMeta_data());
      bytes += chunk.getTotal_compressed_size();
      nulls += required(chunk.getStatistics()).getNull_count();
      bounds = bounds.union(ChunkStatistics.boundsOf(column, chunk, true, trust));
    }
    Literal unknown = new Literal.Null(column.type());
    return position < BOUNDED_COLUMNS && bounds.min() != null && bounds.max() != null
        ? new ColumnReport(bytes, nulls, bounds.min(), bounds.max())
        : new ColumnReport(bytes, nulls, unknown, unknown);
  }

  /** One split's files, as the text that stands for them in its result. */
  public static String pack(List<FileReport> files) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.write(VERSION);
      for (FileReport file : files) {
        file.write(out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  public static List<FileReport> unpack(String packed, TableOutput table) {
    List<FileReport> files = new ArrayList<>();
    try (var in =
        new DataInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(packed)))) {
      int version = in.read();
      if (version > VERSION) {
        throw new IllegalStateException("A newer version of Daybreak wrote these files");
      }
      while (in.available() > 0) {
        files.add(read(in, table, version));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files;
  }

  private void write(DataOutputStream out) throws IOException {
    out.writeUTF(name);
    out.writeLong(bytes);
    out.writeLong(rows);
    out.writeInt(offsets.size());
    for (long offset : offsets) {
      out.writeLong(offset);
    }
    for (Literal value : partition) {
      write(out, value);
    }
    out.writeInt(columns.size());
    for (ColumnReport column : columns) {
      out.writeLong(column.bytes);
      out.writeLong(column.nulls);
      write(out, column.min);
      write(out, column.max);
    }
  }

  private static FileReport read(DataInputStream in, TableOutput table, int version)
      throws IOException {
    var file =
        new FileReport(
            in.readUTF(),
            in.readLong(),
            in.readLong(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (int left = in.readInt(); left > 0; left--) {
      file.offsets.add(in.readLong());
    }
    for (int position : table.partition()) {
      file.partition.add(read(in, table.typeAt(position)));
    }
    int count = version == 1 ? table.columns().size() : in.readInt();
    for (TableOutput.Column column : table.columns().subList(0, count)) {
      file.columns.add(
          new ColumnReport(
              in.readLong(), in.readLong(), read(in, column.type()), read(in, column.type())));
    }
    return file;
  }

  private static void write(DataOutputStream out, Literal value) throws IOException {
    out.writeBoolean(!(value instanceof Literal.Null));
    switch (value) {
      case Literal.Null _ -> {}
      case Literal.Exact exact -> out.writeUTF(exact.value().toString());
      case Literal.Text text -> out.writeUTF(text.value());
      case Literal.Real _, Literal.Nested _ ->
          throw new IllegalArgumentException(value.type() + " has no upper bounds");
    }
  }

  private static Literal read(DataInputStream in, Type type) throws IOException {
    if (!in.readBoolean()) {
      return new Literal.Null(type);
    }
    String text = in.readUTF();
    return type.bytes() ? Literal.of(text) : new Literal.Exact(type, new BigInteger(text));
  }
}
