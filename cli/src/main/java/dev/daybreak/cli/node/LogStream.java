package dev.daybreak.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.concurrent.TimeUnit;

/**
 * A node's standard error, which no reader can make it wait for.
 *
 * <p>A write normally returns once it is out, so that a crash loses no line. Those waits take a
 * tenth of the time at most. Beyond that lines are queued, and beyond the queue they are dropped.
 */
final class LogStream extends OutputStream {
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final long MAX_WAIT_NANOS = 2_000_000_000;
  private static final int SHARE_OF_TIME = 10;

  private final OutputStream out;
  private final ByteArrayOutputStream queued = new ByteArrayOutputStream();
  private boolean writing;
  private long droppedBytes;
  private long creditNanos = MAX_WAIT_NANOS;
  private long creditedAt = System.nanoTime();

  private LogStream(OutputStream out) {
    this.out = out;
  }

  static PrintStream to(OutputStream out, Charset charset) {
    var stream = new LogStream(out);
    Thread.ofPlatform().name("log").daemon().start(stream::copy);
    return new PrintStream(stream, false, charset);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || queued.size() + length > MAX_QUEUED_BYTES) {
      droppedBytes += length;
      notifyAll();
      return;
    }
    queued.write(bytes, offset, length);
    notifyAll();
    long began = System.nanoTime();
    creditNanos = Math.min(MAX_WAIT_NANOS, creditNanos + (began - creditedAt) / SHARE_OF_TIME);
    boolean interrupted = Thread.interrupted();
    try {
      for (long left = creditNanos;
          left > 0 && (writing || queued.size() > 0);
          left = creditNanos - (System.nanoTime() - began)) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException _) {
      interrupted = true;
    }
    creditedAt = System.nanoTime();
    creditNanos -= creditedAt - began;
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void copy() {
    while (true) {
      try {
        out.write(take());
      } catch (IOException _) {
        // There is nowhere to report it, and a full disk may have room again.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private synchronized byte[] take() throws InterruptedException {
    writing = false;
    notifyAll();
    while (queued.size() == 0 && droppedBytes == 0) {
      wait();
    }
    if (droppedBytes > 0) {
      String note = "\n%d bytes of this log were dropped, since it was not being read.\n";
      queued.writeBytes(note.formatted(droppedBytes).getBytes(UTF_8));
      droppedBytes = 0;
    }
    byte[] bytes = queued.toByteArray();
    queued.reset();
    writing = true;
    return bytes;
  }
}
