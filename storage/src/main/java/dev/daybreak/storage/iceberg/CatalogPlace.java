package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.stream.Stream;

/** Where a pool keeps its tables' names: in a REST catalog, or in the folders of a warehouse. */
public sealed interface CatalogPlace permits CatalogSettings, CatalogPlace.Folder {
  /** What no job may read. */
  default Stream<String> secretFiles() {
    return Stream.empty();
  }

  /** A warehouse, in a bucket or at an absolute path. */
  record Folder(String url) implements CatalogPlace {
    public Folder {
      url = url.replaceFirst("(?<=[^/:])/+$", "");
      if (!url.matches("(/|s3[an]?://)[^*]+")) {
        throw new JobException(
            ErrorCode.INVALID_ARGUMENT,
            "Cannot use '%s' as the warehouse: write s3://bucket/folder or a path.".formatted(url));
      }
    }
  }
}
