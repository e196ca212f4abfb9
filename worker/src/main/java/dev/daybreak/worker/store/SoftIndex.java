package dev.daybreak.worker.store;

import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.RunFile;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.store.StoredFile.Placed;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The index of a run on disk. The collector may drop it, since the file has it too, so the heap
 * does not limit how many runs a worker can hold.
 */
final class SoftIndex {
  private final Path path;
  private Reference<RunIndex> kept;

  SoftIndex(Path path, Reference<RunIndex> kept) {
    this.path = path;
    this.kept = kept;
  }

  /** Null if the file has been damaged, so that its run counts as missing. */
  synchronized @Nullable Placed get() {
    RunIndex index = kept.get();
    if (index == null) {
      try {
        index = RunFile.load(path).run().index();
      } catch (CorruptRunException damaged) {
        return null;
      }
      kept = new SoftReference<>(index);
    }
    return new Placed(index, 0);
  }
}
