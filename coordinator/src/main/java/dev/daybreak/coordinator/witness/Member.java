package dev.daybreak.coordinator.witness;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** One coordinator's addresses. It listens on these only. */
public record Member(String name, String host, int raftPort, int workerPort, int httpPort) {
  private static final int CONNECT_TIMEOUT_MS = 1000;

  /** Where it serves the API. */
  public String url(boolean tls) {
    return (tls ? "https://" : "http://") + host + ":" + httpPort;
  }

  /** Whether its process is up, as far as its port for the API shows. */
  public boolean listens() {
    return accepts(httpPort);
  }

  /** Whether it has also joined a generation. */
  public boolean runsRaft() {
    return accepts(raftPort);
  }

  private boolean accepts(int port) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
