package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.PeerLists;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeerNumbersTest {
  private static final StageId STAGE = new StageId("job", 1, "digest");
  private static final List<Peer> POOL =
      IntStream.range(0, 1000).mapToObj(i -> new Peer("w" + i, "10.0.0." + i, 7000)).toList();

  private static final class Worker implements Link.Listener<ToWorker, ToLeader> {
    final BlockingQueue<ToWorker> heard = new LinkedBlockingQueue<>();
    private final Map<Integer, Peer> peers = new HashMap<>();

    @Override
    public void opened(Link<ToLeader> link) {}

    @Override
    public void received(Link<ToLeader> link, ToWorker message) {
      if (message instanceof ToWorker.KnownPeers(int[] numbers, List<Peer> known)) {
        IntStream.range(0, numbers.length).forEach(i -> peers.put(numbers[i], known.get(i)));
      } else {
        heard.add(PeerLists.named((ToWorker.Numbered) message, peers::get));
      }
    }

    @Override
    public void closed(Link<ToLeader> link) {}
  }

  private final NodeCredentials credentials = NodeCredentials.generate();
  @AutoClose private final Transport leader = new Transport(credentials, "leader", 1);
  @AutoClose private final Transport pool = new Transport(credentials, "pool", 1);
  private final WorkerLinks links = new WorkerLinks(leader, new WorkerFooters());

  @Test
  void eachLinkCarriesAnAddressOnceAndListsComeOutAsTheyWentIn() throws InterruptedException {
    var linked = new Semaphore(0);
    links.listen(_ -> linked.release());
    var address = leader.serve(new InetSocketAddress("127.0.0.1", 0), ToLeader.class, links);
    Map<String, Worker> workers = Map.of("early", new Worker(), "late", new Worker());
    workers.forEach((name, worker) -> pool.keepConnected(name, address, ToWorker.class, worker));
    linked.acquire(2);

    var restarted = new Peer("w7", "10.0.0.7", 7001, "rack");
    List<ToWorker> messages =
        List.of(
            new ToWorker.Holders(STAGE, POOL.subList(500, 600).reversed()),
            new ToWorker.Peers(POOL),
            new ToWorker.TakeIn(
                STAGE,
                3,
                List.of(
                    new ToWorker.TakeIn.Offer(restarted, 1L << 40),
                    new ToWorker.TakeIn.Offer(POOL.get(7), 5))),
            new ToWorker.Holders(STAGE, List.of()));
    for (String name : List.of("early", "late")) {
      for (ToWorker message : messages) {
        links.sender().send(name, List.of(message));
        assertThat(workers.get(name).heard.take()).isEqualTo(message);
      }
    }

    long before = links.traffic().sentBytes();
    var all = new ToWorker.Holders(STAGE, POOL);
    links.sender().send("late", List.of(all));
    assertThat(workers.get("late").heard.take()).isEqualTo(all);
    assertThat(links.traffic().sentBytes() - before).isLessThan(4L * POOL.size());
  }
}
