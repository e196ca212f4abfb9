package dev.daybreak.bench.workload;

import dev.daybreak.testkit.GeneratedTable;
import dev.daybreak.testkit.TpchSuite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A second night: the 22 TPC-H queries, submitted together. */
public final class Tpch {
  private Tpch() {}

  /** Writes the jobs and the tables. Scale 1 is 6 million line items. */
  public static Workload create(Path folder, double scale) throws IOException {
    List<Workload.Job> jobs = new ArrayList<>();
    TpchSuite.queries(scale)
        .forEach((name, sql) -> jobs.add(new Workload.Job(name, "team-" + name, sql, 0)));
    List<GeneratedTable> tables = TpchSuite.tables(scale);
    Workload workload = new Workload(folder);
    workload.write(tables.stream().map(GeneratedTable::name).toList(), jobs);
    GeneratedTable.writeAll(tables, workload.data());
    return workload;
  }
}
