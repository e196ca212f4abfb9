package dev.daybreak.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for coordinators, which keep theirs across restarts.
 *
 * <p>A port looks free until its node listens, and again while that is down. So a cluster has a
 * block to itself: none is chosen while any of its ports is in use, and its first port is held
 * until this is closed.
 */
public final class FreePorts implements Closeable {
  private static final int FIRST = 10_000;
  private static final int END = 32_000;
  private static final int BLOCK = 25; // Seven coordinators need 21.
  private static final int LEAST_CHOICE = 1000;
  private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final InstantSource clock;
  private final List<ServerSocket> held = new ArrayList<>();

  public FreePorts() {
    this(InstantSource.system());
  }

  FreePorts(InstantSource clock) {
    this.clock = clock;
  }

  public List<Integer> reserve(int count) throws IOException {
    // A sysctl gives all that it has to the first read, so that must be a long one.
    int end =
        Files.isReadable(EPHEMERAL_RANGE)
            ? end(Files.readAllLines(EPHEMERAL_RANGE).getFirst())
            : END;
    int blocks = (end - FIRST) / BLOCK;
    // Starting by the clock spares the blocks of recent clusters, which may be down just now.
    long second = clock.instant().getEpochSecond();
    for (int i = 0; i < blocks; i++) {
      int first = FIRST + BLOCK * Math.floorMod(second + i, blocks);
      List<Integer> ports = IntStream.range(first + 1, first + BLOCK).boxed().toList();
      // The hold comes first, since a probe could beat a starting node to its port.
      if (hold(first) && ports.stream().allMatch(FreePorts::isFree)) {
        return ports.subList(0, count);
      }
    }
    throw new IOException("Cannot listen on loopback ports %d to %d".formatted(FIRST, end));
  }

  /** More ports for a cluster that has a block, though nothing may be listening there. */
  public List<Integer> reserveBeside(int own, int count) throws IOException {
    List<Integer> ports = reserve(count);
    return Math.abs(ports.getFirst() - own) < BLOCK ? reserve(count) : ports;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket socket : held) {
      socket.close();
    }
  }

  private boolean hold(int port) throws IOException {
    try {
      held.add(listen(port));
      return true;
    } catch (BindException _) {
      return false;
    }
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
    try (var _ = listen(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
