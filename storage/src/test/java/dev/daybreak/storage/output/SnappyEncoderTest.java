package dev.daybreak.storage.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.parquet.page.SnappyDecoderTest;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

class SnappyEncoderTest {
  private static byte[] compress(SnappyEncoder encoder, ByteSink input, byte[] bytes) {
    input.resize(0);
    input.write(bytes, 0, bytes.length);
    ByteSink out = new ByteSink();
    encoder.compress(input, out);
    return out.toArray();
  }

  @Test
  void theLibraryReadsItAndEarlierInputsLeaveNoTrace() throws IOException {
    Random random = new Random(1);
    SnappyEncoder reused = new SnappyEncoder();
    ByteSink dirty = new ByteSink();
    long ours = 0;
    long theirs = 0;
    for (int trial = 0; trial < 3000; trial++) {
      byte[] original = SnappyDecoderTest.sample(random);
      byte[] compressed = compress(reused, dirty, original);
      assertThat(Arrays.equals(Snappy.uncompress(compressed), original)).isTrue();
      assertThat(Arrays.equals(compress(new SnappyEncoder(), new ByteSink(), original), compressed))
          .isTrue();
      ours += compressed.length;
      theirs += Snappy.compress(original).length;
    }
    assertThat(ours).isLessThan(theirs * 11 / 10);
  }
}
