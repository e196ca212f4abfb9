package dev.daybreak.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  private static final InstantSource STILL = InstantSource.fixed(Instant.now());

  @Test
  void portsStayBelowThoseThatTheSystemHandsOut() throws IOException {
    assertThat(FreePorts.end("32768\t60999")).isEqualTo(32_000);
    assertThat(FreePorts.end("16000\t65535")).isEqualTo(16_000);
    assertThat(FreePorts.end("1024\t65535")).as("when none is below").isEqualTo(32_000);
    try (var free = new FreePorts()) {
      assertThat(free.reserve(21)).hasSize(21).doesNotHaveDuplicates();
    }
  }

  @Test
  void clustersThatStartTogetherShareNoPort() throws IOException {
    Set<Integer> given = new HashSet<>();
    List<FreePorts> starting = Stream.generate(() -> new FreePorts(STILL)).limit(30).toList();
    for (FreePorts free : starting) {
      given.addAll(free.reserve(21));
    }
    for (FreePorts free : starting) {
      free.close();
    }
    assertThat(given).hasSize(30 * 21);
  }

  @Test
  void thePortsOfACoordinatorThatIsDownGoToNoOtherCluster() throws IOException {
    List<Integer> ours;
    ServerSocket survivor;
    try (var free = new FreePorts(STILL)) {
      ours = free.reserve(9);
      survivor = new ServerSocket(ours.getLast(), 1, InetAddress.getLoopbackAddress());
    }
    try (survivor;
        var other = new FreePorts(STILL)) {
      assertThat(other.reserve(21)).doesNotContainAnyElementsOf(ours);
    }
  }
}
