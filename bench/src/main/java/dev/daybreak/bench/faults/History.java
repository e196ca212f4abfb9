package dev.daybreak.bench.faults;

import dev.daybreak.api.Api;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The record of a run, also kept as a file of JSON lines. Thread-safe. */
final class History implements AutoCloseable {
  private final Instant began = Instant.now();
  private final long beganNanos = System.nanoTime();
  private final List<Event> events = new ArrayList<>();
  private final Writer file;

  History(Path path) throws IOException {
    file = Files.newBufferedWriter(path);
  }

  /** The time of day, by a clock that never jumps. */
  Instant now() {
    return began.plusNanos(System.nanoTime() - beganNanos);
  }

  void add(Fact fact) {
    add(now(), fact);
  }

  /** Records the reply to a request that was sent at {@code from}. */
  synchronized void add(Instant from, Fact fact) {
    Event event = new Event(from, now(), fact);
    events.add(event);
    try {
      file.write(Api.JSON.writeValueAsString(event) + "\n");
      file.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized List<Event> events() {
    return List.copyOf(events);
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
