package dev.daybreak.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.daybreak.api.Api;
import dev.daybreak.api.TokenSeal;
import dev.daybreak.cli.io.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs the everyday commands against a stand-in on loopback, so that the JVM can record the classes
 * that they load. Only {@code bin/make-caches} runs this.
 */
public final class Rehearsal {
  private static final String JOB =
      """
      {"id": "j", "team": "t", "state": "succeeded", "output": "o", "slot_s": {},
       "submitted_at": "2026-01-01T00:00:00Z", "finished_at": "2026-01-01T00:00:01Z"}""";
  private static final String DETAIL =
      """
      {"status": %s, "submission": {"tables": {"t": {"path": "p"}}}, "time": {},
       "profile": {"plan": "", "stages": [{"label": "", "plan": ""}]}}"""
          .formatted(JOB);
  private static final String NODES =
      """
      [{"name": "w", "role": "worker", "state": "up", "address": ""}]""";

  private static final String TOKEN = "rehearsal";

  private Rehearsal() {}

  public static void main(String[] args) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", Rehearsal::answer);
    server.start();
    Path cluster = Files.createTempFile("daybreak", ".json");
    try {
      String url = "http://localhost:" + server.getAddress().getPort();
      Api.JSON.writeValue(
          cluster, new ClusterFile(ClusterFile.VERSION, List.of(url), TOKEN, null, List.of()));
      String at = "--cluster=" + cluster;
      Main.run("submit", at, "/dev/null", "--table=t=t", "--output=o", "--deadline=6:00", "--wait");
      Main.run("status", at, "j");
      Main.run("status", at, "j", "--json");
      Main.run("nodes", at, "--json");
      Main.run("jobs", at);
      Main.run("--help");
    } finally {
      server.stop(0);
      Files.delete(cluster);
    }
  }

  private static String proof(HttpExchange exchange) {
    String digest = TokenSeal.digest(TOKEN.getBytes(StandardCharsets.UTF_8));
    String nonce = exchange.getRequestURI().toString().replaceFirst(".*nonce=", "");
    return Api.JSON.writeValueAsString(
        TokenSeal.Proof.of(digest, "", exchange.getLocalAddress().getPort(), nonce));
  }

  private static void answer(HttpExchange exchange) throws IOException {
    String jobs = "{\"jobs\": [" + JOB + "]}";
    String reply =
        switch (exchange.getRequestURI().getPath()) {
          case Api.PROOF -> proof(exchange);
          case Api.NODES -> NODES;
          case Api.WATCH -> jobs;
          case Api.JOBS -> exchange.getRequestMethod().equals("GET") ? jobs : JOB;
          case null, default -> DETAIL;
        };
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(reply.getBytes(StandardCharsets.UTF_8));
    }
  }
}
