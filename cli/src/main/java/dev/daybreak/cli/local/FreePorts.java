package dev.daybreak.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for coordinators, which keep theirs across restarts. */
public final class FreePorts {
  // Below the ephemeral range, so no outgoing connection takes the port of a node that is down.
  private static final int FIRST = 20_000;
  private static final int END = 32_000;

  private FreePorts() {}

  public static List<Integer> find(int count) throws IOException {
    List<Integer> ports =
        ThreadLocalRandom.current()
            .ints(1000, FIRST, END)
            .distinct()
            .filter(FreePorts::isFree)
            .limit(count)
            .boxed()
            .toList();
    if (ports.size() < count) {
      throw new IOException("Cannot listen on loopback ports %d to %d".formatted(FIRST, END));
    }
    return ports;
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
