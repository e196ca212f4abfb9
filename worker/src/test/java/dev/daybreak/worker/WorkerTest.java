package dev.daybreak.worker;

import static dev.daybreak.worker.Arithmetic.expectedSum;
import static dev.daybreak.worker.Orders.BUCKETS;
import static dev.daybreak.worker.Orders.PRODUCER;
import static dev.daybreak.worker.Orders.consume;
import static dev.daybreak.worker.Orders.consumeBroadcast;
import static dev.daybreak.worker.Orders.produce;
import static dev.daybreak.worker.Orders.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.worker.TestPool.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers with real sockets and files, when nothing goes wrong. */
@Timeout(90)
class WorkerTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({"false,64", "false,0", "false,3", "true,64"})
  void shufflesThenLeavesNothingBehind(boolean tls, long blockMegabytes) throws Exception {
    List<String> hosts = tls ? List.of("localhost") : List.of();
    try (TestPool pool = new TestPool(dir, NodeCredentials.create(dir.resolve("keys"), hosts))) {
      pool.blockBytes = blockMegabytes << 20;
      Node[] nodes = {pool.start("a"), pool.start("b"), pool.start("c")};
      for (int split = 0; split < 14; split += 2) {
        nodes[split % 3].finish(produce(split, split, split + 2));
      }
      for (int i = 0; i < nodes.length; i++) {
        nodes[i].learnOf(nodes);
        nodes[i].finish(consume(100 + i, i, 2 * i + 3, 14));
        assertThat(pool.arithmetic.sums.get(100L + i)).isEqualTo(expectedSum(i, 2 * i + 3, 14));
      }
      for (Node node : nodes) {
        node.send(new ToWorker.DropJob("job"));
        while (!node.files().isEmpty()) {
          Thread.sleep(10);
        }
      }
    }
  }

  @Test
  void aRestartOffersIntactRunsAndTheirSummariesAndDeletesTheRest() throws Exception {
    try (TestPool pool = pool()) {
      Node first = pool.start("a");
      first.finish(produce(1, 0, 2));
      first.finish(produce(2, 2, 3));
      first.finish(produce(3, 3, 4));
      first.worker.close();
      Files.write(first.files().getLast(), new byte[100]);
      Files.writeString(dir.resolve("a/spill/spill-left-over"), "x");

      Node second = pool.start("a");
      assertThat(second.registration.incarnation()).isNotEqualTo(first.registration.incarnation());
      List<Range> ranges = List.of(new Range(0, 2), new Range(2, 3));
      assertThat(second.registration.runs().getFirst().runs())
          .map(ToLeader.HeldRun::range)
          .isEqualTo(ranges);
      assertThat(second.files()).hasSize(2);
      assertThat(dir.resolve("a/spill")).isEmptyDirectory();
      second.send(new ToWorker.Summarize(7, PRODUCER, ranges));
      assertThat(second.next(ToLeader.Summarized.class).summary().unpack().bucketRows())
          .containsOnly(6);
      second.finish(consume(100, 0, BUCKETS, 3));
      assertThat(pool.arithmetic.sums.get(100L)).isEqualTo(expectedSum(0, BUCKETS, 3));
    }
  }

  @Test
  void mergesItsPeersSummariesAndNamesThoseThatGaveNone() throws Exception {
    try (TestPool pool = pool()) {
      Node[] nodes = {pool.start("a"), pool.start("b"), pool.start("empty"), pool.start("dead")};
      nodes[0].finish(produce(1, 0, 2));
      nodes[1].finish(produce(2, 2, 3));
      nodes[3].worker.close();
      var others =
          IntStream.range(1, 4)
              .mapToObj(
                  i ->
                      new ToWorker.Summarize.Share(
                          nodes[i].registration.peer(), List.of(new Range(i + 1, i + 2)), 1))
              .toList();
      nodes[0].send(new ToWorker.Summarize(7, PRODUCER, List.of(new Range(0, 2)), 1, others));

      ToLeader.Summarized answer = nodes[0].next(ToLeader.Summarized.class);
      assertThat(answer.summary().unpack().bucketRows()).containsOnly(6);
      assertThat(answer.without()).containsExactlyInAnyOrder("empty", "dead");
    }
  }

  @Test
  void aYoungRunReachesTheDiskByItself() throws Exception {
    try (TestPool pool = pool()) {
      Node node = pool.start("a");
      node.finish(produce(1, 0, 2));
      while (!Files.exists(dir.resolve("a/runs/1.run"))) {
        Thread.sleep(10);
      }
      node.finish(consume(100, 0, BUCKETS, 2));
      assertThat(pool.arithmetic.sums.get(100L)).isEqualTo(expectedSum(0, BUCKETS, 2));
    }
  }

  @Test
  void runsOfAnotherClusterAreNotOffered() throws Exception {
    try (TestPool pool = pool()) {
      pool.start("a").finish(produce(1, 0, 1));
    }
    try (TestPool other = pool()) {
      Node node = other.start("a");
      assertThat(node.registration.runs()).isEmpty();
      assertThat(node.files()).isEmpty();
    }
  }

  @Test
  void twoWorkersCannotShareAFolder() throws Exception {
    try (TestPool pool = pool()) {
      pool.start("a");
      assertThatThrownBy(() -> pool.start("a")).hasMessageContaining("its own folder");
    }
  }

  @Test
  void aCopyOutlivesItsSourceAndARestart() throws Exception {
    try (TestPool pool = pool()) {
      Node source = pool.start("a");
      Node buddy = pool.start("b");
      source.finish(produce(1, 0, 4));
      buddy.send(new ToWorker.CopyRuns(5, source.peer, List.of(run(0, 4), run(4, 8))));
      assertThat(buddy.next(ToLeader.RunsCopied.class).runs()).containsExactly(run(0, 4));
      source.worker.close();
      buddy.worker.close();

      Node consumer = pool.start("c");
      consumer.learnOf(source, pool.start("b"));
      consumer.finish(consume(100, 0, BUCKETS, 4));
      assertThat(pool.arithmetic.sums.get(100L)).isEqualTo(expectedSum(0, BUCKETS, 4));
    }
  }

  @Test
  void aProbeTimesAPeersDiskAndLinkAndLeavesNoFile() throws Exception {
    try (TestPool pool = pool()) {
      Node holder = pool.start("a");
      Node reader = pool.start("b");
      reader.send(new ToWorker.Probe(5, holder.peer));
      ToLeader.Probed answer = reader.next(ToLeader.Probed.class);
      assertThat(answer.request()).isEqualTo(5);
      assertThat(List.of(answer.diskSpeed(), answer.linkSpeed())).allMatch(speed -> speed > 0);
      assertThat(holder.files()).isEmpty();

      holder.worker.close();
      reader.send(new ToWorker.Probe(6, holder.peer));
      assertThat(reader.next(ToLeader.Probed.class)).isEqualTo(new ToLeader.Probed(6, 0, 0));
    }
  }

  @Test
  void laterAskersGetABroadcastFromEarlierOnes() throws Exception {
    try (TestPool pool = pool()) {
      Node holder = pool.start("holder");
      holder.finish(produce(1, 0, 4));
      List<Node> askers = new ArrayList<>();
      for (int i = 0; i < 7; i++) {
        if (i == 4) {
          // From here on the holder could serve only noise, and would be reported for it.
          overwrite(holder.files().getFirst());
        }
        askers.add(pool.start("asker" + i));
        askers.getLast().learnOf(holder);
        askers.getLast().finish(consumeBroadcast(100 + i, 4));
      }
      assertThat(pool.arithmetic.sums.values()).hasSize(7).containsOnly(expectedSum(0, BUCKETS, 4));
    }
  }

  @Test
  void aBroadcastComesFromItsHolderIfTheRelayIsGone() throws Exception {
    try (TestPool pool = pool()) {
      Node holder = pool.start("holder");
      holder.finish(produce(1, 0, 4));
      for (int i = 0; i < 5; i++) {
        Node asker = pool.start("asker" + i);
        asker.learnOf(holder);
        asker.finish(consumeBroadcast(100 + i, 4));
        asker.worker.close();
      }
      assertThat(pool.arithmetic.sums.values()).hasSize(5).containsOnly(expectedSum(0, BUCKETS, 4));
    }
  }

  @Test
  void answersPingsWhileEverySlotIsBusyAndCancelsARunningTask() throws Exception {
    try (TestPool pool = pool()) {
      pool.arithmetic.afterWriting =
          (_, context) -> {
            while (true) {
              context.checkCancelled();
              LockSupport.parkNanos(1_000_000);
            }
          };
      Node node = pool.start("a");
      node.send(produce(1, 0, 1), produce(2, 1, 2), new ToWorker.Ping(9, 1));
      assertThat(node.next(ToLeader.Heartbeat.class).ping()).isEqualTo(9);
      for (long task = 1; task <= 2; task++) {
        node.send(new ToWorker.CancelTask(task));
        assertThat(node.next(ToLeader.TaskReturned.class).task()).isEqualTo(task);
      }
      assertThat(node.files()).isEmpty();
    }
  }

  private static void overwrite(Path file) throws IOException {
    Files.write(file, new byte[(int) Files.size(file)]);
  }

  private TestPool pool() {
    return new TestPool(dir, NodeCredentials.generate());
  }
}
