package dev.daybreak.bench.workload;

import com.google.common.io.Resources;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.night.NightFile;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * A folder that holds a night: {@code night.json}, {@code sql/}, its data and its right answers.
 *
 * @param standIns by table, a query that the right answers are worked out from in place of its
 *     files
 */
public record Workload(Path folder, Map<String, String> standIns) {
  public Workload(Path folder) {
    this(folder, Map.of());
  }

  /** The lines that divide the text of a job that writes a table. */
  private static final Pattern SECTIONS = Pattern.compile("(?m)^-- (?:Before|Script|Answer):\n");

  /**
   * One job, before it is written out. If it writes a table, its text has a script that prepares
   * that, the script to time, and a query of the rows that the table must then have.
   */
  record Job(String name, String team, String sql, double submitAtS) {}

  public Path nightFile() {
    return folder.resolve("night.json");
  }

  /** Holds one folder of Parquet files for each table. */
  public Path data() {
    return folder.resolve("data");
  }

  /** Holds {@code JOB.parquet} for each job. */
  public Path expected() {
    return folder.resolve("expected");
  }

  public NightFile night() {
    return NightFile.read(nightFile());
  }

  public String sql(NightFile.Job job) throws IOException {
    return Files.readString(folder.resolve(job.sql()));
  }

  static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(Workload.class, name), StandardCharsets.UTF_8);
  }

  void writeTable(String table, String query, DuckDb duckDb) {
    duckDb.execute(
        "COPY (%s) TO %s (FORMAT parquet, ROW_GROUP_SIZE 500000, ROW_GROUPS_PER_FILE 4)"
            .formatted(query, DuckDb.quote(data().resolve(table))));
  }

  void write(List<String> tables, List<Job> jobs) throws IOException {
    Files.createDirectories(folder.resolve("sql"));
    Files.createDirectories(data());
    Map<String, JsonNode> declarations = new LinkedHashMap<>();
    tables.forEach(table -> declarations.put(table, StringNode.valueOf(table)));
    List<NightFile.Job> entries = new ArrayList<>();
    for (Job job : jobs) {
      String sqlFile = "sql/" + job.name() + ".sql";
      List<String> sections = SECTIONS.splitAsStream(job.sql()).toList();
      Files.writeString(folder.resolve(sqlFile), sections.getLast());
      if (sections.size() > 1) {
        Files.writeString(folder.resolve(sqlFile + ".before"), sections.get(1));
        Files.writeString(folder.resolve(sqlFile + ".script"), sections.get(2));
      }
      entries.add(
          new NightFile.Job(job.name(), job.team(), sqlFile, job.submitAtS(), null, List.of()));
    }
    Files.writeString(nightFile(), UserFiles.json(new NightFile(declarations, entries)));
  }
}
