package dev.daybreak.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;

/**
 * Keeps a late second copy of a data file from giving it another version, which would fail the jobs
 * that have pinned it. It would in a local folder, and in a bucket that encrypts with KMS.
 *
 * <p>So a file is written only if it is absent. But MinIO then locks its key for up to 30 s while
 * the sender is frozen, so the condition is left out where an ETag has just been seen to follow
 * from the bytes alone.
 */
final class RewriteGuard {
  /** A bucket's encryption can change. */
  private static final Cache<String, Boolean> KEEPS_ETAGS =
      Caffeine.newBuilder().maximumSize(1024).expireAfterWrite(Duration.ofMinutes(10)).build();

  private RewriteGuard() {}

  /** Fails with {@code CONDITION_FAILED} if the file is there, and must stay. */
  static void put(ObjectStore store, String url, Iterable<ByteBuffer> content) {
    if (ObjectStores.isLocal(url)) {
      store.put(url, content, Condition.IF_ABSENT);
      return;
    }
    String bucket = url.split("/", 4)[2];
    Boolean harmless = KEEPS_ETAGS.getIfPresent(bucket);
    String etag =
        store.put(
            url, content, Boolean.TRUE.equals(harmless) ? Condition.ALWAYS : Condition.IF_ABSENT);
    if (harmless == null) {
      KEEPS_ETAGS.put(bucket, etag.contains(md5Of(content)));
    }
  }

  private static String md5Of(Iterable<ByteBuffer> content) {
    try {
      MessageDigest md5 = MessageDigest.getInstance("MD5");
      content.forEach(piece -> md5.update(piece.duplicate()));
      return HexFormat.of().formatHex(md5.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
