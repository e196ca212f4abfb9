package dev.daybreak.gateway;

import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Asks the pool whose a token is. */
record Logins(Function<String, Client> clients, Connections connections) {
  private static final Pattern TOKEN = Pattern.compile("[!-~]{1,512}");

  /** Empty if the pool does not know it. It waits through an election, and then throws. */
  Optional<Login> check(String token) {
    if (!TOKEN.matcher(token).matches()) {
      return Optional.empty();
    }
    Client client = clients.apply(token);
    try {
      return Optional.of(new Login(token, client.identity().team(), client));
    } catch (RefusedException _) {
      return Optional.empty();
    }
  }

  /**
   * The same for each request over HTTP, which need not wait for a leader once it has a session.
   */
  Optional<Login> recall(String token) {
    return connections.loginWith(token).or(() -> check(token));
  }
}
