package dev.daybreak.gateway;

import dev.daybreak.api.client.Client;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One coordinator's two ports for SQL clients. */
public final class Gateway implements AutoCloseable {
  private static final Duration EXPIRE_EVERY = Duration.ofMinutes(1);

  private final Connections connections =
      new Connections(
          Runtime.getRuntime().maxMemory(), System::nanoTime, EXPIRE_EVERY, Login::hasEnded);
  private final BinaryPort binary;
  private final HttpPort http;

  /**
   * Starts listening.
   *
   * @param tls null only on loopback, since the password is a token
   * @param clients connects to the pool's API with a token
   */
  public Gateway(
      String host,
      int port,
      int httpPort,
      @Nullable SSLContext tls,
      Function<String, Client> clients)
      throws IOException {
    var address = new InetSocketAddress(host, port);
    if (tls == null && !InetAddress.getByName(host).isLoopbackAddress()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "Off loopback, SQL clients are served only with TLS.");
    }
    var logins = new Logins(clients, connections);
    var limits = new PortLimits(Runtime.getRuntime().maxMemory());
    binary = new BinaryPort(address, tls, logins, connections, limits);
    try {
      http = new HttpPort(new InetSocketAddress(host, httpPort), tls, logins, connections, limits);
    } catch (IOException e) {
      binary.close();
      throw e;
    }
    connections.expireInBackground();
  }

  @Override
  public void close() throws IOException {
    http.close();
    binary.close();
    connections.close();
  }
}
