package dev.daybreak.worker;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Tells the leader, in a worker's name, that the worker has crashed and was not killed. */
public final class CrashReport implements Link.Listener<ToWorker, ToLeader> {
  /** Long enough for an election. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A link cannot say when a message has left. */
  private static final Duration SENDING = Duration.ofMillis(200);

  private final String cause;
  private final CountDownLatch asked = new CountDownLatch(1);

  private CrashReport(String cause) {
    this.cause = cause;
  }

  /** Returns once a leader has been told, or none has spoken for a while. */
  public static void send(
      String worker,
      NodeCredentials credentials,
      List<InetSocketAddress> coordinators,
      String cause)
      throws InterruptedException {
    var report = new CrashReport(cause);
    try (var links = new Transport(credentials, worker, 1)) {
      coordinators.forEach(at -> links.keepConnected(at, ToWorker.class, report));
      if (report.asked.await(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        Thread.sleep(SENDING);
      }
    }
  }

  @Override
  public void opened(Link<ToLeader> link) {}

  @Override
  public void received(Link<ToLeader> link, ToWorker message) {
    if (message instanceof ToWorker.Lead) {
      link.send(new ToLeader.Crashed(cause));
      asked.countDown();
    }
  }

  @Override
  public void closed(Link<ToLeader> link) {}
}
