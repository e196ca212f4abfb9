package dev.daybreak.storage.parquet.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.source.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

/** Our decoder accepts what the reference library accepts, with the same result, and no more. */
public class SnappyDecoderTest {
  private static byte[] decode(byte[] compressed, int size) {
    byte[] out = new byte[size];
    Bytes input =
        new Bytes(
            Arrays.copyOf(compressed, compressed.length + Buffer.PADDING), 0, compressed.length);
    try {
      return SnappyDecoder.decompress(input, out, size) == size ? out : null;
    } catch (MalformedException e) {
      return null;
    }
  }

  /** Noise mixed with repeats of earlier bytes, near and far, short and long. */
  public static byte[] sample(Random random) {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(1, 18))];
    int longest = 1 << random.nextInt(2, 10);
    for (int at = 0; at < bytes.length; ) {
      int offset = random.nextBoolean() ? 0 : random.nextInt(1 << random.nextInt(1, 17));
      for (int end = Math.min(bytes.length, at + 1 + random.nextInt(longest)); at < end; at++) {
        bytes[at] = offset == 0 || offset > at ? (byte) random.nextInt() : bytes[at - offset];
      }
    }
    return bytes;
  }

  @Test
  void agreesWithTheLibraryOnSoundAndDamagedInput() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 5000; trial++) {
      byte[] original = sample(random);
      byte[] compressed = Snappy.compress(original);
      assertThat(Arrays.equals(decode(compressed, original.length), original)).isTrue();

      if (compressed.length > 3) {
        compressed[random.nextInt(3, compressed.length)] = (byte) random.nextInt();
        byte[] expected =
            Snappy.isValidCompressedBuffer(compressed) ? Snappy.uncompress(compressed) : null;
        assertThat(Arrays.equals(decode(compressed, original.length), expected)).isTrue();
      }
    }
  }

  @Test
  void takesTheFourByteOffsetsThatTheLibraryNeverWrites() {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    compressed.writeBytes(new byte[] {7, 1 << 2, 'a', 'b', 4 << 2 | 3, 2, 0, 0, 0});
    assertThat(decode(compressed.toByteArray(), 7)).asString().isEqualTo("abababa");
  }
}
