package dev.daybreak.storage.text;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The second read of a file whose last row may be a total. */
class EdgeRowsTest {
  private static final List<List<String>> LAST = List.of(List.of("All", "9"));

  private final TaskContext task = new MemoryPool(64 << 20, 1).openTask(Path.of("unused"));
  @TempDir private Path folder;

  @AfterEach
  void close() {
    task.close();
  }

  private TextFile fileOf(String text) throws IOException {
    Reading reading = Reading.of(Files.writeString(folder.resolve("a.csv"), text));
    PinnedFile pinned = reading.pieces().getFirst().file();
    TableSchema schema = reading.table().schema();
    return new TextFile(
        ObjectStores.fromEnvironment(),
        pinned,
        FileKind.of(pinned.url(), schema.format()),
        TextDeclaration.of(schema),
        Runnable::run,
        task);
  }

  @Test
  void endsWhenItsTaskIsCancelled() throws IOException {
    TextFile file = fileOf("hub,n\nOslo,1\nAll,9\n");
    task.cancel();
    assertThatThrownBy(() -> EdgeRows.judgeLast(file, LAST))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void isNotMadeForRowsLikeTheirNeighbours() throws IOException {
    TextFile file = fileOf("hub,n\nOslo,1\nLyon,9\n");
    Files.delete(folder.resolve("a.csv"));
    List<List<String>> rows = Collections.nCopies(22, List.of("Lyon", "951"));
    assertThatCode(() -> EdgeRows.judgeLast(file, rows)).doesNotThrowAnyException();
    assertThatCode(() -> EdgeRows.judgeFirst(file, rows)).doesNotThrowAnyException();
  }

  @Test
  void endsEarlyIfTheLabelIsAUsualValue() throws IOException {
    TextFile file = fileOf("hub,n\n" + "Oslo,1\nAll,2\n".repeat(400_000) + "a,torn,line\nAll,9\n");
    assertThatCode(() -> EdgeRows.judgeLast(file, LAST)).doesNotThrowAnyException();
    assertThatThrownBy(() -> EdgeRows.judgeLast(file, List.of(List.of("All", "400000"))))
        .hasMessageContaining("3 fields");
  }
}
