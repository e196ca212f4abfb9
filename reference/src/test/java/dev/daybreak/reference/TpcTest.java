package dev.daybreak.reference;

import dev.daybreak.testkit.GeneratedTable;
import dev.daybreak.testkit.TpchSuite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every TPC-H and TPC-DS query gives DuckDB's answer. {@code -Dtpch.scale} and {@code
 * -Dtpcds.scale} set the sizes, and {@code -Dtpc.data} a folder that keeps the tables. See also
 * {@link ClusterRun}.
 */
class TpcTest {
  private static final double SMALL = 0.01;

  @TempDir private Path scratch;

  @TestFactory
  Stream<DynamicTest> tpch() throws IOException {
    double scale = scale("tpch");
    return suite("tpch", scale, TpchSuite.tables(scale), TpchSuite.queries(scale));
  }

  @TestFactory
  Stream<DynamicTest> tpcds() throws IOException {
    double scale = scale("tpcds");
    return suite("tpcds", scale, TpcdsSuite.tables(scale), TpcdsSuite.queries());
  }

  private static double scale(String suite) {
    return Double.parseDouble(System.getProperty(suite + ".scale", Double.toString(SMALL)));
  }

  private Stream<DynamicTest> suite(
      String name, double scale, List<GeneratedTable> tables, Map<String, String> queries)
      throws IOException {
    Path folder = Path.of(System.getProperty("tpc.data", scratch.toString()), name + "-" + scale);
    if (Files.notExists(folder)) {
      GeneratedTable.writeAll(tables, folder);
    }
    Warehouse warehouse = Warehouse.overFiles(folder, scratch);
    ClusterRun cluster = new ClusterRun(folder, scratch);
    Stream<DynamicTest> alone =
        queries.entrySet().stream()
            .map(
                query ->
                    DynamicTest.dynamicTest(
                        name + " " + query.getKey(),
                        () ->
                            cluster.add(
                                query.getKey(),
                                query.getValue(),
                                warehouse
                                    .check(query.getValue(), List.of(Warehouse.PLAIN))
                                    .digest())));
    return Stream.concat(
            alone,
            Stream.of(DynamicTest.dynamicTest(name + " on a cluster", cluster::check))
                .filter(_ -> ClusterRun.isWanted()))
        .onClose(warehouse::close);
  }
}
