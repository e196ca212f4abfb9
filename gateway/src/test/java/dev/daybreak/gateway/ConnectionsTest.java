package dev.daybreak.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.client.Client;
import dev.daybreak.plan.ErrorCode;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.hive.service.rpc.thrift.TOperationHandle;
import org.apache.hive.service.rpc.thrift.TOperationType;
import org.apache.hive.service.rpc.thrift.TSessionHandle;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The expiry of idle sessions, by a clock that the test moves. No request is sent. */
@Timeout(60)
class ConnectionsTest {
  private static final int BYTES_OF_TEAM = 1000;
  private static final Duration EIGHT_HOURS = Duration.ofHours(8);

  private final AtomicLong nanos = new AtomicLong();
  private final Connections connections =
      new Connections(
          16L * BYTES_OF_TEAM, nanos::get, Duration.ofMillis(1), each -> each.has("revoked"));
  private final Login login =
      new Login(
          "token", "shop", new Client(List.of("http://127.0.0.1:0"), "token", null, Duration.ZERO));

  @AfterEach
  void close() {
    connections.close();
  }

  @Test
  void aClosedStatementIsNotKept() {
    Connection connection = connections.open(login, null);
    UUID id = connection.start("SELECT 1", _ -> Result.NONE);
    var operation = new WeakReference<>(connection.get(id));
    connection.close(id);
    for (int tries = 0; tries < 200 && !operation.refersTo(null); tries++) {
      System.gc();
      LockSupport.parkNanos(50_000_000);
    }
    assertThat(operation.get()).isNull();
    connection.close();
  }

  @Test
  void aSessionExpiresEightHoursAfterItsLastUse() {
    Connection idle = connections.open(login, null);
    Connection used = connections.open(login, null);
    pass(EIGHT_HOURS.minusSeconds(1));
    assertThat(use(used)).isSameAs(used);

    pass(Duration.ofSeconds(1));
    assertThatThrownBy(() -> use(idle)).hasMessageContaining("has expired");
    assertThat(use(used)).isSameAs(used);

    pass(EIGHT_HOURS);
    assertThatThrownBy(() -> use(used)).hasMessageContaining("has expired");
  }

  @Test
  void aStatementLivesWhileItIsPolledAndIsCancelledOnceAbandoned() {
    Connection connection = connections.open(login, null);
    var turn = new CompletableFuture<String>();
    UUID id = connection.start("", run -> run.execute(turn.join()));
    Operation operation = connection.get(id);
    var handle = new TOperationHandle(Handles.of(id), TOperationType.EXECUTE_STATEMENT, true);
    for (int poll = 0; poll < 3; poll++) {
      pass(Duration.ofHours(7));
      assertThat(connections.holding(handle, login)).isSameAs(connection);
    }

    pass(EIGHT_HOURS);
    assertThatThrownBy(() -> connections.holding(handle, login))
        .hasMessageContaining("no such operation");
    turn.complete("INSERT INTO log VALUES (1)");
    assertThat(operation.await(Duration.ofSeconds(30))).isTrue();
    assertThat(operation.failure()).matches(failure -> failure.is(ErrorCode.CANCELLED));
  }

  @Test
  void expiryGivesBackTheTeamsPlacesAndMemory() {
    for (int night = 0; night < 2; night++) {
      Connection large = connections.open(login, null);
      SharedSession.Call call = large.session.begin();
      call.adopt(call.session(), "s".repeat(BYTES_OF_TEAM), List.of(), _ -> "");
      assertThatThrownBy(() -> large.hold(1)).hasMessageContaining("too much");
      for (int i = 1; i < Connections.MAX_OF_TEAM; i++) {
        var _ = connections.open(login, null);
      }
      assertThatThrownBy(() -> connections.open(login, null)).hasMessageContaining("of one team");
      pass(EIGHT_HOURS);
    }
  }

  @Test
  void sessionsExpireInTheBackground() throws InterruptedException {
    connections.expireInBackground();
    for (int night = 0; night < 2; night++) {
      var _ = connections.open(login, null);
      assertThat(connections.loginWith("token")).contains(login);
      nanos.addAndGet(EIGHT_HOURS.toNanos());
      while (connections.loginWith("token").isPresent()) {
        Thread.sleep(1);
      }
    }
  }

  @Test
  void aRevokedTokenGivesUpItsSessionsAndSockets() throws IOException {
    var revoked = new Login("revoked", login.team(), login.client());
    try (var socket = new Socket()) {
      Connection kept = connections.open(login, null);
      var _ = connections.watch(socket, revoked);
      for (int i = 1; i < Connections.MAX_OF_TEAM; i++) {
        var _ = connections.open(revoked, null);
      }

      var _ = connections.open(login, null);
      assertThat(connections.loginWith("revoked")).isEmpty();
      assertThat(socket.isClosed()).isTrue();
      assertThat(use(kept)).isSameAs(kept);
    }
  }

  private void pass(Duration time) {
    nanos.addAndGet(time.toNanos());
    connections.closeIdle();
  }

  private Connection use(Connection connection) {
    return connections.get(new TSessionHandle(Handles.of(connection.id)), login);
  }
}
