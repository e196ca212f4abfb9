package dev.daybreak.storage.records;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.nested.NestedBuilder;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ReadLimits;
import dev.daybreak.storage.source.Utf8;
import java.io.IOException;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.Map;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.jspecify.annotations.Nullable;

/** Decodes a file's records into a batch of columns. It skips the fields that nobody wants. */
final class AvroRows {
  private static final int MAX_STRING_BYTES = ReadLimits.PAGE_BYTES;

  private enum Kind {
    SKIPPED,
    BOXED,
    BOOLEAN,
    INT,
    WHOLE,
    MILLIS,
    FLOAT,
    DOUBLE,
    BYTES,
    DECIMAL,
    NESTED
  }

  private final class Slot {
    final Schema schema;
    final Kind kind;

    /** Which branch of its union is null; or -1 if it is no union. */
    final int nullBranch;

    /** Of a decimal that has a fixed size; or -1. */
    final int size;

    final Type type;
    final NestedBuilder nested = new NestedBuilder();
    final FlatValues flat;
    final @Nullable Object[] boxed;
    final GenericDatumReader<Object> boxer;
    final AvroSkipper skipper;

    Slot(Schema schema, Kind kind, Type type) {
      this.schema = schema;
      this.kind = kind;
      this.type = type;
      Schema present = AvroRecords.withoutNull(schema);
      nullBranch = schema.isUnion() ? 1 - schema.getTypes().indexOf(present) : -1;
      size = present.getType() == Schema.Type.FIXED ? present.getFixedSize() : -1;
      flat =
          kind == Kind.SKIPPED || kind == Kind.BOXED || kind == Kind.NESTED
              ? unused
              : new FlatValues(type);
      boxed = new Object[kind == Kind.BOXED ? Batch.MAX_ROWS : 0];
      boxer = new GenericDatumReader<>(schema, schema, data);
      skipper = new AvroSkipper(schema);
    }
  }

  private final FlatValues unused = new FlatValues(Type.BOOLEAN);
  private final GenericData data = new GenericData().setFastReaderEnabled(false);
  private Slot[] slots = {};
  private final Utf8 utf8 = new Utf8();
  private int rows;

  /** Null unless such a field's values can be read without boxing them. */
  private static @Nullable Kind flatKindOf(Schema written) {
    Schema schema = AvroRecords.withoutNull(written);
    if (written.isUnion() && (written.getTypes().size() != 2 || !written.isNullable())) {
      return null;
    }
    return switch (schema.getType()) {
      case BOOLEAN -> Kind.BOOLEAN;
      case INT -> Kind.INT;
      case LONG ->
          AvroRecords.logicalOf(schema).endsWith("timestamp-millis") ? Kind.MILLIS : Kind.WHOLE;
      case FLOAT -> Kind.FLOAT;
      case DOUBLE -> Kind.DOUBLE;
      case STRING, BYTES, FIXED ->
          schema.getLogicalType() instanceof LogicalTypes.Decimal ? Kind.DECIMAL : Kind.BYTES;
      case ARRAY ->
          hasFlat(schema.getElementType()) && AvroSkipper.takesBytes(schema.getElementType())
              ? Kind.NESTED
              : null;
      case MAP -> hasFlat(schema.getValueType()) ? Kind.NESTED : null;
      case RECORD ->
          schema.getFields().stream().allMatch(field -> hasFlat(field.schema()))
              ? Kind.NESTED
              : null;
      default -> null;
    };
  }

  static boolean hasFlat(Schema field) {
    return flatKindOf(field) != null;
  }

  void want(Schema record, BitSet wanted, Map<Integer, Type> flat) {
    slots = new Slot[record.getFields().size()];
    for (int i = 0; i < slots.length; i++) {
      Schema field = record.getFields().get(i).schema();
      Kind kind =
          flat.containsKey(i)
              ? requireNonNull(flatKindOf(field))
              : wanted.get(i) ? Kind.BOXED : Kind.SKIPPED;
      slots[i] = new Slot(field, kind, flat.getOrDefault(i, Type.UNTYPED));
    }
  }

  void clear() {
    rows = 0;
    for (Slot slot : slots) {
      slot.flat.clear();
      slot.nested.start();
    }
  }

  int rows() {
    return rows;
  }

  Column flat(int column) {
    Slot slot = slots[column];
    return slot.kind == Kind.NESTED ? slot.nested.finish() : slot.flat.column();
  }

  @Nullable Object boxed(int column, int row) {
    return slots[column].boxed[row];
  }

  /** Adds a row. */
  void read(AvroBlock in) throws IOException {
    int row = rows++;
    for (Slot slot : slots) {
      if (slot.kind == Kind.SKIPPED) {
        slot.skipper.skip(in);
      } else if (slot.kind == Kind.BOXED) {
        slot.boxed[row] = slot.boxer.read(null, in.library);
      } else if (slot.kind == Kind.NESTED) {
        readPart(slot.type, slot.schema, in, slot.nested);
        slot.nested.endRow();
      } else if (slot.nullBranch >= 0 && in.readBranch(2) == slot.nullBranch) {
        slot.flat.setNull(row);
      } else {
        readFlat(slot, row, in);
      }
    }
  }

  private void readFlat(Slot slot, int row, AvroBlock in) {
    switch (slot.kind) {
      case BOOLEAN -> slot.flat.set(row, in.readBoolean() ? 1 : 0);
      case INT -> slot.flat.set(row, in.readInt());
      case WHOLE -> slot.flat.set(row, in.readLong());
      case MILLIS -> slot.flat.set(row, Math.multiplyExact(in.readLong(), 1000));
      case FLOAT -> slot.flat.set(row, Reals.bits(in.readFloat()));
      case DOUBLE -> slot.flat.set(row, Reals.bits(in.readDouble()));
      case BYTES -> {
        int length = lengthOf(slot.size, in);
        slot.flat.set(row, in.bytes(), in.take(length), length);
      }
      case DECIMAL -> {
        int length = lengthOf(slot.size, in);
        slot.flat.set(row, unscaled(in.bytes(), in.take(length), length));
      }
      case SKIPPED, BOXED, NESTED -> throw new IllegalStateException(slot.kind + " is not flat");
    }
  }

  private void readPart(Type type, Schema written, AvroBlock in, NestedWriter out)
      throws IOException {
    Schema schema = written.isUnion() ? written.getTypes().get(in.readBranch(2)) : written;
    if (type.equals(Type.UNTYPED)) {
      GenericDatumReader.skip(schema, in.library);
      out.addNull();
      return;
    }
    switch (schema.getType()) {
      case NULL -> out.addNull();
      case BOOLEAN -> out.addLong(in.readBoolean() ? 1 : 0);
      case INT -> out.addLong(in.readInt());
      case LONG ->
          out.addLong(
              Math.multiplyExact(
                  in.readLong(),
                  AvroRecords.logicalOf(schema).endsWith("timestamp-millis") ? 1000 : 1));
      case FLOAT -> out.addReal(in.readFloat());
      case DOUBLE -> out.addReal(in.readDouble());
      case STRING, BYTES -> readString(type, -1, in, out);
      case FIXED -> readString(type, schema.getFixedSize(), in, out);
      case RECORD -> {
        out.open();
        for (int i = 0; i < type.children().size(); i++) {
          readPart(type.child(i), schema.getFields().get(i).schema(), in, out);
        }
        out.close();
      }
      case ARRAY -> {
        out.open();
        for (long left = in.readCount(); left > 0; left = left == 1 ? in.readCount() : left - 1) {
          readPart(type.child(0), schema.getElementType(), in, out);
        }
        out.close();
      }
      case MAP -> {
        out.open();
        for (long left = in.readCount(); left > 0; left = left == 1 ? in.readCount() : left - 1) {
          out.open();
          readString(type.child(0), -1, in, out);
          readPart(type.child(1), schema.getValueType(), in, out);
          out.close();
        }
        out.close();
      }
      case ENUM, UNION -> throw new IllegalStateException(schema.getType() + " is not flat");
    }
  }

  private void readString(Type type, int size, AvroBlock in, NestedWriter out) {
    int length = lengthOf(size, in);
    int from = in.take(length);
    if (type.kind() == Type.Kind.VARCHAR) {
      utf8.require(in.bytes(), from, length);
    }
    out.addBytes(in.bytes(), from, length);
  }

  /** Of the bytes that come next. Takes their number if it is fixed, or else -1. */
  private static int lengthOf(int size, AvroBlock in) {
    long length = size < 0 ? in.readLong() : size;
    MalformedException.require(
        length >= 0 && length <= MAX_STRING_BYTES, "a value is too long, or damaged");
    return (int) length;
  }

  /** The highest byte comes first. */
  private static long unscaled(byte[] bytes, int from, int length) {
    if (length == 0 || length > Long.BYTES) {
      return new BigInteger(bytes, from, length).longValueExact();
    }
    long value = bytes[from];
    for (int i = 1; i < length; i++) {
      value = value << Byte.SIZE | (bytes[from + i] & 0xFF);
    }
    return value;
  }
}
