package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.source.Utf8;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Fields that are read as words come out as they would byte by byte, whatever lies round them. */
class EightBytesTest {
  @Test
  void aFieldWithOneStrangeByteInOrBesideIt() {
    var random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      int length = 1 + random.nextInt(EightBytes.MAX_WHOLE_DIGITS);
      byte[] bytes = new byte[1 + length + random.nextInt(24)];
      for (int at = 0; at < bytes.length; at++) {
        bytes[at] = (byte) ('0' + random.nextInt(10));
      }
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      String field = new String(bytes, 1, length, ISO_8859_1);
      boolean plain = field.matches("0|[1-9]\\d*") && bytes.length > EightBytes.MAX_WHOLE_DIGITS;
      assertThat(EightBytes.wholeNumber(bytes, 1, length))
          .isEqualTo(plain ? Long.parseLong(field) : -1);
      assertThat(Utf8.isAscii(bytes, 1, 1 + length))
          .isEqualTo(field.chars().allMatch(next -> next < 128));
    }
  }
}
