package dev.daybreak.cli.command;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.Words;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "nodes", description = "List the coordinators and workers.")
public final class NodesCommand implements Runnable {
  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public void run() {
    List<NodeStatus> nodes = cluster.connect().nodes();
    List<String> header =
        List.of("NAME", "ROLE", "STATE", "ADDRESS", "RACK", "SLOTS BUSY", "STORED", "REASON");
    json.print(nodes, () -> Terminal.printTable(header, nodes, NodesCommand::cells));
  }

  private static String state(NodeStatus node) {
    return Words.lowerCase(node.state()) + (node.stopped() ? " (stopped after a drain)" : "");
  }

  private static List<String> cells(NodeStatus node) {
    boolean worker = node.role() == NodeStatus.Role.WORKER;
    return List.of(
        node.name(),
        node.leader() ? "leader" : Words.lowerCase(node.role()) + (node.spot() ? " (spot)" : ""),
        state(node),
        node.address(),
        Objects.requireNonNullElse(node.rack(), ""),
        worker ? node.slotsInUse() + "/" + node.slots() : "",
        worker ? Words.bytes(node.storedBytes()) : "",
        Objects.requireNonNullElse(node.reason(), ""));
  }
}
