package dev.daybreak.storage.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.jspecify.annotations.Nullable;

/** Writes one batch as a whole stream: the schema, the rows and the end mark. */
public final class ArrowWriter {
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final List<Pair> nodes = new ArrayList<>();
  private final List<Pair> buffers = new ArrayList<>();

  /** A node's length and nulls, or a buffer's offset and length. */
  private record Pair(long first, long second) {}

  private ArrowWriter() {}

  /** Takes the values of each column. An interval may come as a struct of its microseconds. */
  public static byte[] write(List<Field> fields, List<? extends List<?>> columns, int rows) {
    var writer = new ArrowWriter();
    for (int i = 0; i < fields.size(); i++) {
      writer.add(fields.get(i).type(), columns.get(i));
    }
    var stream = new ByteArrayOutputStream();
    var schema = new FlatBufferBuilder();
    int[] described =
        fields.stream()
            .mapToInt(field -> describe(schema, field.name(), field.type(), true))
            .toArray();
    frame(
        stream,
        schema,
        MessageHeader.Schema,
        Schema.createSchema(
            schema, Endianness.Little, Schema.createFieldsVector(schema, described), 0, 0),
        new byte[0]);
    var batch = new FlatBufferBuilder();
    frame(
        stream,
        batch,
        MessageHeader.RecordBatch,
        writer.describeBatch(batch, rows),
        writer.body.toByteArray());
    stream.writeBytes(little(8).putInt(-1).array());
    return stream.toByteArray();
  }

  private int describeBatch(FlatBufferBuilder out, int rows) {
    RecordBatch.startNodesVector(out, nodes.size());
    nodes.reversed().forEach(node -> FieldNode.createFieldNode(out, node.first, node.second));
    int nodesAt = out.endVector();
    RecordBatch.startBuffersVector(out, buffers.size());
    buffers.reversed().forEach(buffer -> Buffer.createBuffer(out, buffer.first, buffer.second));
    return RecordBatch.createRecordBatch(out, rows, nodesAt, out.endVector(), 0, 0);
  }

  private void add(Type type, List<?> given) {
    List<?> values =
        type.interval()
            ? given.stream()
                .<@Nullable Object>map(
                    value -> value instanceof List<?> carrier ? carrier.getFirst() : value)
                .toList()
            : given;
    nodes.add(new Pair(values.size(), values.stream().filter(Objects::isNull).count()));
    if (type.equals(Type.UNTYPED)) {
      return;
    }
    addBits(values, Objects::nonNull);
    switch (type.kind()) {
      case BOOLEAN -> addBits(values, Long.valueOf(1)::equals);
      case VARCHAR, BINARY -> {
        var bytes = new ByteArrayOutputStream();
        ByteBuffer offsets = little(4 * (values.size() + 1)).putInt(0);
        for (Object value : values) {
          if (value != null) {
            bytes.writeBytes((byte[]) value);
          }
          offsets.putInt(bytes.size());
        }
        addBuffer(offsets.array());
        addBuffer(bytes.toByteArray());
      }
      case ARRAY, MAP -> {
        List<@Nullable Object> elements = new ArrayList<>();
        ByteBuffer offsets = little(4 * (values.size() + 1)).putInt(0);
        for (Object value : values) {
          if (value != null) {
            elements.addAll((List<?>) value);
          }
          offsets.putInt(elements.size());
        }
        addBuffer(offsets.array());
        add(type.element(), elements);
      }
      case STRUCT -> {
        for (int i = 0; i < type.children().size(); i++) {
          List<@Nullable Object> parts = new ArrayList<>();
          for (Object value : values) {
            parts.add(value == null ? null : ((List<?>) value).get(i));
          }
          add(type.child(i), parts);
        }
      }
      default -> addNumbers(type, values);
    }
  }

  private void addNumbers(Type type, List<?> values) {
    int width = widthOf(type);
    ByteBuffer out = little(width * values.size());
    for (int i = 0; i < values.size(); i++) {
      out.position(i * width);
      switch (values.get(i)) {
        case Double real when width == 4 -> out.putFloat(real.floatValue());
        case Double real -> out.putDouble(real);
        case BigInteger digits ->
            out.putLong(digits.longValue()).putLong(digits.shiftRight(Long.SIZE).longValue());
        case Long number when width == 8 -> out.putLong(number);
        case Long number when width == 4 -> out.putInt(number.intValue());
        case Long number when width == 2 -> out.putShort(number.shortValue());
        case Long number -> out.put(number.byteValue());
        case null, default -> {}
      }
    }
    addBuffer(out.array());
  }

  private static int widthOf(Type type) {
    return switch (type.kind()) {
      case TINYINT -> 1;
      case SMALLINT -> 2;
      case INTEGER, FLOAT, DATE -> 4;
      case DECIMAL, HUGEINT -> 16;
      default -> 8;
    };
  }

  private void addBits(List<?> values, Predicate<@Nullable Object> isSet) {
    byte[] bits = new byte[Math.ceilDiv(values.size(), 8)];
    for (int i = 0; i < values.size(); i++) {
      bits[i / 8] |= (byte) (isSet.test(values.get(i)) ? 1 << (i % 8) : 0);
    }
    addBuffer(bits);
  }

  private void addBuffer(byte[] bytes) {
    buffers.add(new Pair(body.size(), bytes.length));
    body.writeBytes(bytes);
    body.writeBytes(new byte[-bytes.length & 7]);
  }

  private static int describe(FlatBufferBuilder out, String name, Type type, boolean nullable) {
    int[] children =
        switch (type.kind()) {
          case MAP -> {
            int[] parts = {
              describe(out, "key", type.key(), false), describe(out, "value", type.value(), true)
            };
            yield new int[] {
              field(out, "entries", false, org.apache.arrow.flatbuf.Type.Struct_, empty(out), parts)
            };
          }
          default ->
              type.children().stream()
                  .mapToInt(child -> describe(out, child.name(), child.type(), true))
                  .toArray();
        };
    record Described(byte kind, int at) {}
    Described own =
        switch (type.kind()) {
          case BOOLEAN -> new Described(org.apache.arrow.flatbuf.Type.Bool, empty(out));
          case TINYINT, SMALLINT, INTEGER, BIGINT ->
              type.equals(Type.UNTYPED)
                  ? new Described(org.apache.arrow.flatbuf.Type.Null, empty(out))
                  : new Described(
                      org.apache.arrow.flatbuf.Type.Int,
                      Int.createInt(out, 8 * widthOf(type), true));
          case DECIMAL, HUGEINT ->
              new Described(
                  org.apache.arrow.flatbuf.Type.Decimal,
                  Decimal.createDecimal(out, type.precision(), type.scale(), 128));
          case FLOAT, DOUBLE ->
              new Described(
                  org.apache.arrow.flatbuf.Type.FloatingPoint,
                  FloatingPoint.createFloatingPoint(
                      out, widthOf(type) == 4 ? Precision.SINGLE : Precision.DOUBLE));
          case DATE ->
              new Described(org.apache.arrow.flatbuf.Type.Date, Date.createDate(out, DateUnit.DAY));
          case TIME ->
              new Described(
                  org.apache.arrow.flatbuf.Type.Time,
                  Time.createTime(out, TimeUnit.MICROSECOND, 64));
          case TIMESTAMP ->
              new Described(
                  org.apache.arrow.flatbuf.Type.Timestamp,
                  Timestamp.createTimestamp(
                      out, TimeUnit.MICROSECOND, type.zoned() ? out.createString("UTC") : 0));
          case INTERVAL ->
              new Described(
                  org.apache.arrow.flatbuf.Type.Duration,
                  Duration.createDuration(out, TimeUnit.MICROSECOND));
          case VARCHAR -> new Described(org.apache.arrow.flatbuf.Type.Utf8, empty(out));
          case BINARY -> new Described(org.apache.arrow.flatbuf.Type.Binary, empty(out));
          case ARRAY -> new Described(org.apache.arrow.flatbuf.Type.List, empty(out));
          case MAP -> new Described(org.apache.arrow.flatbuf.Type.Map, empty(out));
          case STRUCT -> new Described(org.apache.arrow.flatbuf.Type.Struct_, empty(out));
        };
    return field(out, name, nullable, own.kind, own.at, children);
  }

  private static int field(
      FlatBufferBuilder out, String name, boolean nullable, byte kind, int type, int[] children) {
    return org.apache.arrow.flatbuf.Field.createField(
        out,
        out.createString(name),
        nullable,
        kind,
        type,
        0,
        org.apache.arrow.flatbuf.Field.createChildrenVector(out, children),
        0);
  }

  /** The table of a type that has no parameters. */
  private static int empty(FlatBufferBuilder out) {
    out.startTable(0);
    return out.endTable();
  }

  private static void frame(
      ByteArrayOutputStream stream, FlatBufferBuilder head, byte kind, int header, byte[] body) {
    head.finish(Message.createMessage(head, MetadataVersion.V5, kind, header, body.length, 0));
    byte[] bytes = head.sizedByteArray();
    int padded = (bytes.length + 7) & ~7;
    stream.writeBytes(little(8 + padded).putInt(-1).putInt(padded).put(bytes).array());
    stream.writeBytes(body);
  }

  private static ByteBuffer little(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
