package dev.daybreak.worker.store;

import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.RunIndex;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A file on disk. The collector may drop its index and labels, since the file has them too, so the
 * heap does not limit how many runs a worker can hold.
 */
final class DiskBacking extends Backing {
  final Path path;
  final long bytes;
  private final Consumer<Path> delete;
  private volatile Reference<FileContents> kept;

  DiskBacking(Path path, FileContents contents, Consumer<Path> delete) {
    this.path = path;
    this.delete = delete;
    bytes = contents.index().bytes();
    kept = new SoftReference<>(contents);
  }

  @Override
  RunIndex index() {
    return contents().index();
  }

  @Override
  byte[] label(Range run) {
    return contents().labels().getOrDefault(run.start(), new byte[0]);
  }

  @Override
  void free() {
    delete.accept(path);
  }

  /** Does what the collector may. */
  void forgetContents() {
    kept.clear();
  }

  private synchronized FileContents contents() {
    FileContents contents = kept.get();
    if (contents == null) {
      contents = FileContents.load(path);
      kept = new SoftReference<>(contents);
    }
    return contents;
  }
}
