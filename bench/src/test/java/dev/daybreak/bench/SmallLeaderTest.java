package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Api;
import dev.daybreak.api.Explanation;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tables and requests of which a small leader could never hold all, on real processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class SmallLeaderTest {
  @TempDir Path folder;
  private RealCluster cluster;
  private Path table;

  @BeforeEach
  void start() throws Exception {
    table = Files.createDirectory(folder.resolve("t"));
    String options = "-Xmx320m -Ddaybreak.planningBytes=" + (200 << 20);
    cluster =
        new RealCluster(folder.resolve("cluster"), Map.of("DAYBREAK_COORDINATOR_OPTS", options));
    cluster.up("--coordinators", 1, "--workers", 1, "--slots", 1, "--memory", "512m");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void manyWideFooters() throws Exception {
    Path file = folder.resolve("wide.parquet");
    writeParquet(file, 100, 40);
    copy(file, 600, i -> i + ".parquet");

    assertThat(explain()).contains("c1");
  }

  @Test
  void jsonDocumentsThatAreEachOneLongLine() throws Exception {
    String document = "{\"c1\": \"" + "x".repeat(20 << 20) + "\"}";
    copy(Files.writeString(folder.resolve("long.json"), document), 48, i -> i + ".json");

    assertThatThrownBy(this::explain).hasMessageContaining("longer than the limit of 16 MiB");
    assertThat(cluster.client().health().leading()).isTrue();
  }

  @Test
  void largeCommitsOfDatabricks() throws Exception {
    writeParquet(table.resolve("part-0-tid-1000-a-c000.parquet"), 2, 1);
    String name = "\"part-%05d-tid-7-1b4e28ba-2fa1-11d2-883f-0016d3cca427-c000.snappy.parquet\"";
    String commit = "{\"removed\": [" + list(200_000, name::formatted) + "]}";
    copy(Files.writeString(folder.resolve("commit"), commit), 64, i -> "_committed_" + i);

    assertThat(explain()).contains("c1");
  }

  @Test
  void oneTeamsLongPollsLeaveConnectionsForOthers() throws Exception {
    Client operator = cluster.client();
    operator.setDraining("worker-1", true);
    String job = operator.submit(Submission.of("SELECT 1", Map.of(), folder + "/out.csv")).id();
    String red = operator.createToken("red").secret();
    String blue = operator.createToken("blue").secret();
    URI leader = URI.create(operator.health().leader());
    List<Socket> polls = new ArrayList<>();
    try {
      while (!answer(leader, Api.ME, red).contains("Too many requests")) {
        assertThat(polls).hasSizeLessThan(2000);
        for (int i = 0; i < 50; i++) {
          polls.add(send(leader, Api.JOBS + "/" + job + "?wait_ms=30000", red));
        }
      }
      assertThat(answer(leader, Api.ME, blue)).startsWith("HTTP/1.1 200");

      operator.cancel(job);
      while (!answer(leader, Api.ME, red).startsWith("HTTP/1.1 200")) {
        Thread.sleep(10);
      }
    } finally {
      for (Socket poll : polls) {
        poll.close();
      }
    }
  }

  private static Socket send(URI leader, String path, String token) throws IOException {
    var socket = new Socket(leader.getHost(), leader.getPort());
    String head = "GET %s HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n";
    socket.getOutputStream().write(head.formatted(path, token).getBytes(UTF_8));
    return socket;
  }

  private static String answer(URI leader, String path, String token) throws IOException {
    try (Socket socket = send(leader, path, token)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void writeParquet(Path file, int columns, int groups) {
    try (DuckDb duckDb = DuckDb.open(1)) {
      duckDb.execute(
          "COPY (SELECT %s FROM range(%d) r(i)) TO %s (ROW_GROUP_SIZE 2048)"
              .formatted(
                  list(columns, i -> "i // 2048 AS c" + i), 2048 * groups, DuckDb.quote(file)));
    }
  }

  private void copy(Path file, int times, IntFunction<String> name) throws IOException {
    for (int i = 0; i < times; i++) {
      Files.createLink(table.resolve(name.apply(i)), file);
    }
  }

  private String explain() {
    Map<String, TableDefinition> tables = Map.of("t", TableDefinition.of(table.toString()));
    return cluster
        .client()
        .explain(new Explanation.Request("SELECT max(c1) FROM t", tables, Map.of(), null))
        .plan();
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(", "));
  }
}
