package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.commit.JobTrace;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** What says which version of a table is current: its own folder, or a catalog. */
public interface TableHome {
  /**
   * One version of a table.
   *
   * @param number of its file, in a folder of numbered versions
   * @param writable whether a commit to this home would be seen by the table's other users
   */
  record Version(TableMetadata metadata, int number, boolean writable) {}

  /**
   * A version that is to be committed, and how it differs from its base.
   *
   * <p>Invariant: it has been parsed back. The library builds and writes some that it cannot read.
   */
  record Next(TableMetadata metadata, List<MetadataUpdate> changes) {
    public Next {
      try {
        var _ = TableMetadataParser.fromJson(TableMetadataParser.toJson(metadata));
      } catch (RuntimeException e) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "Cannot make this change to the table at %s, which could not be read afterwards: %s"
                .formatted(metadata.location(), e.getMessage()),
            e);
      }
    }
  }

  /** The time by the clock that a commit must agree with. */
  long nowMillis();

  /** Empty if there is no table. */
  Optional<Version> current();

  /** Fails if the files of the table that the last look found need keys that the nodes lack. */
  default void requireAccess(StoreIo io) {}

  /**
   * As {@link #current} for a writer, which first finishes whatever a commit that was cut short
   * left open.
   */
  Optional<Version> settled();

  /**
   * Does what must come before a commit, and is none.
   *
   * @param base null if there is no table
   * @param key of a creation: all tries with one key create a catalog's table at most once
   * @throws dev.daybreak.plan.JobException as {@code OUTPUT_EXISTS} if the name is lost, also to
   *     any try that is under way
   */
  void prepare(@Nullable Version base, Next next, JobTrace job, UUID key, Attempt attempt);

  /**
   * Stops for good the commits that are under way, and that could land on a later version than
   * their base. It fails with {@code CONDITION_FAILED} if the table must be looked at again.
   */
  default void stopEarlierTries(Version current) {}

  /**
   * Sends the next version, once. That fails with {@code CONDITION_FAILED} if the table's rows,
   * columns or partitioning are no longer those of the base. Only {@code DOUBTFUL} and {@code
   * GIVEN_UP} may have had an effect.
   *
   * @param base null if there must be no table
   * @return whether the reply proves it current. If not, only another look can tell
   */
  boolean commit(@Nullable Version base, Next next);

  /**
   * Whether it shows that the job may have published a table of its own, whatever became of that.
   */
  default boolean showsCreationBy(JobTrace job) {
    return false;
  }

  /**
   * For a job that finds another's table under the name. Once this returns, no creation that the
   * job has sent can still land, even if that table is dropped.
   */
  default void withdraw(JobTrace job) {}

  /** The UUIDs of the tables that the last look has shown to have been here. */
  default Set<String> dropped() {
    return Set.of();
  }

  /** What a job has noted as it dropped this table. A catalog may then have refused that drop. */
  Optional<DropNote> dropNote(JobTrace job, String uuid);

  /** The UUID of the new table that {@link #prepare} has made under another name, if it has. */
  default Optional<String> prepared() {
    return Optional.empty();
  }

  /** Whether the job made a table of this UUID, which surely has never had this name. */
  default boolean hasKeptBack(JobTrace job, String uuid) {
    return false;
  }

  /** Whether another writer's version surely has the place of the last one, which was declined. */
  default boolean hasLostToAnother() {
    return false;
  }

  /** Makes the version of the last look durable, and known to readers that would not find it. */
  default void announce(Version committed) {}

  /**
   * A table that passes the test, and so may be this one under another name. It fails with {@code
   * STORE_UNAVAILABLE} if none does, but some could not be tested. One that is being moved may be
   * missed.
   */
  default Optional<TableMetadata> findRenamed(Predicate<TableMetadata> test) {
    return Optional.empty();
  }

  /** The table's UUID, if the last look has passed over a version with the job's snapshot. */
  default Optional<String> strayOf(String job) {
    return Optional.empty();
  }

  /** Keeps other engines from taking such a version for the successor of this one, if it may. */
  default void hideStrays(Version current) {}

  /** Deletes the versions or tables that this job made in vain, as far as that is safe. */
  void deleteStraysOf(JobTrace job);

  /** The same for only those versions that the last look has passed over. */
  default void deleteSeenStraysOf(JobTrace job) {}
}
