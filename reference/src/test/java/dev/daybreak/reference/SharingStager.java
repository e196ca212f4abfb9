package dev.daybreak.reference;

import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.stage.TableUse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Offers a query a shared exchange for each of its scans, as if other jobs had asked for them. */
record SharingStager(Stager stager, int earlierReaders, int readers) implements Stager {
  SharingStager(Stager stager) {
    this(stager, 0, 0);
  }

  @Override
  public Remainder start(Query query) {
    return stager.start(query);
  }

  @Override
  public Step advance(
      Query query, Remainder remainder, Map<Integer, StageSummary> complete, PoolShape pool) {
    List<SharedExchange> offered =
        remainder.shared().uses().stream().map(use -> exchange(use, pool)).toList();
    Map<String, Integer> turns = new HashMap<>();
    offered.forEach(exchange -> turns.put(exchange.table(), earlierReaders));
    return stager.advance(
        query,
        remainder.nextStage() == 0 ? remainder.offering(offered, null) : remainder.withTurns(turns),
        complete,
        pool);
  }

  /** A scan with no key of its own gets any column, however few its values. */
  private SharedExchange exchange(TableUse use, PoolShape pool) {
    List<String> columns =
        Stream.concat(use.columns().stream(), use.spare().stream()).distinct().toList();
    return new SharedExchange(
        use.table(), Nodes.concat(use.keys(), columns).getFirst(), columns, pool, readers);
  }
}
