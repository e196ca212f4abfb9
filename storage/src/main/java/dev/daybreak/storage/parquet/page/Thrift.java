package dev.daybreak.storage.parquet.page;

import dev.daybreak.storage.source.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Parquet's metadata structures, to and from bytes. */
public final class Thrift {
  private Thrift() {}

  /** Fills {@code struct} from the start of some bytes, and returns how many it took. */
  public static int read(TBase<?, ?> struct, byte[] bytes, int start, int length) {
    var input = new ByteArrayInputStream(bytes, start, length);
    try {
      // No string or list can be longer than the input, which stops huge allocations.
      struct.read(new TCompactProtocol(new TIOStreamTransport(input), length, length));
    } catch (TException | RuntimeException | StackOverflowError e) {
      throw new MalformedException("its Parquet metadata is damaged");
    }
    return length - input.available();
  }

  /** A field that must be set, whether or not Thrift itself insists. */
  public static <T> T required(@Nullable T field) {
    if (field == null) {
      throw new MalformedException("its Parquet metadata lacks a required field");
    }
    return field;
  }

  public static byte[] write(TBase<?, ?> struct) {
    var output = new ByteArrayOutputStream();
    try {
      struct.write(new TCompactProtocol(new TIOStreamTransport(output)));
    } catch (TException e) {
      throw new IllegalStateException("Incomplete Parquet metadata", e);
    }
    return output.toByteArray();
  }
}
