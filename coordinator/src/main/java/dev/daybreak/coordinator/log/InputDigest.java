package dev.daybreak.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tools.jackson.databind.SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.api.Api;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Identifies what a job pinned, and outlives its plan. A job that reads the table it writes changes
 * its own input, so that table's files have a digest apart.
 *
 * @param outputTable of the files in the output's folder
 * @param rest of all other files, and of every table's definition and columns
 * @param tables those that a statement has listed; null for any other job, and once it is stripped
 */
public record InputDigest(
    String outputTable,
    String rest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<TableDigest> tables) {
  private static final int BYTES = 16;

  public InputDigest(String outputTable, String rest) {
    this(outputTable, rest, null);
  }

  public InputDigest with(Collection<TableDigest> listed) {
    return new InputDigest(outputTable, rest, List.copyOf(listed));
  }

  public InputDigest withoutBulk() {
    return new InputDigest(outputTable, rest);
  }

  static String ofTable(TableDefinition definition, PinnedTable table) {
    MessageDigest all = Stored.sha256();
    TableSchema schema = table.schema();
    all.update(
        Api.JSON
            .writer()
            .with(ORDER_MAP_ENTRIES_BY_KEYS)
            .writeValueAsBytes(Arrays.asList(definition, schema.columns(), schema.fieldIds())));
    table.files().stream()
        .flatMap(PinnedFile::withDeleteFiles)
        .forEach(file -> all.update(version(file)));
    return hex(all);
  }

  /** Takes the output as the leader located it. */
  public static InputDigest of(Submission job, String output, Query query) {
    String folder = IcebergUrl.place(output) + "/";
    MessageDigest outputTable = Stored.sha256();
    MessageDigest rest = Stored.sha256();
    var json = Api.JSON.writer().with(ORDER_MAP_ENTRIES_BY_KEYS);
    rest.update(json.writeValueAsBytes(job.tables()));
    if (query.definitions() instanceof String definitions) {
      rest.update(definitions.getBytes(UTF_8));
    }
    for (var table : new TreeMap<>(query.tables()).entrySet()) {
      TableSchema schema = table.getValue().schema();
      rest.update(
          json.writeValueAsBytes(
              Arrays.asList(table.getKey(), schema.columns(), schema.fieldIds())));
      table.getValue().files().stream()
          .flatMap(PinnedFile::withDeleteFiles)
          .forEach(
              file -> (file.url().startsWith(folder) ? outputTable : rest).update(version(file)));
    }
    return new InputDigest(hex(outputTable), hex(rest));
  }

  private static byte[] version(PinnedFile file) {
    return (file.url() + '\0' + file.size() + '\0' + file.etag() + '\0').getBytes(UTF_8);
  }

  private static String hex(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest(), 0, BYTES);
  }
}
