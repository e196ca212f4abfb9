package dev.daybreak.storage.records;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.iceberg.metadata.AvroSnappy;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.PinnedInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/** An Avro container file, in the types that Spark gives it. */
final class AvroRecords implements RecordFile {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final long YEAR_1900_DAYS = -25_567;

  private final PinnedInput input;
  private final AvroRows batch = new AvroRows();
  private final AvroBlock block = new AvroBlock();
  private final DataFileReader<Object> file;
  private final List<Field> columns;
  private final boolean oldCalendar;

  /** Where the file's first block begins, and where the piece's does. */
  private final long firstBlock;

  private long ownBlock;
  private long end;
  private long rowsRead;
  private long rowsLeftInBlock;

  /** Before the piece; -1 until they are asked for. */
  private long rowsBefore = -1;

  AvroRecords(PinnedInput input, @Nullable FieldIds ids) throws IOException {
    this.input = input;
    AvroSnappy.register();
    file = new DataFileReader<>(new Seekable(input), new GenericDatumReader<>());
    MalformedException.require(
        file.getSchema().getType() == Schema.Type.RECORD, "its values are no records");
    columns = fieldsOf(file.getSchema(), Set.of(), ids);
    firstBlock = file.previousSync();
    oldCalendar = file.getMeta("org.apache.spark.legacyDateTime") != null;
  }

  private record Seekable(PinnedInput input) implements SeekableInput {
    @Override
    public void seek(long offset) {
      input.seek(offset);
    }

    @Override
    public long tell() {
      return input.position();
    }

    @Override
    public long length() {
      return input.size();
    }

    @Override
    public int read(byte[] into, int at, int length) {
      return input.read(into, at, length);
    }

    @Override
    public void close() {}
  }

  /** Takes the names of the records around it, since a record may hold its own kind. */
  private static List<Field> fieldsOf(Schema record, Set<String> around, @Nullable FieldIds ids) {
    Set<String> open = new HashSet<>(around);
    return !open.add(record.getFullName()) || open.size() >= Type.MAX_DEPTH / 2
        ? List.of()
        : record.getFields().stream()
            .map(
                field -> {
                  String name =
                      RecordFile.nameOf(field.name(), field.getObjectProp("field-id"), ids);
                  return new Field(
                      name, typeOf(field.schema(), open, RecordFile.within(ids, name)));
                })
            .toList();
  }

  private static Type typeOf(Schema written, Set<String> around, @Nullable FieldIds ids) {
    Schema schema = withoutNull(written);
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return decimal.getPrecision() > Type.MAX_PRECISION
          ? Type.UNTYPED
          : Type.decimal(decimal.getPrecision(), decimal.getScale());
    }
    if (schema.getProp("spark.sql.catalyst.type") != null) {
      return Type.UNTYPED;
    }
    return switch (schema.getType()) {
      case BOOLEAN -> Type.BOOLEAN;
      case INT -> logicalOf(schema).equals("date") ? Type.DATE : Type.INTEGER;
      case LONG ->
          logicalOf(schema).matches("(local-)?timestamp-mi(lli|cro)s")
              ? Type.timestamp(!logicalOf(schema).startsWith("local"), false)
              : Type.BIGINT;
      case FLOAT -> Type.FLOAT;
      case DOUBLE -> Type.DOUBLE;
      case STRING, ENUM, NULL -> Type.VARCHAR;
      case BYTES, FIXED -> logicalOf(schema).equals("uuid") ? Type.UNTYPED : Type.BINARY;
      case ARRAY ->
          RecordFile.whole(
              Type.array(
                  typeOf(schema.getElementType(), around, RecordFile.within(ids, "element"))));
      case MAP ->
          RecordFile.whole(
              Type.map(
                  Type.VARCHAR,
                  typeOf(schema.getValueType(), around, RecordFile.within(ids, "value"))));
      case RECORD -> RecordFile.whole(Type.struct(fieldsOf(schema, around, ids)));
      case UNION -> Type.UNTYPED;
    };
  }

  static String logicalOf(Schema schema) {
    return schema.getLogicalType() == null ? "" : schema.getLogicalType().getName();
  }

  /** A union of null and one other type is that type. */
  static Schema withoutNull(Schema schema) {
    if (!schema.isUnion() || schema.getTypes().isEmpty() || schema.getTypes().size() > 2) {
      return schema;
    }
    Schema first = schema.getTypes().getFirst();
    Schema last = schema.getTypes().getLast();
    return first.getType() == Schema.Type.NULL
        ? last
        : last.getType() == Schema.Type.NULL || first.equals(last) ? first : schema;
  }

  @Override
  public List<Field> columns() {
    return columns;
  }

  @Override
  public long rows() {
    return file.hasNext()
        ? file.getBlockCount() * Math.max(1, input.size() / Math.max(1, file.getBlockSize()))
        : 0;
  }

  @Override
  public long start(FilePiece piece, BitSet wanted, Map<Integer, Type> flat, List<Expr> filters)
      throws IOException {
    batch.want(file.getSchema(), wanted, flat);
    end = piece.offset() + piece.length();
    file.sync(piece.offset());
    input.expectUpTo(end);
    ownBlock = file.previousSync();
    return 12L * MAX_BATCH_BYTES;
  }

  @Override
  public int advance() throws IOException {
    batch.clear();
    for (long bytes = 0;
        batch.rows() < Batch.MAX_ROWS
            && bytes < MAX_BATCH_BYTES
            && (rowsLeftInBlock > 0 || nextBlock());
        rowsLeftInBlock--) {
      bytes += block.available();
      batch.read(block);
      bytes -= block.available();
    }
    rowsRead += batch.rows();
    return batch.rows();
  }

  private boolean nextBlock() throws IOException {
    MalformedException.require(block.available() == 0, "a block has more than its records");
    if (isPastEnd()) {
      return false;
    }
    if (!file.hasNext()) {
      // The library takes a file that is cut short for one that has ended.
      MalformedException.require(file.previousSync() == input.size(), "it ends within a block");
      return false;
    }
    rowsLeftInBlock = file.getBlockCount();
    MalformedException.require(rowsLeftInBlock > 0, "a block is damaged");
    block.start(file.nextBlock());
    return true;
  }

  @Override
  public long endPosition() throws IOException {
    if (rowsBefore < 0) {
      rowsBefore = countRowsBefore();
    }
    return rowsBefore + rowsRead;
  }

  /** Only each block says how many it has. */
  private long countRowsBefore() throws IOException {
    PinnedInput heads = input.another();
    long rows = 0;
    byte[] head = new byte[2 * AvroBlock.MAX_NUMBER_BYTES];
    for (long at = firstBlock; at < ownBlock; ) {
      heads.seek(at);
      int length = heads.readNBytes(head, 0, head.length);
      var bytes = new ByteArrayInputStream(head, 0, length);
      Decoder numbers = DecoderFactory.get().directBinaryDecoder(bytes, null);
      long count = numbers.readLong();
      long size = numbers.readLong();
      at += length - bytes.available() + size + DataFileConstants.SYNC_SIZE;
      MalformedException.require(
          count >= 0 && size >= 0 && size < input.size() && at <= ownBlock, "a block is damaged");
      rows += count;
    }

    return rows;
  }

  /** A block belongs to the piece in which the mark before it begins. */
  private boolean isPastEnd() {
    return file.previousSync() >= input.size()
        || file.previousSync() - DataFileConstants.SYNC_SIZE >= end;
  }

  @Override
  public @Nullable Object value(int column, int row) {
    return plain(batch.boxed(column, row), file.getSchema().getFields().get(column).schema());
  }

  @Override
  public boolean hasFlat(int column) {
    Type type = columns.get(column).type();
    return !type.equals(Type.UNTYPED)
        && !(oldCalendar && (type.moment() || type.nested()))
        && AvroRows.hasFlat(file.getSchema().getFields().get(column).schema());
  }

  @Override
  public Column flat(int column) {
    return batch.flat(column);
  }

  private @Nullable Object plain(@Nullable Object value, Schema written) {
    if (value == null) {
      return null;
    }
    Schema schema = withoutNull(written);
    return switch (value) {
      case Utf8 text -> Arrays.copyOf(text.getBytes(), text.getByteLength());
      case ByteBuffer buffer -> {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        yield ofBytes(bytes, schema);
      }
      case GenericFixed fixed -> ofBytes(fixed.bytes(), schema);
      case Integer _, Long _ -> ofWhole(((Number) value).longValue(), logicalOf(schema));
      case Boolean _, Float _, Double _ -> value;
      case Collection<?> items ->
          items.stream()
              .<@Nullable Object>map(item -> plain(item, schema.getElementType()))
              .toList();
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(
                  entry ->
                      Arrays.asList(
                          entry.getKey().toString(),
                          plain(entry.getValue(), schema.getValueType())))
              .toList();
      case GenericRecord record ->
          schema.getFields().stream()
              .<@Nullable Object>map(field -> plain(record.get(field.pos()), field.schema()))
              .toList();
      default -> value.toString();
    };
  }

  private static Object ofBytes(byte[] bytes, Schema schema) {
    return schema.getLogicalType() instanceof LogicalTypes.Decimal decimal
        ? new BigDecimal(new BigInteger(bytes), decimal.getScale())
        : bytes;
  }

  private Long ofWhole(long written, String logical) {
    long value = logical.endsWith("timestamp-millis") ? Math.multiplyExact(written, 1000) : written;
    if (oldCalendar && !logical.isEmpty()) {
      MalformedException.require(
          (logical.equals("date") ? value : value / Civil.MICROS_PER_DAY) >= YEAR_1900_DAYS,
          "it has a date before 1900 in Spark's legacy calendar. Write it with spark.sql.avro.datetimeRebaseModeInWrite=CORRECTED");
    }
    return value;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
