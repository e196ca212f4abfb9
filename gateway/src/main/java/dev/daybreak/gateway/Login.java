package dev.daybreak.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.plan.ErrorCode;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * A token that the pool has accepted. The pool checks it again with each statement and fetch.
 *
 * @param team null for an operator
 */
record Login(String token, @Nullable String team, Client client) {
  boolean has(String other) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), other.getBytes(UTF_8));
  }

  /** Whether the pool no longer knows the token. It waits through an election, and then throws. */
  boolean hasEnded() {
    try {
      var _ = client.identity();
      return false;
    } catch (RefusedException e) {
      return e.code().equals(ErrorCode.UNAUTHENTICATED.name());
    }
  }

  /** Whose limits it counts against. */
  String payer() {
    return requireNonNullElse(team, "");
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "login of " + requireNonNullElse(team, "an operator");
  }
}
