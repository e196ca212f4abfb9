package dev.daybreak.coordinator.witness;

/** One coordinator's addresses. It listens on these only. */
public record Member(String name, String host, int raftPort, int workerPort, int httpPort) {
  /** Where it serves the API. */
  public String url(boolean tls) {
    return (tls ? "https://" : "http://") + host + ":" + httpPort;
  }
}
