import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;

/** Runs the plan that harness/spark.py wrote, and prints what happens as one JSON event a line. */
public final class NightDriver {
  private static final ObjectMapper JSON = new ObjectMapper();

  public static void main(String[] args) throws Exception {
    JsonNode plan = JSON.readTree(new File(args[0]));
    SparkSession spark = SparkSession.builder().appName("night").getOrCreate();
    while (spark.sparkContext().getExecutorIds().size() < plan.get("workers").asInt()) {
      Thread.sleep(100);
    }
    declareTables(spark, plan.get("warm_up"));
    runJobs(spark, plan.get("warm_up"), "warm_up_job", false);

    // Listing the tables and reading their schemas is left out of Spark's time.
    declareTables(spark, plan.get("night"));
    spark.sparkContext().listenerBus().waitUntilEmpty();
    ShuffleCounter shuffled = new ShuffleCounter();
    spark.sparkContext().addSparkListener(shuffled);
    emit("start", Map.of("spark", spark.version()));
    runJobs(spark, plan.get("night"), "job", plan.get("alone").asBoolean());
    spark.sparkContext().listenerBus().waitUntilEmpty();
    emit("end", Map.of("shuffle_bytes", shuffled.bytes.get()));
    System.in.read(); // Stay up while the caller reads CPU counters; it then ends this process.
  }

  private static void declareTables(SparkSession spark, JsonNode night) {
    for (var table : night.get("tables").properties()) {
      spark.read().parquet(table.getValue().asText()).createOrReplaceTempView(table.getKey());
    }
  }

  private static void runJobs(SparkSession spark, JsonNode night, String event, boolean alone)
      throws InterruptedException {
    List<Thread> threads = new ArrayList<>();
    for (JsonNode job : night.get("jobs")) {
      long delayMs = alone ? 0 : (long) (job.get("submit_at_s").asDouble() * 1000);
      threads.add(new Thread(() -> runJob(spark, job, delayMs, event)));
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

  private static void runJob(SparkSession spark, JsonNode job, long delayMs, String event) {
    long submittedMs = System.currentTimeMillis() + delayMs;
    String error = "";
    try {
      Thread.sleep(delayMs);
      spark.sparkContext().setLocalProperty("spark.scheduler.pool", job.get("team").asText());
      spark.sql(job.get("text").asText()).write().parquet(job.get("output").asText());
    } catch (Exception e) {
      e.printStackTrace();
      error = e.toString().lines().findFirst().orElseThrow();
    }
    double tookS = (System.currentTimeMillis() - submittedMs) / 1e3;
    emit(event, Map.of("name", job.get("name").asText(), "took_s", tookS, "error", error));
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
