package dev.daybreak.connect.plan;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.daybreak.api.Api;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.syntax.DataFrames;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Relation;

/** A plan as it stands in a statement: the protocol's own bytes, deflated and in Base64. */
public final class PlanText {
  /** Of a request, and of a plan once it is inflated. */
  public static final int MAX_BYTES = 16 << 20;

  /** Of messages within messages. A step of a DataFrame takes two, as does a call. */
  public static final int MAX_DEPTH = 2000;

  /** A request to the leader has the session too. */
  private static final int MAX_CHARACTERS = Api.MAX_REQUEST_BYTES * 3 / 4;

  /** What a plan's query gives. */
  public enum Form {
    /** The DataFrame's own columns. */
    TABLE,
    /** The same, to be stored under their names, which must therefore differ. */
    NAMED,
    /** The same under names of their places, and then one whose name is their schema. */
    ROWS,
    /** As ROWS, with each value as the text that {@code show} prints. */
    TEXT,
    /** No rows, and only the column whose name is the schema. */
    SCHEMA
  }

  private PlanText() {}

  public static String query(Relation plan, Form form) {
    return "SELECT * FROM %s('%s', '%s', '%s')"
        .formatted(DataFrames.RELATION, encode(plan), Outline.of(plan), form);
  }

  public static String value(org.apache.spark.connect.proto.Expression value) {
    return "%s('%s')".formatted(DataFrames.COLUMN, encode(value));
  }

  /** The schema in the name of a result's last column. */
  public static DataType schemaIn(String name) {
    return decode(name, DataType.parser());
  }

  public static String digestOf(Message message) {
    return Hashing.sha256().hashUnencodedChars(encode(message)).toString();
  }

  static String encode(Message message) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(bytes)) {
      var coded = com.google.protobuf.CodedOutputStream.newInstance(out);
      // A retry must give the same text, whatever the order of a map.
      coded.useDeterministicSerialization();
      message.writeTo(coded);
      coded.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (bytes.size() > MAX_CHARACTERS / 4 * 3) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A plan may have %d KiB when it is compressed. Put large data in a DataFrame, and join that."
              .formatted(MAX_CHARACTERS / 4 * 3 >> 10));
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  static <T> T decode(String text, com.google.protobuf.Parser<T> parser) {
    try (var in =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text)))) {
      return parse(in.readNBytes(MAX_BYTES + 1), parser);
    } catch (IOException | IllegalArgumentException e) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "This is no plan of a DataFrame.", e);
    }
  }

  /** It recurses as deep as the message is, so it needs a large stack. */
  public static <T> T parse(byte[] bytes, com.google.protobuf.Parser<T> parser) {
    var in = CodedInputStream.newInstance(bytes);
    in.setRecursionLimit(MAX_DEPTH);
    try {
      if (bytes.length > MAX_BYTES) {
        throw new InvalidProtocolBufferException("It is too large.");
      }
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A plan must be valid, of %d MiB at most, and at most %d steps and calls deep."
              .formatted(MAX_BYTES >> 20, MAX_DEPTH / 2),
          e);
    }
  }
}
