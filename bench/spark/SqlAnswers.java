import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Runs each line of a file in Spark, and writes a line for each to another file: the sorted rows of its
 * one column, or the word "fails". A line may start with settings, and read the files in data/.
 */
public final class SqlAnswers {
  public static void main(String[] arguments) throws IOException {
    List<String> queries = Files.readAllLines(Path.of(arguments[0]));
    try (SparkSession spark = SparkSession.builder().getOrCreate()) {
      for (File table : Objects.requireNonNullElse(new File("data").listFiles(), new File[0])) {
        spark.read().parquet(table.getPath()).createOrReplaceTempView(table.getName().replace(".parquet", ""));
      }
      Files.write(
          Path.of(arguments[1]), queries.parallelStream().map(sql -> answer(spark, sql)).toList());
    }
  }

  private static Dataset<Row> run(SparkSession root, String line) {
    if (!line.startsWith("SET ")) {
      return root.sql(line);
    }
    SparkSession spark = ((org.apache.spark.sql.classic.SparkSession) root).cloneSession();
    SparkSession.setActiveSession(spark);
    Dataset<Row> last = null;
    for (String statement : line.split(" ; ")) {
      last = spark.sql(statement);
    }
    return last;
  }

  private static String answer(SparkSession spark, String sql) {
    try {
      return run(spark, sql).collectAsList().stream()
          .map(row -> row.getString(0))
          .sorted()
          .collect(Collectors.joining(";"))
          .replace("\t", "\\t")
          .replace("\r", "\\r")
          .replace("\n", "\\n");
    } catch (Exception | AssertionError e) {
      return "fails";
    }
  }
}
