package dev.daybreak.engine.spill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillTest {
  @TempDir Path folder;

  private TaskContext taskIn(Path spillFolder) {
    return new MemoryPool(1 << 24, 1).openTask(spillFolder);
  }

  @Test
  void rowsComeBackInOrderToEveryReaderAndLeaveNoFile() throws IOException {
    RandomRows data = new RandomRows(1);
    List<Type> types = data.types(6);
    List<List<Object>> rows = data.rows(types, 10_000);
    Path spillFolder = folder.resolve("spill");
    try (SpillFile file = new SpillFile(taskIn(spillFolder), types)) {
      BatchStream input = data.stream(types, rows);
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        file.write(batch);
      }
      BatchStream first = file.read();
      // Fails unless the folder is empty.
      Files.delete(spillFolder);
      assertEquals(rows, RandomRows.collect(types, file.read()));
      assertEquals(rows, RandomRows.collect(types, first));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedOrShortenedFileBlamesTheDisk(boolean shortened) throws IOException {
    try (BlockFile file = new BlockFile(taskIn(folder), 1)) {
      file.append(0, 1, new byte[100], 0, 100);
      if (shortened) {
        file.channel().truncate(0);
      } else {
        file.channel().write(ByteBuffer.wrap(new byte[] {1}), 50);
      }
      JobException error = assertThrows(JobException.class, () -> file.read(0).next());
      assertEquals(ErrorCode.Fault.ENVIRONMENT, error.code().fault());
    }
  }

  @Test
  void aFolderThatCannotBeMadeBlamesTheDisk() throws IOException {
    Path blocked = Files.createFile(folder.resolve("file")).resolve("spill");
    try (BlockFile file = new BlockFile(taskIn(blocked), 1)) {
      JobException error =
          assertThrows(JobException.class, () -> file.append(0, 1, new byte[1], 0, 1));
      assertEquals(ErrorCode.DISK_FAILED, error.code());
    }
  }

  @Test
  void aLongBlockIsReservedWhileItIsRead() {
    TaskContext task = taskIn(folder);
    try (BlockFile file = new BlockFile(task, 1)) {
      file.append(0, 1, new byte[5 << 20], 0, 5 << 20);
      try (BlockSource blocks = file.read(0)) {
        assertEquals(blocks.next().array().length, task.reservedBytes());
      }
      assertEquals(0, task.reservedBytes());
    }
  }
}
