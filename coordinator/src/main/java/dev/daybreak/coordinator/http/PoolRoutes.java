package dev.daybreak.coordinator.http;

import static dev.daybreak.coordinator.http.Route.Access.ANYONE;
import static dev.daybreak.coordinator.http.Route.Access.OPERATOR;
import static dev.daybreak.coordinator.http.Route.Access.TOKEN;

import dev.daybreak.api.Api;
import dev.daybreak.api.Health;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.PoolStatus;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.host.Supervisor;
import dev.daybreak.coordinator.leader.Reports;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.List;
import java.util.stream.Stream;

/** The routes about nodes and the pool. */
final class PoolRoutes {
  private final Supervisor supervisor;
  private final Directory directory;

  PoolRoutes(Supervisor supervisor, Directory directory) {
    this.supervisor = supervisor;
    this.directory = directory;
  }

  List<Route> routes() {
    return List.of(
        Route.of("GET", Api.NODES, TOKEN, "Lists the coordinators and the workers")
            .gives(List.class, NodeStatus.class)
            .by(this::nodes),
        Route.of("PUT", Api.NODE_DRAIN, OPERATOR, "Moves all work and needed runs off a worker")
            .by(request -> drain(request, true)),
        Route.of("DELETE", Api.NODE_DRAIN, OPERATOR, "Gives a drained worker work again")
            .by(request -> drain(request, false)),
        Route.of("GET", Api.POOL, TOKEN, "Gives the pool's use, forecast, shares and losses")
            .gives(PoolStatus.class)
            .by(this::pool),
        Route.of("GET", Api.HEALTH, ANYONE, "Answers as long as this coordinator runs")
            .gives(Health.class)
            .by(_ -> directory.health()),
        Route.of(
                "GET", Api.READY, ANYONE, "Answers 503 until it knows a leader and has its workers")
            .gives(Health.class)
            .by(_ -> ready()));
  }

  private PoolStatus pool(Request request) {
    PoolStatus pool = supervisor.leadership().ask(Reports::pool);
    return request.caller().team() == null ? pool : pool.forTeams();
  }

  private List<NodeStatus> nodes(Request request) {
    List<NodeStatus> workers = supervisor.leadership().ask(Reports::workers);
    return Stream.concat(directory.coordinators().stream(), workers.stream())
        .map(node -> request.caller().team() == null ? node : node.withoutReason())
        .toList();
  }

  private Object drain(Request request, boolean draining) {
    Leadership leader = supervisor.leadership();
    request.change(
        leader, _ -> new Change.DrainSet(known(leader, request.variable("name")), draining));
    return Route.DONE;
  }

  private static String known(Leadership leader, String worker) {
    boolean known =
        leader.ask(
            reports ->
                reports.log().settings().draining().contains(worker)
                    || reports.workers().stream().anyMatch(node -> node.name().equals(worker)));
    if (!known) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME,
          "There is no worker %s. 'daybreak nodes' lists them.".formatted(worker));
    }
    return worker;
  }

  private Route.Raw ready() {
    Health health = directory.health();
    return Route.Raw.json(supervisor.isReady() ? 200 : 503, health);
  }
}
