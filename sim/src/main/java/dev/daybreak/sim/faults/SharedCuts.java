package dev.daybreak.sim.faults;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The two stages of a shared exchange, which every job must cut alike. */
record SharedCuts(InputTable table, SharedExchange exchange, boolean owned) {
  /** The root of both programs. Its id is the table's number. */
  Node.Scan rows() {
    List<Symbol> columns = new ArrayList<>();
    for (String column : exchange.columns()) {
      columns.add(new Symbol(columns.size(), table.name() + "." + column, Type.BIGINT));
    }
    return new Node.Scan(table.number(), table.name(), columns, List.of(), columns);
  }

  Stage scan(int id) {
    int records = table.scan().records();
    int count = Math.min(records, 2 * Math.max(1, exchange.pool().slots()));
    List<Split> splits = new ArrayList<>();
    for (int split = 0; split < count; split++) {
      int skip = split * records / count;
      var rows = new Split.Rows(skip, (split + 1) * records / count - skip);
      splits.add(new Split(List.of(), List.of(), 1, table.scan().micros() / count, rows));
    }
    Sink sink =
        owned
            ? RecipePlanning.BY_KEY.ownedBy(Math.max(1, exchange.pool().workers()))
            : RecipePlanning.BY_KEY;
    return stage(id, sink, splits, 1 << table.number());
  }

  Stage gather(int id, int scanned, int scanSplits) {
    int count = Integer.highestOneBit(2 * Math.max(1, exchange.pool().workers()));
    int keys = Recipe.KEYS / count;
    List<Integer> starts = IntStream.range(0, count).map(split -> split * keys).boxed().toList();
    List<Split> splits = new ArrayList<>();
    for (int from : starts) {
      var slice = new Slice(0, scanned, from, from + keys, 0, scanSplits, false, 1 << 16);
      splits.add(new Split(List.of(), List.of(slice), 1, table.scan().micros() / count, null));
    }
    return stage(id, new Sink.Refine(List.of(), Recipe.KEYS, starts), splits, 1);
  }

  private Stage stage(int id, Sink sink, List<Split> splits, int maxRange) {
    var program = new Program(rows(), sink, Map.of());
    return new Stage(id, "", program, splits, maxRange, table.scan().bytes());
  }
}
