package dev.daybreak.bench.faults;

import dev.daybreak.api.Api;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.cli.io.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;

/**
 * An operator who moves a named table from one folder to the next. A copy of each command arrives
 * after its successor was confirmed, as one does that a network or a paused node has held up.
 */
final class LateCommands implements Nights.Routine, AutoCloseable {
  private static final String TEAM = "late-commands";
  private static final String TABLE = "today";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ClusterFile cluster;
  private final Client client;
  private final Bucket bucket;
  private final History history;
  private final Random random;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int copies;

  LateCommands(ClusterFile cluster, Client client, Bucket bucket, History history, long seed) {
    this.cluster = cluster;
    this.client = client;
    this.bucket = bucket;
    this.history = history;
    this.random = new Random(seed);
  }

  /** How many late copies a leader has answered. */
  int copies() {
    return copies;
  }

  @Override
  public void runOne(String key) throws InterruptedException {
    String name = UUID.randomUUID().toString();
    TableDefinition earlier = TableDefinition.of(bucket.url("days/" + key + "-earlier"));
    TableDefinition later = TableDefinition.of(bucket.url("days/" + key + "-later"));
    Thread.sleep(Customer.delayMs(random));
    try {
      if (sendToAll(name, earlier)) {
        client.declareTable(TEAM, TABLE, later);
        Thread.sleep(Customer.delayMs(random));
        copies += sendToAll(name, earlier) ? 1 : 0;
        TableDefinition found = client.tables(TEAM).get(TABLE);
        // A command that was never confirmed may yet arrive for the first time, which is no copy.
        if (found == null || found.path().equals(earlier.path())) {
          history.add(new Fact.Undone(later.path(), found == null ? "nothing" : found.path()));
        }
      }
    } catch (UnreachableException e) {
      history.add(new Fact.Note(key + ": " + e.getMessage()));
    }
  }

  /** Sends one named command to each coordinator, and says whether one confirmed it. */
  private boolean sendToAll(String name, TableDefinition table) throws InterruptedException {
    String path = Api.TABLE.replace("{team}", TEAM).replace("{name}", TABLE);
    boolean confirmed = false;
    for (String coordinator : cluster.coordinators()) {
      var request =
          HttpRequest.newBuilder(URI.create(coordinator + path))
              .timeout(TIMEOUT)
              .header("Authorization", "Bearer " + cluster.token())
              .header("Content-Type", "application/json")
              .header(Api.REQUEST_NAME, name)
              .PUT(HttpRequest.BodyPublishers.ofByteArray(Api.JSON.writeValueAsBytes(table)))
              .build();
      try {
        confirmed |= http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
      } catch (IOException _) {
        // That coordinator is down or paused, and in the second case gets its copy later still.
      }
    }
    return confirmed;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
