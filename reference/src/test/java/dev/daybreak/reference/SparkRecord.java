package dev.daybreak.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The cases of {@code spark/cases.txt}, and real Spark's answer to each in each session. */
final class SparkRecord {
  static final List<SparkDialect> SESSIONS =
      List.of(
          new SparkDialect(true, ZoneId.of("UTC")),
          new SparkDialect(false, ZoneId.of("America/Chicago")),
          new SparkDialect(true, ZoneId.of("Australia/Adelaide")));

  private static final Path FOLDER = Path.of("src/test/resources/dev/daybreak/reference/spark");
  private static final Path ANSWERS = FOLDER.resolve("answers.tsv.gz");
  private static final Pattern EACH = Pattern.compile("«(.*?)»");
  private static final Pattern DRAWN = Pattern.compile("§(\\w+)");
  private static final int DRAWS = 30;

  private SparkRecord() {}

  /** For each template, its cases. */
  static Map<String, List<String>> cases() throws IOException {
    Map<String, List<String>> pools = new HashMap<>();
    Map<String, List<String>> cases = new LinkedHashMap<>();
    for (String line : Files.readAllLines(FOLDER.resolve("cases.txt"))) {
      if (line.matches("\\w+ := .*")) {
        List<String> sides = Splitter.on(" := ").splitToList(line);
        pools.put(
            sides.getFirst(),
            Splitter.on(" ¦ ")
                .splitToStream(sides.getLast())
                .flatMap(value -> draw(value, pools).stream())
                .toList());
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        templates(line).forEach(template -> cases.put(template, draw(template, pools)));
      }
    }
    return cases;
  }

  static Stream<String> templates(String line) {
    Matcher each = EACH.matcher(line);
    return !each.find()
        ? Stream.of(line)
        : Splitter.on('¦')
            .splitToStream(each.group(1))
            .flatMap(
                word ->
                    templates(line.substring(0, each.start()) + word + line.substring(each.end())));
  }

  private static List<String> draw(String template, Map<String, List<String>> pools) {
    List<List<String>> choices =
        DRAWN.matcher(template).results().map(name -> pools.get(name.group(1))).toList();
    List<List<String>> all = Lists.cartesianProduct(choices);
    Stream<List<String>> drawn =
        choices.size() == 1 || all.size() <= DRAWS
            ? all.stream()
            : new Random(template.hashCode())
                .ints(0, all.size())
                .distinct()
                .limit(DRAWS)
                .mapToObj(all::get);
    return drawn
        .map(List::iterator)
        .map(
            values ->
                DRAWN.matcher(template).replaceAll(_ -> Matcher.quoteReplacement(values.next())))
        .toList();
  }

  static boolean isQuery(String text) {
    return text.startsWith("SELECT ");
  }

  /** The query whose one column has a case's types and values. */
  static String query(String text) {
    return isQuery(text)
        ? "WITH t AS (%s) SELECT typeof(struct(*)) || CAST(struct(*) AS STRING) FROM (%s)"
            .formatted(TABLE, text)
        : "SELECT typeof(%1$s) || ' ' || nvl(CAST(%1$s AS STRING), 'NULL')".formatted(text);
  }

  private static final String TABLE =
      """
      SELECT * FROM VALUES (1, 'a', 10, 1.25, 'x', array(1, 2), map('k', 1), named_struct('p', 1, 'q', 'u')), \
      (2, 'a', NULL, 2.50, 'y', array(), map('k', 2, 'l', NULL), named_struct('p', NULL, 'q', 'v')), \
      (3, 'a', 7, NULL, NULL, NULL, NULL, NULL), (4, 'b', 7, -0.07, 'x', array(3, NULL), map(), named_struct('p', 1, 'q', 'u')), \
      (5, 'b', 2147483647, 9.99, 'x', array(1, 2), map('m', 5), named_struct('p', 0, 'q', NULL)), \
      (6, NULL, NULL, NULL, NULL, array(NULL), NULL, NULL) AS v(id, g, n, d, s, a, m, r)""";

  static Map<String, List<String>> read() throws IOException {
    Map<String, List<String>> answers = new TreeMap<>();
    try (var in = new GZIPInputStream(Files.newInputStream(ANSWERS))) {
      for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
        List<String> cells = Splitter.on('\t').splitToList(line);
        answers.put(cells.getFirst(), cells.subList(1, cells.size()));
      }
    }
    return answers;
  }

  static void write(boolean onlyNew, Path scratch) throws IOException, InterruptedException {
    List<String> all = cases().values().stream().flatMap(List::stream).distinct().toList();
    Map<String, List<String>> answers = onlyNew ? read() : new TreeMap<>();
    List<String> wanted = all.stream().filter(text -> !answers.containsKey(text)).toList();
    Path queries =
        Files.write(
            scratch.resolve("queries"),
            wanted.stream()
                .map(text -> query(text) + (isQuery(text) ? "" : " FROM VALUES (1)"))
                .toList());
    for (SparkDialect session : SESSIONS) {
      List<String> given = ask(session, queries, scratch);
      for (int i = 0; i < wanted.size(); i++) {
        answers.computeIfAbsent(wanted.get(i), _ -> new ArrayList<>()).add(given.get(i));
      }
    }
    try (var out = new GZIPOutputStream(Files.newOutputStream(ANSWERS))) {
      for (String text : all) {
        out.write((text + "\t" + String.join("\t", answers.get(text)) + "\n").getBytes(UTF_8));
      }
    }
  }

  private static List<String> ask(SparkDialect session, Path queries, Path scratch)
      throws IOException, InterruptedException {
    Path answers = scratch.resolve("answers");
    run(
        "SqlAnswers.java",
        List.of(
            "-Dspark.sql.ansi.enabled=" + session.ansi(),
            "-Dspark.sql.session.timeZone=" + session.zone().getId().replaceAll("^Z$", "UTC")),
        scratch,
        queries.toString(),
        answers.toString());
    return Files.readAllLines(answers);
  }

  /** Runs a program of bench/spark on real Spark, in a folder. */
  static void run(String program, List<String> settings, Path scratch, String... arguments)
      throws IOException, InterruptedException {
    Path log = scratch.resolve("log");
    ProcessBuilder spark =
        new ProcessBuilder(
            System.getenv("SPARK_JAVA_HOME") + "/bin/java",
            "-Xmx3g",
            "-Dfile.encoding=UTF-8",
            "-cp",
            System.getenv("SPARK_JARS") + "/*",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "-Dspark.master=local[1]",
            "-Dspark.ui.enabled=false",
            "-Dspark.sql.shuffle.partitions=1");
    spark.command().addAll(settings);
    spark.command().add(Path.of("../bench/spark", program).toAbsolutePath().toString());
    spark.command().addAll(List.of(arguments));
    spark.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
    int code =
        spark
            .directory(scratch.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    assertThat(code).as(new String(Files.readAllBytes(log), UTF_8)).isZero();
  }
}
