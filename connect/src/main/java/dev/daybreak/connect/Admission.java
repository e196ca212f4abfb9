package dev.daybreak.connect;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.daybreak.api.client.Client;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks tokens, and bounds what calls may hold of a coordinator. */
final class Admission {
  private static final Pattern TOKEN = Pattern.compile("Bearer ([!-~]{1,512})");
  private static final int MAX_CALLS_OF_TEAM = 256;
  private static final int READ_AT_ONCE = 16;

  /** About the most that a byte of a plan takes on the heap, once it is parsed and rewritten. */
  private static final int HEAP_PER_BYTE = 32;

  /** Each may buffer a request of the greatest size. */
  final Semaphore reading = new Semaphore(READ_AT_ONCE, true);

  private final Function<String, Client> clients;
  private final Cache<String, Login> logins =
      CacheBuilder.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofMinutes(10)).build();
  private final Map<String, Semaphore> calls = new ConcurrentHashMap<>();
  private final int heapKib;
  private final Semaphore heap;

  /** The pool checks the token again with each request that is made for it. */
  record Login(Client client, Semaphore calls) {}

  Admission(Function<String, Client> clients, long heapBytes) {
    this.clients = clients;
    heapKib = (int) (heapBytes / 4 >> 10);
    heap = new Semaphore(heapKib);
  }

  Login login(@Nullable String authorization) {
    Matcher token = TOKEN.matcher(requireNonNullElse(authorization, ""));
    if (!token.matches()) {
      throw new JobException(
          ErrorCode.UNAUTHENTICATED, "Give a token, as in sc://HOST:PORT/;token=TOKEN.");
    }
    String secret = requireNonNull(token.group(1));
    if (logins.getIfPresent(secret) instanceof Login known) {
      return known;
    }
    Client client = clients.apply(secret);
    var login =
        new Login(
            client,
            calls.computeIfAbsent(
                requireNonNullElse(client.identity().team(), ""),
                _ -> new Semaphore(MAX_CALLS_OF_TEAM)));
    logins.put(secret, login);
    return login;
  }

  /** Runs the work while the heap has room for its request. */
  void holding(int requestBytes, Runnable work) {
    within(heap, (int) Math.min(heapKib / 2, (long) requestBytes * HEAP_PER_BYTE >> 10), work);
  }

  /** A call that finds no room is told to try again, as clients do for ten minutes. */
  static void within(Semaphore room, int amount, Runnable work) {
    if (!com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly(
        room, amount, Duration.ofSeconds(1))) {
      throw Failures.busy();
    }
    try {
      work.run();
    } finally {
      room.release(amount);
    }
  }
}
