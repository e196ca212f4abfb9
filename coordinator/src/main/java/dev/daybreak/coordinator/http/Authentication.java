package dev.daybreak.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import dev.daybreak.api.Api;
import dev.daybreak.api.Identity;
import dev.daybreak.api.Token;
import dev.daybreak.api.TokenSeal;
import dev.daybreak.coordinator.host.NotLeading;
import dev.daybreak.coordinator.host.Peers;
import dev.daybreak.coordinator.host.Supervisor;
import dev.daybreak.coordinator.leader.Precondition;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Settings;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whom a request's token stands for, and whether they may call a route.
 *
 * <p>Invariant: a token is judged only by settings that are known to be current, and only the
 * leader has those.
 */
public final class Authentication {
  /** What the token that replaces the operator's is derived for, from the pool's secret. */
  public static final String REPLACING_PURPOSE = "replace the operator token";

  private static final String BEARER = "Bearer ";
  private static final String UNKNOWN = "is unknown, revoked or replaced";

  /**
   * A token that has been accepted.
   *
   * @param digest of its secret
   * @param stillGood that it has not since been revoked, been replaced or expired
   * @param onlyBody the digest of the one body that a sealed token is good for
   */
  record Pass(
      Identity identity, String digest, Precondition stillGood, @Nullable String onlyBody) {}

  private record Bearer(String digest, String firstOperatorDigest, String pool)
      implements Precondition {
    @Override
    public Verdict.@Nullable Refused judge(JobLog log, Instant now) {
      return judge(log.settings(), now);
    }

    Verdict.@Nullable Refused judge(Settings settings, Instant now) {
      Token token = settings.tokens().get(digest);
      Instant expiry = token == null ? null : token.expiresAt();
      if (isOperator(settings) || (token != null && (expiry == null || now.isBefore(expiry)))) {
        return null;
      }
      return new Verdict.Refused(
          ErrorCode.UNAUTHENTICATED, refusal(expiry == null ? UNKNOWN : "expired at " + expiry));
    }

    boolean isOperator(Settings settings) {
      return same(requireNonNullElse(settings.operatorOf(pool), firstOperatorDigest), digest);
    }
  }

  private final Supervisor supervisor;
  private final Peers peers;
  private final String firstOperatorDigest;
  private final String replacingDigest;
  private final UnaryOperator<String> derive;
  private final String process = Token.newSecret();

  /**
   * The operator's first token works until the log names another for these credentials.
   *
   * @param derive gives what the pool's secret gives for a purpose
   */
  public Authentication(
      Supervisor supervisor, Peers peers, String firstOperatorToken, UnaryOperator<String> derive) {
    this.supervisor = supervisor;
    this.peers = peers;
    this.derive = derive;
    firstOperatorDigest = Stored.digest(firstOperatorToken);
    replacingDigest = Stored.digest(derive.apply(REPLACING_PURPOSE));
  }

  /** The secret of a team's token. The log may keep the seed, which tells nothing by itself. */
  String secretFrom(String seed) {
    return derive.apply("team token " + seed);
  }

  /** Shows a client that this coordinator knows the token with that id. */
  TokenSeal.Proof prove(String id, int port, String nonce) {
    return TokenSeal.Proof.of(digestOf(id), process, port, nonce);
  }

  private String digestOf(String id) {
    Settings settings = supervisor.leadership().currentSettings();
    String operator =
        requireNonNullElse(settings.operatorOf(supervisor.pool()), firstOperatorDigest);
    return Stream.concat(Stream.of(operator, replacingDigest), settings.tokens().keySet().stream())
        .filter(digest -> TokenSeal.idOf(digest).equals(id))
        .findAny()
        .orElseThrow(() -> new JobException(ErrorCode.UNAUTHENTICATED, refusal(UNKNOWN)));
  }

  private static String refusal(String reason) {
    return "This token %s. Ask the operator for one.".formatted(reason);
  }

  private String secretIn(TokenSeal seal, HttpExchange exchange) {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    return seal.open(digestOf(seal.id()), process, request);
  }

  private static String secretIn(String header) {
    if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new JobException(
          ErrorCode.UNAUTHENTICATED, "This needs a token: send 'Authorization: Bearer TOKEN'.");
    }
    return header.substring(BEARER.length()).strip();
  }

  Pass authorize(HttpExchange exchange, Route route) {
    if (route.access() == Route.Access.ANYONE) {
      return new Pass(new Identity(""), "", Precondition.NONE, null);
    }
    String header = requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    TokenSeal seal = TokenSeal.in(header);
    String secret = seal == null ? secretIn(header) : secretIn(seal, exchange);
    String onlyBody = seal == null ? null : seal.bodyDigest();
    var bearer = new Bearer(Stored.digest(secret), firstOperatorDigest, supervisor.pool());
    if (route.access() == Route.Access.POOL_SECRET) {
      if (!same(replacingDigest, bearer.digest())) {
        throw new JobException(
            ErrorCode.ACCESS_DENIED,
            "No token can do this. Run 'daybreak credentials --replace-operator' with this pool's credentials folder.");
      }
      return new Pass(new Identity(null), bearer.digest(), Precondition.NONE, onlyBody);
    }
    // Every coordinator has metrics of its own.
    Identity caller =
        route.path().equals(Api.METRICS) && !supervisor.isLeading()
            ? peers.identify(supervisor.leader().orElseThrow(NotLeading::new), secret)
            : identify(bearer);
    if (route.access() == Route.Access.OPERATOR && caller.team() != null) {
      throw new JobException(ErrorCode.ACCESS_DENIED, "This needs an operator's token.");
    }
    return new Pass(caller, bearer.digest(), bearer, onlyBody);
  }

  /** Refuses a token that was accepted, if it is no longer good. */
  void recheck(Pass pass) {
    if (pass.stillGood() instanceof Bearer bearer) {
      var _ = identify(bearer);
    }
  }

  private Identity identify(Bearer bearer) {
    Settings settings = supervisor.leadership().currentSettings();
    if (bearer.judge(settings, Instant.now()) instanceof Verdict.Refused refusal) {
      throw new JobException(refusal.code(), refusal.message());
    }
    return new Identity(
        bearer.isOperator(settings)
            ? null
            : requireNonNull(settings.tokens().get(bearer.digest())).team());
  }

  private static boolean same(String digest, String other) {
    return MessageDigest.isEqual(digest.getBytes(UTF_8), other.getBytes(UTF_8));
  }
}
