package dev.daybreak.storage.iceberg.commit;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** The properties by which a table says where its new files go. */
public final class FilePlaces {
  private FilePlaces() {}

  static boolean hashesNames(TableMetadata table) {
    return table.propertyAsBoolean(TableOutput.HASHED_NAMES_KEY, false);
  }

  /**
   * Refuses to write rows elsewhere than below the table's folder, which grants and sweeps cover.
   */
  public static void requireUsual(Map<String, String> properties, String root) {
    new TreeMap<>(properties)
        .forEach(
            (key, value) -> {
              if (!isUsual(key, value, root)) {
                throw new JobException(
                    ErrorCode.NOT_SUPPORTED,
                    "Cannot write to the table at %s: it sets %s, and Daybreak writes only to its folders data and metadata. Unset that property, or use another engine."
                        .formatted(root, key));
              }
            });
  }

  /** Null unless the properties name one. */
  public static @Nullable String ofMetadata(Map<String, String> properties) {
    return properties.get(TableProperties.WRITE_METADATA_LOCATION) instanceof String folder
        ? StoreIo.plain(folder)
        : null;
  }

  private static boolean isUsual(String key, String value, String root) {
    return switch (key) {
      case TableProperties.WRITE_DATA_LOCATION,
          "write.object-storage.path",
          "write.folder-storage.path" ->
          Catalog.isSameFolder(root + "/data", value);
      case TableProperties.WRITE_METADATA_LOCATION ->
          Catalog.isSameFolder(root + "/metadata", value);
      case TableProperties.WRITE_LOCATION_PROVIDER_IMPL -> false;
      default -> true;
    };
  }
}
