import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;

/**
 * Runs nights for driver/spark_engine.py, and prints what happens as one JSON event a line. It reads
 * a night's plan from one line of its input, and begins the night at the next line.
 */
public final class NightDriver {
  private static final ObjectMapper JSON = new ObjectMapper();

  public static void main(String[] args) throws Exception {
    SparkSession spark = SparkSession.builder().appName("night").getOrCreate();
    ShuffleCounter shuffled = new ShuffleCounter();
    spark.sparkContext().addSparkListener(shuffled);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      JsonNode night = JSON.readTree(line);
      while (spark.sparkContext().getExecutorIds().size() < night.get("workers").asInt()) {
        Thread.sleep(100);
      }
      // Listing the tables and reading their schemas is left out of Spark's time.
      declareTables(spark, night);
      spark.sparkContext().listenerBus().waitUntilEmpty();
      shuffled.bytes.set(0);
      emit("ready", Map.of());
      input.readLine();
      emit("start", Map.of("spark", spark.version()));
      runJobs(spark, night, night.get("alone").asBoolean());
      spark.sparkContext().listenerBus().waitUntilEmpty();
      emit("end", Map.of("shuffle_bytes", shuffled.bytes.get()));
    }
  }

  private static void declareTables(SparkSession spark, JsonNode night) {
    List.copyOf(night.get("tables").properties()).parallelStream()
        .forEach(
            table ->
                spark
                    .read()
                    .parquet(table.getValue().asText())
                    .createOrReplaceTempView(table.getKey()));
  }

  private static void runJobs(SparkSession spark, JsonNode night, boolean alone)
      throws InterruptedException {
    List<Thread> threads = new ArrayList<>();
    for (JsonNode job : night.get("jobs")) {
      long delayMs = alone ? 0 : (long) (job.get("submit_at_s").asDouble() * 1000);
      threads.add(new Thread(() -> runJob(spark, job, delayMs)));
    }
    for (Thread thread : threads) {
      thread.start();
      if (alone) {
        thread.join();
      }
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void runJob(SparkSession spark, JsonNode job, long delayMs) {
    long submittedMs = System.currentTimeMillis() + delayMs;
    String error = "";
    try {
      Thread.sleep(delayMs);
      spark.sparkContext().setLocalProperty("spark.scheduler.pool", job.get("team").asText());
      String text = job.get("text").asText();
      if (job.has("dialect")) {
        List.of(text.split(";\n")).forEach(spark::sql);
      } else {
        spark.sql(text).write().parquet(job.get("output").asText());
      }
    } catch (Exception e) {
      e.printStackTrace();
      error = e.toString().lines().findFirst().orElseThrow();
    }
    double tookS = (System.currentTimeMillis() - submittedMs) / 1e3;
    emit("job", Map.of("name", job.get("name").asText(), "took_s", tookS, "error", error));
  }

  private static void emit(String event, Map<String, ?> fields) {
    ObjectNode line =
        JSON.createObjectNode().put("event", event).put("time", System.currentTimeMillis() / 1e3);
    System.out.println(line.setAll((ObjectNode) JSON.valueToTree(fields)).toString());
  }

  private static final class ShuffleCounter extends SparkListener {
    final AtomicLong bytes = new AtomicLong();

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
      if (event.taskMetrics() != null) {
        bytes.addAndGet(event.taskMetrics().shuffleWriteMetrics().bytesWritten());
      }
    }
  }
}
