package dev.daybreak.storage.text;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.store.ObjectStore;
import java.util.Map;

/** What the start of a text file shows of it. */
public record TextSample(
    Map<String, TypeGuess> columns, boolean hasAllColumns, long estimatedRows) {
  public static TextSample take(ObjectStore store, PinnedFile file, FileKind kind) {
    throw new JobException(ErrorCode.NOT_SUPPORTED, "Text files cannot be read yet: " + file.url());
  }
}
