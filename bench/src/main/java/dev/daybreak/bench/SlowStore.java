package dev.daybreak.bench;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stands before a store on this machine, and delays each request as a distant store would. */
@Command(name = "slow-store", description = "Relay a local store's port, delaying each request.")
final class SlowStore implements Callable<Integer> {
  private static final int BUFFER_BYTES = 256 << 10;

  @Option(names = "--port", required = true, description = "The loopback port to listen on.")
  int port;

  @Option(names = "--store-port", required = true, description = "The store's loopback port.")
  int storePort;

  @Option(names = "--delay-ms", required = true)
  int delayMs;

  @Override
  public Integer call() throws IOException {
    try (ServerSocket server = new ServerSocket(port, 1024, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket client = server.accept();
        Socket store = new Socket(InetAddress.getLoopbackAddress(), storePort);
        // HTTP/1.1 takes turns: the first bytes that follow a reply begin a new request.
        AtomicBoolean replied = new AtomicBoolean(true);
        relay(client, store, () -> Duration.ofMillis(replied.getAndSet(false) ? delayMs : 0));
        relay(
            store,
            client,
            () -> {
              replied.set(true);
              return Duration.ZERO;
            });
      }
    }
  }

  private static void relay(Socket from, Socket to, Supplier<Duration> pause) {
    Thread.startVirtualThread(
        () -> {
          try (from;
              to) {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            OutputStream out = to.getOutputStream();
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
              Thread.sleep(pause.get());
              out.write(buffer, 0, read);
            }
          } catch (IOException | InterruptedException _) {
            // One side hung up, and closing both sockets has passed that on.
          }
        });
  }
}
