import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;

/**
 * Runs each line of a file in Spark, and writes a line for each to another file: the sorted rows of its
 * one column, or the word "fails".
 */
public final class SqlAnswers {
  public static void main(String[] arguments) throws IOException {
    List<String> queries = Files.readAllLines(Path.of(arguments[0]));
    try (SparkSession spark = SparkSession.builder().getOrCreate()) {
      Files.write(
          Path.of(arguments[1]), queries.parallelStream().map(sql -> answer(spark, sql)).toList());
    }
  }

  private static String answer(SparkSession spark, String sql) {
    try {
      return spark.sql(sql).collectAsList().stream()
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
