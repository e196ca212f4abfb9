package dev.daybreak.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void noNameIsKeptFromOneMessageToTheNext() {
    byte[] message = Codec.encode(Map.of("n".repeat(40_000), 1));
    assertThat(nameIn(message)).isEqualTo(nameIn(message)).isNotSameAs(nameIn(message));
  }

  private static Object nameIn(byte[] message) {
    return Codec.decode(message, Map.class).keySet().iterator().next();
  }
}
