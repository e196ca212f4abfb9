package dev.daybreak.scheduler;

import dev.daybreak.protocol.ToWorker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The commands of one step, with all the messages for a worker in one of them. */
final class Outbox {
  private final Map<String, List<ToWorker>> messages = new LinkedHashMap<>();
  private final List<Command> others = new ArrayList<>();

  void send(Worker worker, ToWorker message) {
    if (worker.live) {
      send(worker.name(), message);
    }
  }

  void send(String worker, ToWorker message) {
    messages.computeIfAbsent(worker, _ -> new ArrayList<>()).add(message);
  }

  /** Drops what was meant for a session that has ended, so that the next one does not get it. */
  void forget(String worker) {
    messages.remove(worker);
  }

  void add(Command command) {
    others.add(command);
  }

  List<Command> drain() {
    List<Command> commands = new ArrayList<>(messages.size() + others.size());
    messages.forEach((worker, batch) -> commands.add(new Command.Send(worker, batch)));
    commands.addAll(others);
    messages.clear();
    others.clear();
    return commands;
  }
}
