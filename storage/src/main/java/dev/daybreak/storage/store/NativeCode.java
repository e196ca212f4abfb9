package dev.daybreak.storage.store;

import com.github.luben.zstd.util.Native;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A class that fails to load its native code stays broken, so that is loaded ahead of it. */
public final class NativeCode {
  private static final Logger LOG = LoggerFactory.getLogger(NativeCode.class);

  private static volatile @Nullable Path spareFolder;
  private static volatile boolean hasZstd;

  private NativeCode() {}

  /** Call as a node starts, with a folder to use if the temporary one will not do. */
  public static void load(Path ownFolder) {
    spareFolder = ownFolder;
    var _ = Libc.user();
    try {
      requireZstd();
    } catch (JobException e) {
      LOG.warn(e.getMessage());
    }
  }

  /** Call before any use of zstd. After a failure it tries again. */
  public static void requireZstd() {
    hasZstd = hasZstd || loadZstd(null) || (spareFolder instanceof Path spare && loadZstd(spare));
    if (!hasZstd) {
      throw new JobException(
          ErrorCode.NODE_FAILED,
          """
          Cannot load zstd. It is unpacked into the temporary folder: set java.io.tmpdir to one \
          that has room, is writable, and is not mounted noexec.""");
    }
  }

  private static boolean loadZstd(@Nullable Path folder) {
    try {
      Native.load(folder == null ? null : folder.toFile());
      return true;
    } catch (LinkageError _) {
      return false;
    }
  }
}
