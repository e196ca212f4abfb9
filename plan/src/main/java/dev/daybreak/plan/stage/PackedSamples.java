package dev.daybreak.plan.stage;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.StageSummary.Sample;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Samples as plain bytes, which name each type once. */
@SuppressWarnings("ArrayRecordComponent") // Nothing writes to the array.
public record PackedSamples(int count, List<Type> types, byte[] bytes) {
  private static final byte NULL = 0;
  private static final byte EXACT = 1;
  private static final byte REAL = 2;
  private static final byte TEXT = 3;
  private static final byte NESTED = 4;

  static PackedSamples of(List<Sample> samples) {
    List<Type> types = new ArrayList<>();
    int room = samples.stream().mapToInt(each -> Samples.bytes(each.values())).sum();
    ByteBuffer out = ByteBuffer.allocate(room + samples.size() * (Double.BYTES + 1));
    for (Sample sample : samples) {
      // A sample has at most 64 values and 2 KiB.
      out.putDouble(sample.weight()).put((byte) sample.values().size());
      for (Literal value : sample.values()) {
        if (!types.contains(value.type())) {
          types.add(value.type());
        }
        write(value, out.put((byte) types.indexOf(value.type())));
      }
    }
    return new PackedSamples(samples.size(), types, Arrays.copyOf(out.array(), out.position()));
  }

  List<Sample> unpack() {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    List<Sample> samples = new ArrayList<>(count);
    while (in.hasRemaining()) {
      double weight = in.getDouble();
      Literal[] values = new Literal[in.get()];
      Arrays.setAll(values, _ -> read(types.get(in.get()), in));
      samples.add(new Sample(List.of(values), weight));
    }
    return samples;
  }

  private static void write(Literal value, ByteBuffer out) {
    switch (value) {
      case Literal.Null _ -> out.put(NULL);
      case Literal.Real real -> out.put(REAL).putDouble(real.value());
      case Literal.Exact exact -> {
        byte[] digits = exact.value().toByteArray();
        out.put(EXACT).put((byte) digits.length).put(digits);
      }
      case Literal.Text text -> write(text.value(), out.put(TEXT));
      case Literal.Nested nested -> write(nested.bytes(), out.put(NESTED));
    }
  }

  private static void write(String text, ByteBuffer out) {
    byte[] letters = text.getBytes(StandardCharsets.UTF_8);
    out.putChar((char) letters.length).put(letters);
  }

  private static Literal read(Type type, ByteBuffer in) {
    return switch (in.get()) {
      case NULL -> new Literal.Null(type);
      case REAL -> new Literal.Real(type, in.getDouble());
      case EXACT -> new Literal.Exact(type, new BigInteger(take(in.get(), in)));
      case TEXT -> new Literal.Text(type, readText(in));
      case NESTED -> new Literal.Nested(type, readText(in));
      default -> throw new IllegalStateException("Samples were packed in an unknown way");
    };
  }

  private static String readText(ByteBuffer in) {
    return new String(take(in.getChar(), in), StandardCharsets.UTF_8);
  }

  private static byte[] take(int length, ByteBuffer in) {
    byte[] taken = new byte[length];
    in.get(taken);
    return taken;
  }
}
