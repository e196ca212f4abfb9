package dev.daybreak.coordinator.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The receipts of each caller's latest requests. No caller's can push out another's. */
public final class Receipts {
  /** The verdicts on changes depend on it, so it is part of the stored format. */
  public static final int MAX_OF_CALLER = 10_000;

  /** A receipt, with the log's version when it was written. */
  public record Line(long version, Receipt receipt) {}

  /** By request, the oldest first. */
  private final SequencedMap<String, Line> lines = new LinkedHashMap<>();

  private final Map<String, Deque<String>> byCaller = new HashMap<>();

  void put(Line line) {
    Receipt receipt = line.receipt();
    if (lines.putIfAbsent(receipt.request(), line) == null) {
      Deque<String> own = byCaller.computeIfAbsent(receipt.caller(), _ -> new ArrayDeque<>());
      own.addLast(receipt.request());
      if (own.size() > MAX_OF_CALLER) {
        lines.remove(own.removeFirst());
      }
    }
  }

  List<Line> since(long version) {
    return lines.reversed().values().stream()
        .takeWhile(line -> line.version() > version)
        .toList()
        .reversed();
  }

  public @Nullable Receipt find(String request) {
    return lines.get(request) instanceof Line line ? line.receipt() : null;
  }
}
