package dev.daybreak.task;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.spill.BlockFile;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/**
 * The bytes of one part or file of an output: in memory while the pool allows, and after that on
 * disk.
 */
final class PartContent implements Iterable<ByteBuffer>, AutoCloseable {
  /** Each pass over the part holds one such block, for which the pool had no room. */
  private static final int SPILLED_BLOCK_BYTES = 1 << 17;

  private final Reservation memory;
  private final List<ByteBuffer> held = new ArrayList<>();
  private final BlockFile spilled;
  private int spilledBlocks;
  private long bytes;

  PartContent(TaskContext context) {
    memory = context.newReservation();
    spilled = new BlockFile(context, 1);
  }

  long bytes() {
    return bytes;
  }

  boolean hasSpilled() {
    return spilledBlocks > 0;
  }

  /** Takes over the array, which may come back in several buffers. */
  void add(byte[] block) {
    add(block, SPILLED_BLOCK_BYTES);
  }

  /** The same, for a record that must come back as one buffer. */
  void addWhole(byte[] record) {
    add(record, record.length);
  }

  private void add(byte[] block, int pieceBytes) {
    bytes += block.length;
    if (bytes > ObjectStore.MAX_PART_BYTES) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A part of the output is over the store's limit of %d GiB. The output is too large for one object, or a query that looked tiny multiplied its rows. Write it as several outputs."
              .formatted(ObjectStore.MAX_PART_BYTES >> 30));
    }
    if (spilledBlocks == 0 && memory.tryResize(bytes)) {
      held.add(ByteBuffer.wrap(block));
    } else {
      for (int from = 0; from < block.length; from += pieceBytes) {
        spilled.append(0, 1, block, from, Math.min(pieceBytes, block.length - from));
        spilledBlocks++;
      }
    }
  }

  /** Each buffer is valid until the next is asked for. */
  @Override
  public Iterator<ByteBuffer> iterator() {
    BlockSource rest = spilled.read(0);
    return new Iterator<>() {
      private int next;

      @Override
      public boolean hasNext() {
        return next < held.size() + spilledBlocks;
      }

      @Override
      public ByteBuffer next() {
        int index = next++;
        return index < held.size() ? held.get(index) : Objects.requireNonNull(rest.next());
      }
    };
  }

  @Override
  public void close() {
    memory.close();
    spilled.close();
  }
}
