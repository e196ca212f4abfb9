package dev.daybreak.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.ClusterFile.Node;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.node.NodeMain;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Waits for nodes that were just started: each must be listening, and known to the leader. */
final class Readiness {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final int LOG_TAIL_BYTES = 256 << 10;
  private static final int QUOTED_LINES = 8;
  private static final Set<NodeStatus.State> JOINED =
      EnumSet.of(NodeStatus.State.UP, NodeStatus.State.DRAINING, NodeStatus.State.DRAINED);

  private final LocalCluster cluster;
  private final List<Node> pending;
  private final Set<Node> listening = new HashSet<>();
  private String trouble = "";

  Readiness(LocalCluster cluster, List<Node> started) {
    this.cluster = cluster;
    this.pending = new ArrayList<>(started);
  }

  /**
   * Fails if a node exits.
   *
   * @param mustJoin whether it is also a failure that a running node has not joined in time
   */
  void await(Duration limit, boolean mustJoin) throws IOException, InterruptedException {
    long giveUpNanos = System.nanoTime() + limit.toNanos();
    Client client = ClusterFile.connect(cluster.clusterFile(), Duration.ZERO);
    // A paused coordinator can hold a request beyond the limit, so the asking is done aside.
    Thread asker = null;
    while (!isEmpty() && System.nanoTime() - giveUpNanos < 0) {
      checkProcesses();
      if (asker == null || !asker.isAlive()) {
        asker = Thread.startVirtualThread(() -> askLeader(client));
      }
      Thread.sleep(POLL);
    }
    reportLatecomers(mustJoin);
  }

  private synchronized boolean isEmpty() {
    return pending.isEmpty();
  }

  private synchronized void checkProcesses() throws IOException {
    for (Node node : pending) {
      if (ProcessHandle.of(node.pid()).isEmpty()) {
        List<String> lines = logTail(node).lines().toList();
        List<String> last = lines.subList(Math.max(0, lines.size() - QUOTED_LINES), lines.size());
        throw new JobException(
            ErrorCode.NODE_FAILED,
            "%s stopped as it started. %s ends:\n%s"
                .formatted(node.name(), cluster.log(node.name()), String.join("\n", last)));
      }
      if (!listening.contains(node) && logTail(node).contains(NodeMain.startedLine(node.pid()))) {
        listening.add(node);
      }
    }
  }

  private void askLeader(Client client) {
    try {
      List<String> joined =
          client.nodes().stream()
              .filter(node -> JOINED.contains(node.state()))
              .map(NodeStatus::name)
              .toList();
      synchronized (this) {
        trouble = "";
        pending.removeIf(node -> listening.contains(node) && joined.contains(node.name()));
      }
    } catch (UnreachableException e) {
      synchronized (this) {
        trouble = "\n" + e.getMessage();
      }
    }
  }

  private synchronized void reportLatecomers(boolean mustJoin) {
    if (!pending.isEmpty()) {
      String message =
          "%s started, but did not join in time. See %s.%s"
              .formatted(
                  String.join(", ", pending.stream().map(Node::name).toList()),
                  cluster.log(pending.getFirst().name()),
                  trouble);
      if (mustJoin) {
        throw new JobException(ErrorCode.NODE_FAILED, message);
      }
      Terminal.note(message);
    }
  }

  private String logTail(Node node) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(cluster.log(node.name()).toFile(), "r")) {
      long length = log.length();
      byte[] tail = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
      log.seek(length - tail.length);
      log.readFully(tail);
      return new String(tail, UTF_8);
    }
  }
}
