package dev.daybreak.storage.iceberg.metadata;

import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/**
 * One version of a table, for the library to read or to build the next version on. It never moves
 * to another writer's version, and a commit to it only makes the next one's metadata.
 */
public final class Draft implements TableOperations {
  private final StoreIo io;
  private final String newFilePrefix;
  private final long snapshotId;
  private TableMetadata metadata;

  /** For reading. */
  public Draft(StoreIo io, TableMetadata base) {
    this(io, base, "", 0);
  }

  /** Takes how the URLs of new manifests begin, and the id of the next snapshot. */
  public Draft(StoreIo io, TableMetadata base, String newFilePrefix, long snapshotId) {
    this.snapshotId = snapshotId;
    this.io = io;
    this.metadata = base;
    this.newFilePrefix = newFilePrefix;
  }

  public BaseTable table() {
    return new BaseTable(this, metadata.location(), _ -> {});
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    metadata = next;
  }

  /** The library asks until it gets one that is free. */
  @Override
  public long newSnapshotId() {
    return metadata.snapshot(snapshotId) == null
        ? snapshotId
        : TableOperations.super.newSnapshotId();
  }

  @Override
  public FileIO io() {
    return io;
  }

  @Override
  public String metadataFileLocation(String name) {
    return newFilePrefix + name;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), Map.of());
  }
}
