import java.io.File;
import java.nio.file.Files;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Runs the scripts of NightlyScriptsTest, each in a new session. It starts in a folder that has
 * data/ and scripts/, whose statements end in NUL, and copies the tables that are left to tables/.
 */
public final class NightlyTables {
  public static void main(String[] arguments) throws Exception {
    try (SparkSession root = SparkSession.builder().getOrCreate()) {
      root.sql("CREATE NAMESPACE out");
      for (File script : new File("scripts").listFiles()) {
        SparkSession spark = root.newSession();
        SparkSession.setActiveSession(spark);
        for (File table : new File("data").listFiles()) {
          spark.read().parquet(table.getPath()).createTempView(table.getName().replace(".parquet", ""));
        }
        for (String statement : Files.readString(script.toPath()).split("\0")) {
          spark.sql(statement).collectAsList();
        }
      }
      for (Row table : root.sql("SHOW TABLES IN out").collectAsList()) {
        root.table("out." + table.getString(1)).write().parquet("tables/" + table.getString(1));
      }
    }
  }
}
