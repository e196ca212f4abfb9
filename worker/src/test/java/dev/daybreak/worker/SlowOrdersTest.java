package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowOrdersTest {
  @Test
  void aWorkerGivesSignsOfLifeWhileAnOrderTakesItLong() throws InterruptedException {
    var heard = new LinkedBlockingQueue<ToLeader>();
    var leader =
        new Link.Listener<ToLeader, ToWorker>() {
          @Override
          public void opened(Link<ToWorker> link) {
            link.send(new ToWorker.DropJob("job"));
          }

          @Override
          public void received(Link<ToWorker> link, ToLeader message) {
            heard.add(message);
          }

          @Override
          public void closed(Link<ToWorker> link) {}
        };
    var begun = new CompletableFuture<Boolean>();
    var done = new CompletableFuture<Boolean>();
    var orders = Executors.newSingleThreadExecutor();
    var worker =
        new LeaderLinks(
            orders,
            _ -> {
              begun.complete(true);
              done.join();
            },
            _ -> List.of(),
            () -> "");
    NodeCredentials credentials = NodeCredentials.generate();
    try (orders;
        var ofLeader = new Transport(credentials, "leader", 1);
        var ofWorker = new Transport(credentials, "worker", 1)) {
      var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      ofWorker.keepConnected(
          ofLeader.serve(anyPort, ToLeader.class, leader), ToWorker.class, worker);
      try {
        begun.join();
        assertThat(heard.poll(3, TimeUnit.SECONDS)).as("a sign of life").isNotNull();
      } finally {
        done.complete(true);
      }
    }
  }
}
