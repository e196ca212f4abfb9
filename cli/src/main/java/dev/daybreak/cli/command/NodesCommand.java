package dev.daybreak.cli.command;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.Words;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "nodes", description = "List the coordinators and workers.")
public final class NodesCommand implements Runnable {
  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public void run() {
    List<NodeStatus> nodes = cluster.connect().nodes();
    json.print(nodes, () -> print(nodes));
  }

  private static void print(List<NodeStatus> nodes) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "ROLE", "STATE", "ADDRESS", "SLOTS BUSY", "STORED"));
    for (NodeStatus node : nodes) {
      boolean worker = node.role() == NodeStatus.Role.WORKER;
      rows.add(
          List.of(
              node.name(),
              node.leader() ? "leader" : Words.lowerCase(node.role()),
              Words.lowerCase(node.state()),
              node.address(),
              worker ? node.tasksRunning() + "/" + node.slots() : "",
              worker ? Words.bytes(node.storedBytes()) : ""));
    }
    Terminal.printTable(rows);
  }
}
