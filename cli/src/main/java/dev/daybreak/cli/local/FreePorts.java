package dev.daybreak.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for coordinators, which keep theirs across restarts. */
public final class FreePorts {
  private static final int FIRST = 10_000;
  private static final int END = 32_000;
  private static final int LEAST_CHOICE = 1000;
  private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private FreePorts() {}

  public static List<Integer> find(int count) throws IOException {
    // A sysctl gives all that it has to the first read, so that must be a long one.
    int end =
        Files.isReadable(EPHEMERAL_RANGE)
            ? end(Files.readAllLines(EPHEMERAL_RANGE).getFirst())
            : END;
    List<Integer> ports =
        ThreadLocalRandom.current()
            .ints(1000, FIRST, end)
            .distinct()
            .filter(FreePorts::isFree)
            .limit(count)
            .boxed()
            .toList();
    if (ports.size() < count) {
      throw new IOException("Cannot listen on loopback ports %d to %d".formatted(FIRST, end));
    }
    return ports;
  }

  /**
   * Where to stop short of the ports that the system hands out. A worker or an outgoing connection
   * could take one of those while its coordinator is starting, or down.
   */
  static int end(String ephemeralRange) {
    int lowest = new Scanner(ephemeralRange).nextInt();
    return lowest < FIRST + LEAST_CHOICE ? END : Math.min(END, lowest);
  }

  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
