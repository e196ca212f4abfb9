package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.source.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ZstdTextTest {
  private static final int LONG_WINDOW_LOG = 27;

  private final ZstdWindows windows = new ZstdWindows(4 << 20);

  @Test
  void framesOfEveryFormGiveTheirText() throws IOException {
    Random random = new Random(1);
    var text = new ByteArrayOutputStream();
    var file = new ByteArrayOutputStream();
    for (int length : new int[] {0, 1, 255, 256, 300, 65_791, 65_792, 400_000, 2_500_000}) {
      byte[] noise = new byte[length];
      random.nextBytes(noise);
      for (byte[] part : new byte[][] {noise, new byte[length], rows(length / 2)}) {
        file.write(Zstd.compress(part));
        file.write(new byte[] {0x5E, 0x2A, 0x4D, 0x18, 2, 0, 0, 0, 7, 7}); // A frame to skip.
        file.write(piped(part, 10 + random.nextInt(21)));
        text.write(part);
        text.write(part);
      }
    }
    assertThat(open(file.toByteArray()).readAllBytes()).isEqualTo(text.toByteArray());
    assertThat(windows.heldBytes()).isZero();
  }

  @Test
  void aWindowThatOutgrowsTheShareIsRefusedInAnyFrame() throws IOException {
    var file = new ByteArrayOutputStream();
    file.write(piped(rows(5_000_000), 21));
    file.write(piped(rows(5_000_000), LONG_WINDOW_LOG));
    try (ZstdText text = open(file.toByteArray())) {
      text.skipNBytes(10_000_000);
      assertThatThrownBy(text::readAllBytes)
          .isInstanceOfSatisfying(
              MalformedException.class,
              e -> assertThat(e.at("t").code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED))
          .hasMessageContainingAll("128 MiB", "--long");
    }
    assertThat(windows.heldBytes()).isZero();
  }

  @Test
  void aReaderWaitsForAnothersWindowButNotForItsOwn() throws Exception {
    byte[] file = piped(rows(10), LONG_WINDOW_LOG);
    var second = new FutureTask<>(() -> open(file).readAllBytes());
    try (ZstdText first = open(file)) {
      assertThat(first.read()).isEqualTo('1');
      assertThatThrownBy(() -> open(file).read())
          .isInstanceOfSatisfying(
              JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OUT_OF_MEMORY));
      Thread thread = Thread.ofPlatform().start(second);
      while (thread.getState() != Thread.State.TIMED_WAITING) {
        assertThat(second).isNotDone();
        Thread.sleep(1);
      }
    }
    assertThat(second.get()).isEqualTo(rows(10));
  }

  @Test
  void aSampleAndAScanThatStopEarlyGiveTheirWindowsBack(@TempDir Path folder) throws IOException {
    byte[] text = ("id\n" + "1\n".repeat(20_000_000)).getBytes(UTF_8);
    Reading reading =
        Reading.of(Files.write(folder.resolve("t.csv.zst"), piped(text, LONG_WINDOW_LOG)));
    assertThat(ZstdWindows.OF_PROCESS.heldBytes()).isZero();

    assertThatThrownBy(
            () ->
                reading.forEach(
                    reading.pieces(),
                    _ -> {
                      assertThat(ZstdWindows.OF_PROCESS.heldBytes()).isGreaterThan(128 << 20);
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    assertThat(ZstdWindows.OF_PROCESS.heldBytes()).isZero();
  }

  private ZstdText open(byte[] file) {
    return new ZstdText(new ByteArrayInputStream(file), windows, null);
  }

  private static byte[] rows(int count) {
    return "1\n".repeat(count).getBytes(UTF_8);
  }

  /** A frame that does not say how long its text is. */
  private static byte[] piped(byte[] text, int windowLog) throws IOException {
    var file = new ByteArrayOutputStream();
    try (var out = new ZstdOutputStream(file)) {
      out.setChecksum(true).setWindowLog(windowLog).write(text);
      out.flush();
    }
    return file.toByteArray();
  }
}
