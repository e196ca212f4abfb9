package dev.daybreak.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import dev.daybreak.api.Api;
import dev.daybreak.api.Identity;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Footprint;
import dev.daybreak.coordinator.log.Settings;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.coordinator.submit.Caller;
import dev.daybreak.coordinator.submit.Names;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One call of a route. */
final class Request {
  private static final int DIGEST_LENGTH = 32;

  private final HttpExchange exchange;
  private final Authentication authentication;
  private final Authentication.Pass pass;
  private final Identity caller;
  private final Bodies bodies;

  /** Of the path's variables and of the query's parameters. */
  private final Map<String, String> values;

  private String bodyDigest = "";

  Request(
      HttpExchange exchange,
      Authentication authentication,
      Authentication.Pass pass,
      Bodies bodies,
      Map<String, String> values) {
    this.exchange = exchange;
    this.authentication = authentication;
    this.pass = pass;
    this.caller = pass.identity();
    this.bodies = bodies;
    this.values = values;
  }

  Identity caller() {
    return caller;
  }

  /** Refuses the request if its token has ended since it began. Call it after any wait. */
  void recheck() {
    authentication.recheck(pass);
  }

  String variable(String name) {
    return requireNonNull(values.get(name));
  }

  String header(String name) {
    return requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }

  @Nullable String query(String name) {
    return values.get(name);
  }

  <T> Optional<T> query(String name, Function<String, T> parser, String expected) {
    try {
      return Optional.ofNullable(values.get(name)).map(parser);
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "'%s' must be %s.".formatted(name, expected), e);
    }
  }

  <T> T body(Class<T> type) {
    String holder = requireNonNullElse(caller.team(), "");
    try {
      byte[] bytes = bodies.read(exchange, holder);
      recheck();
      if (bytes.length > Api.MAX_REQUEST_BYTES) {
        throw new JobException(
            ErrorCode.LIMIT_EXCEEDED,
            "A request can have at most %d bytes.".formatted(Api.MAX_REQUEST_BYTES));
      }
      bodyDigest = Stored.digest(bytes);
      if (pass.onlyBody() != null && !pass.onlyBody().equals(bodyDigest)) {
        throw new JobException(ErrorCode.UNAUTHENTICATED, "The token was sealed for another body.");
      }
      T body = Api.readRequest(bytes, type);
      if (body == null) {
        throw new JobException(ErrorCode.INVALID_ARGUMENT, "The body must be a JSON object.");
      }
      // JSON can escape half a surrogate pair, which the log could not hold unchanged.
      if (!UTF_8.newEncoder().canEncode(Api.JSON.writeValueAsString(body))) {
        throw new JobException(
            ErrorCode.INVALID_ARGUMENT, "The body has text that is not valid Unicode.");
      }
      bodies.hold(exchange, holder, Footprint.of(body));
      return body;
    } catch (JacksonException e) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The body is not as %s describes it: %s".formatted(Api.OPENAPI, e.getOriginalMessage()),
          e);
    } catch (IOException e) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "The body was cut short.", e);
    }
  }

  /** The team that the caller acts for, given the one that it names, if any. */
  String team(@Nullable String named) {
    String own = caller.team();
    if (own != null && named != null && !own.equals(named)) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "This token acts only for team %s. Use the other team's token.".formatted(own));
    }
    return Names.check(
        "team", requireNonNullElse(named, requireNonNullElse(own, Api.DEFAULT_TEAM)));
  }

  /** Who has sent which request. Read the body first, if there is one. */
  Caller sender() {
    String name = exchange.getRequestHeaders().getFirst(Api.REQUEST_NAME);
    String route = exchange.getRequestMethod() + " " + exchange.getRequestURI().getRawPath();
    return new Caller(
        caller.team(),
        pass.stillGood(),
        name == null || name.isBlank()
            ? null
            : Stored.digest(String.join("\n", pass.digest(), route, bodyDigest, name))
                .substring(0, DIGEST_LENGTH),
        values.get(Api.INCARNATION));
  }

  /**
   * Makes a change to the settings, or throws the refusal that {@code decide} does. All copies of a
   * request have one outcome, that of the first to be logged. Read the body first.
   */
  void change(Leadership leader, Function<Settings, Change.OfSettings> decide) {
    change(leader, null, decide);
  }

  /** The same, for a change whose receipt keeps a token's seed. */
  void change(
      Leadership leader, @Nullable String seed, Function<Settings, Change.OfSettings> decide) {
    Caller sender = sender();
    Verdict verdict;
    try {
      Change.OfSettings change = decide.apply(leader.ask(reports -> reports.log().settings()));
      verdict = leader.propose(sender.token(), sender.once(change, seed));
    } catch (JobException e) {
      verdict = Caller.refusalOf(e);
    }
    if (verdict instanceof Verdict.Refused refusal
        && sender.refuse(leader, sender.token(), refusal) instanceof Verdict.Refused stands) {
      throw new JobException(stands.code(), stands.message());
    }
  }

  /** The entries of the teams that the caller acts for. */
  <T> Map<String, T> own(Map<String, T> byTeam) {
    var own = new TreeMap<>(byTeam);
    own.keySet().removeIf(team -> !actsFor(team));
    return own;
  }

  boolean actsFor(String team) {
    return caller.team() == null || team.equals(caller.team());
  }
}
