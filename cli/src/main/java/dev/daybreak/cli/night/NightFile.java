package dev.daybreak.cli.night;

import static dev.daybreak.cli.io.UserFiles.invalid;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.daybreak.api.Api;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.cli.io.UserFiles;
import java.nio.file.Path;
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
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Job(
      @JsonProperty(required = true) String name,
      @Nullable String team,
      @JsonProperty(required = true) String sql,
      @JsonProperty("submit_at_s") double submitAtS,
      @JsonProperty("deadline_s") @Nullable Double deadlineS) {}

  public NightFile {
    if (jobs.isEmpty()) {
      throw invalid("\"jobs\" must list at least one job.");
    }
    Set<String> names = new HashSet<>();
    for (Job job : jobs) {
      if (job.name == null || job.sql == null || !job.name.matches("[^/.][^/]*")) {
        throw invalid("Each job needs \"sql\", and a \"name\" that can be a file's.");
      }
      if (!names.add(job.name)) {
        throw invalid("Two jobs are named %s, and would share an output.".formatted(job.name));
      }
    }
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
          String path = table.path();
          String url = path.startsWith("/") || path.contains("://") ? path : below(dataUrl, path);
          placed.put(
              name,
              new TableDefinition(
                  UserFiles.absolute(url),
                  table.format(),
                  table.columns(),
                  table.partitionColumns()));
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
