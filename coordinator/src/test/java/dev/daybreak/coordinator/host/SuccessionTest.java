package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Shared;
import dev.daybreak.wire.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SuccessionTest {
  private record Idle(String peer) implements Link<ToWorker> {
    @Override
    public void sendShared(Shared<? extends ToWorker> message) {}

    @Override
    public void send(ToWorker message) {}

    @Override
    public void close() {}
  }

  private final NodeCredentials credentials = NodeCredentials.generate();
  @AutoClose private final Transport transport = new Transport(credentials, "follower", 1);
  private Duration now = Duration.ZERO;
  private final Succession succession =
      new Succession(credentials, linksTo("w2", "w3"), () -> now.toNanos());

  private WorkerLinks linksTo(String... workers) {
    var links = new WorkerLinks(transport, new WorkerFooters());
    Stream.of(workers).map(Idle::new).forEach(links::opened);
    return links;
  }

  private Member follower(String name, WorkerLinks links) {
    var any = new InetSocketAddress("127.0.0.1", 0);
    int port = transport.serve(any, ToLeader.class, links).getPort();
    return new Member(name, "127.0.0.1", port, port, port);
  }

  @Test
  void onlyAFollowerWithAnotherWorkerTakesOverThoughItHasFewer() {
    WorkerLinks same = linksTo("w2", "w3");
    List<Member> useless = List.of(follower("same", same), follower("part", linksTo("w3")));
    assertThat(succession.withAnotherWorker(useless)).isEmpty();
    assertThat(same.names()).containsExactlyInAnyOrder("w2", "w3");
    List<Member> followers = List.of(useless.getFirst(), follower("other", linksTo("w1")));
    assertThat(succession.withAnotherWorker(followers)).contains("other");
  }

  @Test
  void itWaitsTwiceAsLongEachTimeUntilHoursHavePassed() {
    List<Member> followers = List.of(follower("other", linksTo("w1")));
    List<Integer> handedOver =
        Stream.of(0, 3, 5, 12, 14, 29, 31, 300, 305)
            .filter(
                minute -> {
                  now = Duration.ofMinutes(minute);
                  return succession.withAnotherWorker(followers).isPresent();
                })
            .toList();
    assertThat(handedOver).containsExactly(0, 5, 14, 31, 300, 305);
  }
}
