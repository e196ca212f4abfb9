package dev.daybreak.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.daybreak.api.CsvPage;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.MonthDay;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hive.service.rpc.thrift.TColumn;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TField;
import org.apache.thrift.protocol.TList;
import org.apache.thrift.protocol.TProtocol;
import org.apache.thrift.protocol.TType;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * A column of a reply, whose values are kept as Thrift's binary protocol sends them. The generated
 * class boxes each value and writes it by itself, which took most of a large result's time.
 */
final class WireColumn extends TColumn {
  private static final long serialVersionUID = 1;
  private static final TField VALUES = new TField("values", TType.LIST, (short) 1);
  private static final TField NULLS = new TField("nulls", TType.STRING, (short) 2);
  private static final int PLAIN_DATE = "2026-01-30".length();
  private static final Pattern DATE = Pattern.compile("(\\d+)(-\\d\\d-\\d\\d)( \\(BC\\))?");

  private final HiveType type;
  private final BitSet nulls = new BitSet();
  private transient ByteBuffer values = ByteBuffer.allocate(0);
  private int count;

  WireColumn(HiveType type) {
    this.type = type;
  }

  /** Adds a field of a CSV record. Text with no quotes is copied as it is. */
  void add(byte[] csv, int start, int end) {
    if (start < end
        && csv[start] != '"'
        && (type == HiveType.STRING
            || type == HiveType.TIMESTAMP
            || (type == HiveType.DATE && end - start == PLAIN_DATE))) {
      put(csv, start, end - start);
      count++;
    } else {
      add(CsvPage.value(csv, start, end));
    }
  }

  /** A null is sent as a zero with a mark. */
  void add(@Nullable String value) {
    if (value == null) {
      nulls.set(count);
    }
    count++;
    String number = value == null ? "0" : value;
    String text = value == null ? "" : value;
    switch (type) {
      case BOOLEAN -> room(1).put((byte) (Boolean.parseBoolean(text) ? 1 : 0));
      case TINYINT -> room(1).put(Byte.parseByte(number));
      case SMALLINT -> room(Short.BYTES).putShort(Short.parseShort(number));
      case INT -> room(Integer.BYTES).putInt(Integer.parseInt(number));
      case BIGINT -> room(Long.BYTES).putLong(Long.parseLong(number));
      case FLOAT, DOUBLE -> room(Double.BYTES).putDouble(real(number));
      case BINARY -> put(Base64.getMimeDecoder().decode(text));
      case DECIMAL -> put(new BigDecimal(number).toPlainString().getBytes(UTF_8));
      case DATE -> put(asSparksDate(text).getBytes(UTF_8));
      case TIMESTAMP, ARRAY, MAP, STRUCT, STRING -> put(text.getBytes(UTF_8));
    }
  }

  /** Spark signs a year outside 0 to 9999, so {@code 0045-03-15 (BC)} is {@code -0044-03-15}. */
  private static String asSparksDate(String text) {
    Matcher date = DATE.matcher(text);
    if (text.length() == PLAIN_DATE || !date.matches()) {
      return text;
    }
    int year = Integer.parseInt(requireNonNull(date.group(1)));
    return MonthDay.parse("-" + date.group(2))
        .atYear(date.group(3) == null ? year : 1 - year)
        .toString();
  }

  /** Jackson's fast parser rounds as the JDK's does. */
  private static double real(String text) {
    return switch (text) {
      case "inf" -> Double.POSITIVE_INFINITY;
      case "-inf" -> Double.NEGATIVE_INFINITY;
      case "nan" -> Double.NaN;
      default -> NumberInput.parseDouble(text, /* useFastParser= */ true);
    };
  }

  private void put(byte[] bytes) {
    put(bytes, 0, bytes.length);
  }

  private void put(byte[] bytes, int start, int length) {
    room(Integer.BYTES + length).putInt(length).put(bytes, start, length);
  }

  private ByteBuffer room(int bytes) {
    if (values.remaining() < bytes) {
      values = ByteBuffer.allocate(2 * values.capacity() + bytes).put(values.flip());
    }
    return values;
  }

  @Override
  public void write(TProtocol out) throws TException {
    switch (type) {
      case BOOLEAN -> write(out, _Fields.BOOL_VAL, TType.BOOL);
      case TINYINT -> write(out, _Fields.BYTE_VAL, TType.BYTE);
      case SMALLINT -> write(out, _Fields.I16_VAL, TType.I16);
      case INT -> write(out, _Fields.I32_VAL, TType.I32);
      case BIGINT -> write(out, _Fields.I64_VAL, TType.I64);
      case FLOAT, DOUBLE -> write(out, _Fields.DOUBLE_VAL, TType.DOUBLE);
      case BINARY -> write(out, _Fields.BINARY_VAL, TType.STRING);
      case DECIMAL, DATE, TIMESTAMP, ARRAY, MAP, STRUCT, STRING ->
          write(out, _Fields.STRING_VAL, TType.STRING);
    }
  }

  private void write(TProtocol out, _Fields member, byte item) throws TException {
    out.writeFieldBegin(getFieldDesc(member));
    out.writeFieldBegin(VALUES);
    out.writeListBegin(new TList(item, count));
    out.getTransport().write(values.array(), 0, values.position());
    out.writeFieldBegin(NULLS);
    // Some clients need a bit for every row.
    out.writeBinary(ByteBuffer.wrap(Arrays.copyOf(nulls.toByteArray(), count / Byte.SIZE + 1)));
    out.writeFieldStop();
    out.writeFieldStop();
  }
}
