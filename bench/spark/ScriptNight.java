import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructField;

/** Spark's side of bench/compare-scripts: a JSON request on each line, and a reply to each. */
public final class ScriptNight {
  private static final ObjectMapper JSON = new ObjectMapper();

  public static void main(String[] arguments) throws Exception {
    PrintStream replies = System.out;
    System.setOut(System.err);
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (SparkSession root = SparkSession.builder().getOrCreate()) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        JsonNode request = JSON.readTree(line);
        replies.println(
            JSON.writeValueAsString(
                request.has("scripts")
                    ? run(root, request)
                    : digests(root, new File(request.get("schema").asText()))));
      }
    }
  }

  /** Gives each script's seconds. Listing the inputs is left out of them. */
  private static List<Double> run(SparkSession root, JsonNode request) throws Exception {
    Map<String, Dataset<Row>> inputs = new TreeMap<>();
    for (Map.Entry<String, JsonNode> table : request.get("tables").properties()) {
      inputs.put(table.getKey(), root.read().parquet(table.getValue().asText()));
    }
    List<Callable<Double>> scripts = new ArrayList<>();
    for (JsonNode statements : request.get("scripts")) {
      SparkSession spark = root.newSession();
      inputs.forEach(
          (name, rows) ->
              spark.read().schema(rows.schema()).parquet(rows.inputFiles()).createOrReplaceTempView(name));
      String pool = "team" + scripts.size();
      scripts.add(
          () -> {
            SparkSession.setActiveSession(spark);
            spark.sparkContext().setLocalProperty("spark.scheduler.pool", pool);
            long start = System.nanoTime();
            statements.forEach(statement -> spark.sql(statement.asText()).collectAsList());
            return (System.nanoTime() - start) / 1e9;
          });
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Double> seconds = new ArrayList<>();
      for (Future<Double> script : threads.invokeAll(scripts)) {
        seconds.add(script.get());
      }
      return seconds;
    } finally {
      threads.shutdown();
    }
  }

  /**
   * Each table's columns, number of rows and their hash. That leaves out columns with floating
   * values, whose last digits are open, or with maps, whose order is.
   */
  private static Map<String, String> digests(SparkSession spark, File schema) {
    Map<String, String> digests = new TreeMap<>();
    for (File table : schema.listFiles(ScriptNight::isTable)) {
      Dataset<Row> rows = spark.newSession().read().format("iceberg").load(table.getPath());
      List<String> hashed = new ArrayList<>();
      for (StructField field : rows.schema().fields()) {
        if (!field.dataType().catalogString().matches(".*\\b(double|float|map)\\b.*")) {
          hashed.add("`" + field.name() + "`");
        }
      }
      String hash = "sum(CAST(xxhash64(%s) AS DECIMAL(20)))".formatted(String.join(", ", hashed));
      digests.put(
          table.getName(), rows.schema().catalogString() + rows.selectExpr("count(*)", hash).first());
    }
    return digests;
  }

  private static boolean isTable(File folder) {
    String[] versions = new File(folder, "metadata").list((in, name) -> name.endsWith(".metadata.json"));
    return versions != null && versions.length > 0;
  }
}
