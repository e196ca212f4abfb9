package dev.daybreak.worker.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.StageId;
import dev.daybreak.wire.Codec;
import dev.daybreak.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests and replies as {@link Frames}. The first byte says which message follows.
 *
 * <p>Those that pass between every pair of workers in an exchange are written as plain numbers,
 * since the general {@link Codec} cost more than their blocks did. All others use that.
 */
final class PeerFrames {
  private static final int GENERAL = 0;
  private static final int LIST_RUNS = 1;
  private static final int BUCKETS = 2;
  private static final int RUNS = 3;
  private static final int BLOCKS = 4;
  private static final int LIST_WITH_BLOCKS = 5;

  private PeerFrames() {}

  /** Appends a {@link Request} or a {@link Reply}, and returns the buffer. */
  static ByteBuf write(ByteBuf out, Object message) {
    return Frames.append(out, () -> writeBody(out, message));
  }

  /** Takes the next message from the buffer, or returns null if it has not all arrived. */
  static <T> @Nullable T read(ByteBuf from, Class<T> type) {
    ByteBuf in = Frames.next(from);
    if (in == null) {
      return null;
    }
    return type.cast(
        switch (in.readByte()) {
          case GENERAL -> Codec.decode(new ByteBufInputStream(in), type);
          case LIST_RUNS -> new Request.ListRuns(readStage(in));
          case BUCKETS ->
              new Request.Buckets(readStage(in), in.readInt(), in.readInt(), readRanges(in));
          case LIST_WITH_BLOCKS ->
              new Request.ListWithBlocks(
                  readStage(in),
                  in.readInt(),
                  in.readInt(),
                  readRanges(in).getFirst(),
                  in.readInt(),
                  readRanges(in));
          case RUNS -> new Reply.Runs(readRanges(in));
          case BLOCKS ->
              new Reply.Blocks(
                  readRanges(in),
                  readBytes(in),
                  readBytes(in),
                  readBytes(in),
                  in.isReadable() ? new Reply.Listing(readRanges(in), readRanges(in)) : null);
          default -> throw new CorruptedFrameException("A message is of no known kind");
        });
  }

  private static void writeBody(ByteBuf out, Object message) {
    switch (message) {
      case Request.ListRuns list -> writeStage(out.writeByte(LIST_RUNS), list.stage());
      case Request.Buckets buckets -> {
        writeStage(out.writeByte(BUCKETS), buckets.stage());
        out.writeInt(buckets.fromBucket()).writeInt(buckets.toBucket());
        writeRanges(out, buckets.ranges());
      }
      case Request.ListWithBlocks list -> {
        writeStage(out.writeByte(LIST_WITH_BLOCKS), list.stage());
        out.writeInt(list.fromBucket()).writeInt(list.toBucket());
        writeRanges(out, List.of(list.splits()));
        writeRanges(out.writeInt(list.mostBytes()), list.had());
      }
      case Reply.Runs runs -> writeRanges(out.writeByte(RUNS), runs.ranges());
      case Reply.Blocks blocks -> {
        writeRanges(out.writeByte(BLOCKS), blocks.absent());
        writeBytes(out, blocks.index());
        writeBytes(out, blocks.runs());
        writeBytes(out, blocks.label());
        if (blocks.listing() instanceof Reply.Listing listing) {
          writeRanges(out, listing.held());
          writeRanges(out, listing.chosen());
        }
      }
      default -> Codec.encode(message, new ByteBufOutputStream(out.writeByte(GENERAL)));
    }
  }

  private static void writeStage(ByteBuf out, StageId stage) {
    writeBytes(out, stage.job().getBytes(UTF_8));
    writeBytes(out.writeInt(stage.stage()), stage.digest().getBytes(UTF_8));
  }

  private static StageId readStage(ByteBuf in) {
    return new StageId(
        new String(readBytes(in), UTF_8), in.readInt(), new String(readBytes(in), UTF_8));
  }

  private static void writeRanges(ByteBuf out, List<Range> ranges) {
    out.writeInt(ranges.size() * Long.BYTES);
    for (Range range : ranges) {
      out.writeLong((long) range.start() << Integer.SIZE | range.end());
    }
  }

  private static List<Range> readRanges(ByteBuf in) {
    ByteBuf pairs = in.readSlice(in.readInt());
    Range[] ranges = new Range[pairs.readableBytes() / Long.BYTES];
    for (int i = 0; i < ranges.length; i++) {
      long pair = pairs.readLong();
      ranges[i] = new Range((int) (pair >>> Integer.SIZE), (int) pair);
    }
    return List.of(ranges);
  }

  private static void writeBytes(ByteBuf out, byte[] bytes) {
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf in) {
    return ByteBufUtil.getBytes(in.readSlice(in.readInt()));
  }
}
