package dev.daybreak.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartContentTest {
  @Test
  void aChunkThatThePoolRefusedIsReadBackInSmallBlocks(@TempDir Path folder) {
    byte[] chunk = new byte[5_000_001];
    new Random(0).nextBytes(chunk);
    try (TaskContext task = new MemoryPool(1 << 20, 1).openTask(folder);
        PartContent part = new PartContent(task)) {
      part.add(chunk);
      for (int pass = 0; pass < 2; pass++) {
        ByteBuffer read = ByteBuffer.allocate(chunk.length);
        for (ByteBuffer block : part) {
          assertThat((long) block.capacity()).isLessThan(MemoryPool.ALWAYS_GRANTED_BYTES);
          read.put(block);
        }
        assertThat(read.array()).isEqualTo(chunk);
      }
    }
  }
}
