package dev.daybreak.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.plan.JobException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.apache.thrift.TException;
import org.jspecify.annotations.Nullable;

/**
 * Thrift's SASL transport, with the mechanism PLAIN. Thrift's own class allocates whatever length a
 * stranger names, and the JDK has no server for PLAIN, so the two messages are read here.
 */
final class BinaryPort implements Closeable {
  private static final int BACKLOG = 1024;
  private static final int MAX_LOGIN_BYTES = 4096;
  private static final Duration LOGIN_WITHIN = Duration.ofSeconds(10);
  private static final Duration FRAME_WITHIN = Duration.ofSeconds(60);

  /** A client waits for each reply, unless it was interrupted and then closes what it has open. */
  private static final int MAX_UNANSWERED = 8;

  private static final byte START = 1;
  private static final byte BAD = 3;
  private static final byte COMPLETE = 5;

  private final ServerSocket listener;
  private final Logins logins;
  private final Connections connections;
  private final PortLimits limits;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  BinaryPort(
      InetSocketAddress address,
      @Nullable SSLContext tls,
      Logins logins,
      Connections connections,
      PortLimits limits)
      throws IOException {
    this.logins = logins;
    this.connections = connections;
    this.limits = limits;
    listener = tls == null ? new ServerSocket() : tls.getServerSocketFactory().createServerSocket();
    listener.bind(address, BACKLOG);
    Thread.startVirtualThread(this::accept);
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (sockets.size() < PortLimits.MAX_SOCKETS) {
          sockets.add(socket);
          Thread.startVirtualThread(() -> serve(socket));
        } else {
          socket.close();
        }
      } catch (IOException _) {
        // The listener is closed, or the process has no descriptor to spare just now.
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setSoTimeout((int) Connections.IDLE_FOR.toMillis());
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      if (logIn(socket, in, out) instanceof Login login) {
        PortLimits.Held counted;
        try {
          counted = limits.socket(login);
        } catch (JobException full) {
          refuse(out, String.valueOf(full.getMessage()));
          return;
        }
        try (counted;
            var _ = connections.watch(socket, login)) {
          out.writeByte(COMPLETE);
          write(out, new byte[0]);
          serveCalls(socket, in, out, login);
        }
      }
    } catch (IOException | RuntimeException | StackOverflowError _) {
      // The client has left, or has sent what is no message.
    } finally {
      sockets.remove(socket);
    }
  }

  /** Calls have other threads, so that this one sees the socket close while any of them waits. */
  private void serveCalls(Socket socket, DataInputStream in, DataOutputStream out, Login login)
      throws IOException {
    var service = new HiveService(login, connections, Heard.EVERYTHING);
    var unanswered = new Semaphore(MAX_UNANSWERED);
    CompletableFuture<?> calls = CompletableFuture.completedFuture(true);
    try {
      while (awaitFrame(in, service) && unanswered.tryAcquire()) {
        int length = lengthOf(in, HiveService.MAX_MESSAGE_BYTES);
        PortLimits.Held room = limits.message(login, length);
        byte[] message;
        try (var _ = closingAfter(FRAME_WITHIN, socket)) {
          message = bytesOf(in, length);
        } catch (IOException e) {
          room.close();
          throw e;
        }
        Runnable call =
            () -> {
              // A statement may wait for hours, and its session counts it. A reader that waited as
              // long for this room would not see its socket close.
              room.close();
              try {
                if (!socket.isClosed()) {
                  answer(socket, out, service, message);
                }
              } finally {
                unanswered.release();
              }
            };
        calls = calls.whenCompleteAsync((_, _) -> call.run(), Thread::startVirtualThread);
      }
    } finally {
      hangUp(socket);
      service.closeSessions();
      // The last call may be opening one.
      var _ = calls.whenComplete((_, _) -> service.closeSessions());
    }
  }

  /** False if the client has left, or has been idle for too long. */
  private static boolean awaitFrame(DataInputStream in, HiveService service) throws IOException {
    do {
      try {
        in.mark(1);
        boolean more = in.read() >= 0;
        in.reset();
        return more;
      } catch (SocketTimeoutException _) {
        // It may be waiting for a long statement.
      }
    } while (service.hasLiveSession());
    return false;
  }

  private static void answer(
      Socket socket, DataOutputStream out, HiveService service, byte[] message) {
    try {
      write(out, service.process(message));
    } catch (IOException | TException | RuntimeException | StackOverflowError _) {
      hangUp(socket);
    }
  }

  private static void hangUp(Socket socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // It is gone.
    }
  }

  private @Nullable Login logIn(Socket socket, DataInputStream in, DataOutputStream out)
      throws IOException {
    String[] parts = credentials(socket, in);
    String refusal = "Log in with SASL PLAIN, and a token as the password.";
    try {
      if (parts.length == 3 && logins.check(parts[2]).orElse(null) instanceof Login login) {
        return login;
      }
    } catch (UnreachableException _) {
      refusal = "The pool has no leader. Try again later.";
    }
    refuse(out, refusal);
    return null;
  }

  private static void refuse(DataOutputStream out, String why) throws IOException {
    out.writeByte(BAD);
    write(out, why.getBytes(UTF_8));
  }

  /** The identity to act as, the user and the password; none for any other mechanism. */
  private static String[] credentials(Socket socket, DataInputStream in) throws IOException {
    try (var _ = closingAfter(LOGIN_WITHIN, socket)) {
      if (in.readByte() != START || !new String(read(in, MAX_LOGIN_BYTES), UTF_8).equals("PLAIN")) {
        return new String[0];
      }
      in.skipNBytes(1);
      return new String(read(in, MAX_LOGIN_BYTES), UTF_8).split("\0", -1);
    }
  }

  private static PortLimits.Held closingAfter(Duration time, Socket socket) {
    return Thread.startVirtualThread(
            () -> {
              try {
                Thread.sleep(time);
                hangUp(socket);
              } catch (InterruptedException _) {
                // It has come in time.
              }
            })
        ::interrupt;
  }

  private static byte[] read(DataInputStream in, int most) throws IOException {
    return bytesOf(in, lengthOf(in, most));
  }

  private static int lengthOf(DataInputStream in, int most) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > most) {
      throw new IOException("A frame is too long");
    }
    return length;
  }

  /** Memory is taken only as the bytes come. */
  private static byte[] bytesOf(DataInputStream in, int length) throws IOException {
    byte[] frame = in.readNBytes(length);
    if (frame.length != length) {
      throw new IOException("A frame was cut short");
    }
    return frame;
  }

  private static void write(DataOutputStream out, byte[] frame) throws IOException {
    out.writeInt(frame.length);
    out.write(frame);
    out.flush();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
