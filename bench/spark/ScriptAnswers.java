import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Runs each script of SparkScriptsTest's file in a new session, and writes Spark's answer below it. */
public final class ScriptAnswers {
  private static final String GIVEN = "given ";

  public static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[0]);
    List<String> given = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    try (SparkSession spark = SparkSession.builder().getOrCreate()) {
      for (String line : Files.readAllLines(file)) {
        if (!line.startsWith(" ")) {
          lines.add(line);
        }
        if (line.startsWith(GIVEN)) {
          given.add(line.substring(GIVEN.length()));
        } else if (line.matches("[^ #].*")) {
          lines.add("  " + answer(spark.newSession(), given, line));
        }
      }
    }
    Files.write(file, lines);
  }

  private static String answer(SparkSession spark, List<String> given, String script) {
    SparkSession.setActiveSession(spark);
    given.forEach(spark::sql);
    try {
      Dataset<Row> last = null;
      for (String statement : script.split(" ; ")) {
        last = spark.sql(statement);
      }
      String[] columns =
          IntStream.range(0, last.columns().length).mapToObj(i -> "c" + i).toArray(String[]::new);
      String[] texts =
          Arrays.stream(columns).map("nvl(string(%s), '')"::formatted).toArray(String[]::new);
      Stream<String> rows =
          last.toDF(columns).selectExpr(texts).collectAsList().stream().map(row -> row.mkString(","));
      return String.join(
          " | ",
          String.join(",", last.columns()),
          Arrays.stream(last.schema().fields())
              .map(field -> field.dataType().catalogString())
              .collect(Collectors.joining(",")),
          (script.endsWith("-- in order") ? rows : rows.sorted())
              .collect(Collectors.joining(";", "[", "]")));
    } catch (Exception e) {
      System.err.println("Exception in " + script + ": " + e);
      return "fails";
    }
  }
}
