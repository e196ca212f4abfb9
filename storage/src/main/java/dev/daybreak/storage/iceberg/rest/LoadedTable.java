package dev.daybreak.storage.iceberg.rest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.StoreException;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.jspecify.annotations.Nullable;

/**
 * A table as a catalog gives it. The library's own reply drops {@code read-restrictions}.
 *
 * @param masked whether readers must filter its rows or mask its columns
 * @param vends whether the catalog offers its own keys for the table's files, or to sign requests
 *     for them
 */
public record LoadedTable(
    TableMetadata metadata, Map<String, String> config, boolean masked, boolean vends)
    implements RESTResponse {
  private static final String RESTRICTIONS = "read-restrictions";

  static LoadedTable of(JsonNode reply) {
    LoadTableResponse table = LoadTableResponseParser.fromJson(reply);
    boolean masked = false;
    for (JsonNode rule : reply.path(RESTRICTIONS)) {
      // The filter "true" keeps every row.
      masked |= rule.isContainerNode() ? !rule.isEmpty() : !rule.isNull() && !rule.booleanValue();
    }
    boolean vends =
        !table.credentials().isEmpty()
            || table.config().containsKey("s3.access-key-id")
            || Boolean.parseBoolean(table.config().get("s3.remote-signing-enabled"));
    return new LoadedTable(table.tableMetadata(), table.config(), masked, vends);
  }

  /** What forbids reading the table's files as they are, or null. */
  @Nullable String restriction(Map<String, String> catalogConfig) {
    String key = RESTCatalogProperties.SCAN_PLANNING_MODE;
    if ("server".equalsIgnoreCase(RESTUtil.merge(catalogConfig, config).get(key))) {
      return key + "=server";
    }
    return masked ? RESTRICTIONS : null;
  }

  /** The catalog's keys are never used. That is no matter as long as the nodes' own are let in. */
  public void requireOwnAccess(String name, StoreIo io) {
    try {
      if (vends) {
        var _ = io.store().list(io.urlOf(StoreIo.folderOf(metadata) + "/metadata") + "/", 1);
      }
    } catch (StoreException e) {
      if (!e.refusesTheCall()) {
        throw e;
      }
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Cannot use %s: the catalog's vended credentials and remote signing are not supported, and the store refuses the nodes' own keys. Give those access. %s"
              .formatted(name, e.getMessage()));
    }
  }

  @Override
  public void validate() {}
}
