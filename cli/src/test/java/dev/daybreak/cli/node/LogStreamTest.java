package dev.daybreak.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LogStreamTest {
  @Test
  void aReaderThatStopsHoldsUpNoWriterAndIsToldWhatItMissed() {
    var reading = new CompletableFuture<Boolean>();
    var told = new CompletableFuture<Boolean>();
    var out =
        new ByteArrayOutputStream() {
          @Override
          public void write(byte[] bytes) {
            reading.join();
            writeBytes(bytes);
          }

          @Override
          public void writeBytes(byte[] bytes) {
            write(bytes, 0, bytes.length);
            if (toString(UTF_8).contains("were dropped")) {
              told.complete(true);
            }
          }
        };
    PrintStream log = LogStream.to(out, UTF_8);
    log.println("first");
    IntStream.range(0, 3000).forEach(_ -> log.println("x".repeat(1000)));
    reading.complete(true);
    told.join();
    assertThat(out.toString(UTF_8)).startsWith("first\n").hasSizeLessThan(2 << 20);
  }
}
