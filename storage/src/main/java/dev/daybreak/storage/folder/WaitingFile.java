package dev.daybreak.storage.folder;

import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.PartPermit;
import dev.daybreak.storage.store.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file that a worker has written, and that no reader sees yet.
 *
 * <p>A bucket renames by copying, in time that grows with the bytes. So a large file waits there as
 * an upload to its own key, which one request completes. It also has an empty object under its
 * name, since MinIO lists uploads only for a key that is known.
 *
 * @param name in the job's hidden folder
 */
public record WaitingFile(String name, @Nullable Upload upload) {
  /** A smaller file is copied in less time than an upload's further requests take. */
  public static final int MIN_UPLOAD_BYTES = 1 << 20;

  /** It has one part. */
  public record Upload(String id, String etag) {
    /** One that is no longer wanted is aborted, as it may have opened after its job's sweep. */
    public static Upload send(
        ObjectStore store, String key, String job, Iterable<ByteBuffer> file, PartPermit permit) {
      String id = store.createUpload(key, job);
      try {
        return new Upload(id, store.uploadPart(key, id, 1, file, permit));
      } catch (StoreException e) {
        if (permit.state() == PartPermit.State.REVOKED) {
          store.abortUpload(key, id);
        }
        throw e;
      }
    }
  }

  /** Below the folder. */
  public String path() {
    return FolderOutput.pathOf(name);
  }

  /** As a worker reports it. A name has no control character. */
  public String line() {
    return upload == null ? name : String.join("\t", name, upload.id, upload.etag);
  }

  static WaitingFile parse(String line) {
    List<String> parts = List.of(line.split("\t", -1));
    return new WaitingFile(
        parts.getFirst(), parts.size() == 1 ? null : new Upload(parts.get(1), parts.get(2)));
  }
}
