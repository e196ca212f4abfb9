package dev.daybreak.coordinator.http;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Api;
import dev.daybreak.api.TokenSeal;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;

/** The route by which a client without TLS tells the leader from a stranger on its port. */
record ProofRoute(Authentication authentication, Directory directory) {
  Route route() {
    return Route.of("GET", Api.PROOF, Route.Access.ANYONE, "Proves that the leader knows a token")
        .query("port", "nonce")
        .gives(TokenSeal.Proof.class)
        .by(this::prove);
  }

  private TokenSeal.Proof prove(Request request) {
    int port = request.query("port", Integer::valueOf, "a number").orElse(0);
    // Whoever has taken a dead coordinator's port must not get its proofs from the leader.
    if (directory.isPortOfAnother(port)) {
      throw new JobException(ErrorCode.ACCESS_DENIED, "That port is another coordinator's.");
    }
    return authentication.prove(
        request.header("Authorization").replace(TokenSeal.CHALLENGE, ""),
        port,
        requireNonNullElse(request.query("nonce"), ""));
  }
}
