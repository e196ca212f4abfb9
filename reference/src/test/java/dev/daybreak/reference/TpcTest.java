package dev.daybreak.reference;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every TPC-H and TPC-DS query gives DuckDB's answer. {@code -Dtpch.scale} and {@code
 * -Dtpcds.scale} set the sizes, {@code -Dtpc.data} a folder that keeps the tables, and {@code
 * -Dtpc.only} a pattern for the queries' names.
 */
class TpcTest {
  @TempDir private Path scratch;
  private Warehouse warehouse;

  @TestFactory
  Stream<DynamicTest> tpch() throws IOException {
    return suite(Tpc.H, Double.parseDouble(System.getProperty("tpch.scale", "0.01")));
  }

  @TestFactory
  Stream<DynamicTest> tpcds() throws IOException {
    return suite(Tpc.DS, Double.parseDouble(System.getProperty("tpcds.scale", "0.01")));
  }

  @AfterEach
  void close() {
    warehouse.close();
  }

  private Stream<DynamicTest> suite(Tpc suite, double scale) throws IOException {
    Path tables = Path.of(System.getProperty("tpc.data", scratch.toString()), suite + "-" + scale);
    suite.writeTables(tables, scale);
    warehouse = new Warehouse(tables, scratch, 2);
    return suite.queries().entrySet().stream()
        .filter(query -> query.getKey().matches(System.getProperty("tpc.only", ".*")))
        .map(
            query ->
                DynamicTest.dynamicTest(
                    suite + " " + query.getKey(),
                    () -> warehouse.check(query.getValue(), List.of(Warehouse.PLAIN))));
  }
}
