package dev.daybreak.cli.command;

import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.storage.iceberg.CatalogPlace;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

final class WarehouseOption {
  @Option(
      names = "--warehouse",
      paramLabel = "URL",
      description = "A folder in which NAMESPACE.TABLE is the Iceberg table at NAMESPACE/TABLE.")
  @Nullable String folder;

  @Nullable String url() {
    return folder == null ? null : new CatalogPlace.Folder(UserFiles.absolute(folder)).url();
  }
}
