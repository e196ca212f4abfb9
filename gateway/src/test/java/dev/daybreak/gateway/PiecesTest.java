package dev.daybreak.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Rows;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PiecesTest {
  private final byte[] file = new byte[550];
  private int failures;

  PiecesTest() {
    new Random(1).nextBytes(file);
  }

  @Test
  void eachPieceIsFetchedOnce() {
    List<Long> asked = new CopyOnWriteArrayList<>();
    byte[] read =
        readAll(
            from -> {
              asked.add(from);
              return piece(from, 100);
            });
    assertThat(read).isEqualTo(file);
    assertThat(asked).containsExactlyInAnyOrder(0L, 100L, 200L, 300L, 400L, 500L);
  }

  @Test
  void piecesMayDifferInLength() {
    assertThat(readAll(from -> piece(from, 1 + (file[(int) from] & 31)))).isEqualTo(file);
  }

  @Test
  void aPieceThatFailedCanBeAskedForAgain() {
    Set<Long> asked = ConcurrentHashMap.newKeySet();
    byte[] read =
        readAll(
            from -> {
              if (asked.add(from)) {
                throw new JobException(ErrorCode.LIMIT_EXCEEDED, "The leader is busy.");
              }
              return piece(from, 100);
            });
    assertThat(read).isEqualTo(file);
    assertThat(failures).isGreaterThan(1);
  }

  private Rows.Piece piece(long from, int most) {
    long end = Math.min(from + most, file.length);
    String data =
        Base64.getEncoder().encodeToString(Arrays.copyOfRange(file, (int) from, (int) end));
    return new Rows.Piece(data, end < file.length ? end : null, file.length);
  }

  private byte[] readAll(LongFunction<Rows.Piece> source) {
    var pieces = new Pieces(source);
    var read = new ByteArrayOutputStream();
    while (read.size() < file.length) {
      try {
        read.writeBytes(pieces.take(read.size()).bytes());
      } catch (Failure.Raised _) {
        failures++;
      }
    }
    return read.toByteArray();
  }
}
