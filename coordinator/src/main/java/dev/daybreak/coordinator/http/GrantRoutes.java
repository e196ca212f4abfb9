package dev.daybreak.coordinator.http;

import static dev.daybreak.coordinator.http.Route.Access.OPERATOR;
import static dev.daybreak.coordinator.http.Route.Access.TOKEN;

import dev.daybreak.api.Api;
import dev.daybreak.api.Grants;
import dev.daybreak.coordinator.host.Supervisor;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Settings;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.List;
import java.util.Map;

/** The routes about what teams may read and write. */
final class GrantRoutes {
  private static final int MAX_GRANTS_OF_TEAM = 1000;

  private final Supervisor supervisor;
  private final PathGuard guard;

  GrantRoutes(Supervisor supervisor, PathGuard guard) {
    this.supervisor = supervisor;
    this.guard = guard;
  }

  List<Route> routes() {
    return List.of(
        Route.of("GET", Api.GRANTS, TOKEN, "Lists the grants of the teams that the token acts for")
            .gives(Map.class, String.class, Grants.class)
            .by(request -> request.own(settings().grants())),
        Route.of("POST", Api.TEAM_GRANT, OPERATOR, "Lets a team read or write below some folders")
            .takes(Grants.class)
            .gives(Grants.class)
            .by(request -> change(request, this::grant)),
        Route.of("POST", Api.TEAM_REVOKE, OPERATOR, "Takes away a team's grants in some folders")
            .takes(Grants.class)
            .gives(Grants.class)
            .by(request -> change(request, this::revoke)));
  }

  private interface Decision {
    Change.OfSettings make(String team, Grants asked, Grants had);
  }

  private Grants change(Request request, Decision decision) {
    String team = request.team(request.variable("team"));
    Grants asked = request.body(Grants.class);
    request.change(
        supervisor.leadership(), settings -> decision.make(team, asked, settings.grantsOf(team)));
    return settings().grantsOf(team);
  }

  private Change.OfSettings grant(String team, Grants asked, Grants had) {
    var more =
        new Grants(
            asked.read().stream().map(guard::checkFolder).toList(),
            asked.write().stream().map(guard::checkFolder).toList());
    Grants all = had.plus(more);
    if (all.read().size() + all.write().size() > MAX_GRANTS_OF_TEAM) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A team can have %d grants. Grant a folder further up.".formatted(MAX_GRANTS_OF_TEAM));
    }
    return new Change.Granted(team, more);
  }

  private Change.OfSettings revoke(String team, Grants asked, Grants had) {
    var some =
        new Grants(
            asked.read().stream().map(url -> revocable(url, had.read(), "read")).toList(),
            asked.write().stream().map(url -> revocable(url, had.write(), "write")).toList());
    Grants left = had.minus(some);
    requireClosed(some.read(), left.read());
    requireClosed(some.write(), left.write());
    return new Change.GrantsRevoked(team, some);
  }

  private String revocable(String url, List<String> granted, String right) {
    // A granted folder may since have been denied, or have become a link.
    String folder = granted.contains(url) ? url : guard.checkFolder(url);
    if (granted.stream()
        .noneMatch(grant -> Grants.holds(folder, grant) || Grants.holds(grant, folder))) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME,
          "The team has no grant to %s in %s. 'daybreak team grants' lists them."
              .formatted(right, url));
    }
    return folder;
  }

  private static void requireClosed(List<String> revoked, List<String> left) {
    for (String grant : left) {
      if (revoked.stream().anyMatch(folder -> Grants.holds(grant, folder))) {
        throw new JobException(
            ErrorCode.INVALID_ARGUMENT,
            "The grant of %s would leave that open. Revoke it too, and grant narrower folders."
                .formatted(grant));
      }
    }
  }

  private Settings settings() {
    return supervisor.leadership().ask(reports -> reports.log().settings());
  }
}
