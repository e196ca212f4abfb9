package dev.daybreak.cli.night;

import static dev.daybreak.cli.io.UserFiles.invalid;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.daybreak.api.Api;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/**
 * A {@code NIGHT.json}.
 *
 * @param tables each a folder, or a {@link TableDefinition}
 */
@JsonIgnoreProperties("faults")
public record NightFile(Map<String, JsonNode> tables, List<Job> jobs) {
  /**
   * One job. Times count from the night's first submission.
   *
   * @param sql the path of its text, relative to the night's file
   * @param after the names of the jobs that must succeed before its inputs are looked at
   * @param write how it writes its table, in a night that writes tables
   * @param retries how many new attempts it gets in one run, if it fails or is refused
   * @param retryDelayS the pause before each
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Job(
      @JsonProperty(required = true) String name,
      @Nullable String team,
      @JsonProperty(required = true) String sql,
      @JsonProperty("submit_at_s") double submitAtS,
      @JsonProperty("deadline_s") @Nullable Double deadlineS,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> after,
      @Nullable TableWrite write,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dialect,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> params,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int retries,
      @JsonProperty("retry_delay_s") @Nullable Double retryDelayS) {
    public Job(
        String name,
        @Nullable String team,
        String sql,
        double submitAtS,
        @Nullable Double deadlineS,
        List<String> after) {
      this(name, team, sql, submitAtS, deadlineS, after, null, null, Map.of(), 0, null);
    }
  }

  public NightFile {
    if (jobs.isEmpty()) {
      throw invalid("\"jobs\" must list at least one job.");
    }
    Set<String> names = new HashSet<>();
    for (Job job : jobs) {
      if (job.name == null || job.sql == null || !job.name.matches("[^/.][^/]*")) {
        throw invalid("Each job needs \"sql\", and a \"name\" that can be a file's.");
      }
      if (job.retries < 0 || (job.retryDelayS != null && job.retryDelayS < 0)) {
        throw invalid(
            "Job %s has a negative \"retries\" or \"retry_delay_s\".".formatted(job.name));
      }
      if (!names.add(job.name)) {
        throw invalid("Two jobs are named %s, and would share an output.".formatted(job.name));
      }
    }
    requireAnOrder(jobs, names);
  }

  private static void requireAnOrder(List<Job> jobs, Set<String> names) {
    Map<String, Job> unplaced = new LinkedHashMap<>();
    for (Job job : jobs) {
      unplaced.put(job.name, job);
      for (String earlier : job.after) {
        if (!names.contains(earlier)) {
          throw invalid(
              "Job %s comes after %s, but no job has that name.".formatted(job.name, earlier));
        }
      }
    }
    while (!unplaced.isEmpty()) {
      if (!unplaced.values().removeIf(job -> job.after.stream().noneMatch(unplaced::containsKey))) {
        throw invalid("These jobs would wait for each other: %s.".formatted(cycleAmong(unplaced)));
      }
    }
  }

  /** Takes jobs of which each comes after another of them. */
  private static String cycleAmong(Map<String, Job> stuck) {
    List<String> path = new ArrayList<>();
    String name = stuck.keySet().iterator().next();
    while (!path.contains(name)) {
      path.add(name);
      name =
          requireNonNull(stuck.get(name)).after.stream()
              .filter(stuck::containsKey)
              .findFirst()
              .orElseThrow();
    }
    path.add(name);
    return String.join(" after ", path.subList(path.indexOf(name), path.size()));
  }

  public static NightFile read(Path file) {
    return UserFiles.readJson(file, NightFile.class);
  }

  /** The tables, with their relative paths placed below {@code dataUrl}. */
  public Map<String, TableDefinition> tablesBelow(String dataUrl) {
    Map<String, TableDefinition> placed = new LinkedHashMap<>();
    tables.forEach(
        (name, json) -> {
          TableDefinition table = definition(name, json);
          String url =
              IcebergUrl.moved(
                  table.path(),
                  path ->
                      path.startsWith("/") || path.contains("://") ? path : below(dataUrl, path));
          placed.put(
              name,
              new TableDefinition(
                  UserFiles.absolute(url),
                  table.format(),
                  table.columns(),
                  table.partitionColumns(),
                  table.options()));
        });
    return placed;
  }

  static String below(String folderUrl, String name) {
    return folderUrl + (folderUrl.endsWith("/") ? "" : "/") + name;
  }

  private static TableDefinition definition(String name, JsonNode json) {
    if (json.isString()) {
      return TableDefinition.of(json.asString());
    }
    if (!json.path("path").isString()) {
      throw invalid("Table %s must be a folder, or an object with a \"path\".".formatted(name));
    }
    try {
      return Api.JSON
          .readerFor(TableDefinition.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(json);
    } catch (JacksonException e) {
      throw invalid("Table %s: %s".formatted(name, e.getOriginalMessage()));
    }
  }
}
