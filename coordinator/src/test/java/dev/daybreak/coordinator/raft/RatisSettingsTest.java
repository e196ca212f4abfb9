package dev.daybreak.coordinator.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.witness.Member;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2CodecUtil;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RatisSettingsTest {
  private static final RaftGroupId GROUP = RaftGroupId.randomId();
  private static final RaftPeer FOLLOWER = RaftPeer.newBuilder().setId("follower").build();

  /** It has no address: the test speaks for it. */
  private static final RaftPeer LEADER = RaftPeer.newBuilder().setId("leader").build();

  @Test
  void aFollowerTakesEntriesAfterAnAppendHasFailed(@TempDir Path folder) throws IOException {
    var fails = new AtomicBoolean(true);
    var machine =
        new BaseStateMachine() {
          @Override
          public TransactionContext startTransaction(LogEntryProto entry, RaftPeerRole role) {
            if (fails.getAndSet(false)) {
              throw new IllegalStateException("a passing fault");
            }
            return super.startTransaction(entry, role);
          }
        };
    try (RaftServer server = follower(machine, folder, 1)) {
      server.start();
      assertThatThrownBy(() -> server.appendEntries(firstEntry()))
          .hasStackTraceContaining("a passing fault");
      assertThat(server.appendEntries(firstEntry()).getResult())
          .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
      assertThat(server.getDivision(GROUP).getRaftLog().getNextIndex()).isOne();
    }
  }

  @Test
  void aLongWaitForVotesLastsUntilItIsEnded(@TempDir Path folder) throws Exception {
    try (RaftServer server = follower(new BaseStateMachine(), folder, 16)) {
      server.start();
      server.appendEntries(firstEntry());
      assertThat(longestElectionMillis(server.getDivision(GROUP))).isBetween(12_000L, 16_000L);
      RatisSettings.quicken(server.getDivision(GROUP));
      assertThat(longestElectionMillis(server.getDivision(GROUP))).isLessThanOrEqualTo(1000);
    }
  }

  @Test
  void ratisSendsNoEntriesAgainWhileTheyMayBeCrossingASlowLink() {
    var settings = RatisSettings.properties(new Member("a", "127.0.0.1", 0, 0, 0), Path.of("a"), 1);
    RatisSettings.lengthenAppends(settings);
    assertThat(
            RaftServerConfigKeys.Rpc.requestTimeout(settings).toLong(TimeUnit.SECONDS) * (32 << 10))
        .isGreaterThanOrEqualTo(
            RaftServerConfigKeys.Log.Appender.bufferByteLimit(settings).getSize());
  }

  @Test
  void whatTwoFollowersLetALeaderSendCrossesASlowLinkBeforeAnElection(@TempDir Path folder)
      throws IOException {
    try (RaftServer server = follower(new BaseStateMachine(), folder, 1)) {
      server.start();
      var settings = server.getProperties();
      long bytesPerMilli = 600 / 8;
      long each =
          RaftServerConfigKeys.Rpc.timeoutMin(settings).toLong(TimeUnit.MILLISECONDS)
              * bytesPerMilli
              / 2;
      assertThat(windowOf(server)).isLessThan(each);
      assertThat(RaftServerConfigKeys.Log.Appender.snapshotChunkSizeMax(settings).getSize())
          .isLessThan(each);
      assertThat(GrpcConfigKeys.Server.leaderOutstandingAppendsMax(settings)).isOne();
    }
  }

  /** The bytes that a stream may send before the server has read any, as its HTTP/2 announces. */
  private static long windowOf(RaftServer server) throws IOException {
    int port = server.getServerRpc().getInetSocketAddress().getPort();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
      int length = ByteBuffer.wrap(socket.getInputStream().readNBytes(9)).getInt() >>> 8;
      var settings = ByteBuffer.wrap(socket.getInputStream().readNBytes(length));
      while (settings.getChar() != Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE) {
        var _ = settings.getInt();
      }
      return settings.getInt();
    }
  }

  private static RaftServer follower(BaseStateMachine machine, Path folder, int slowness)
      throws IOException {
    return RaftServer.newBuilder()
        .setServerId(FOLLOWER.getId())
        .setGroup(RaftGroup.valueOf(GROUP, FOLLOWER, LEADER))
        .setStateMachine(machine)
        .setOption(RaftStorage.StartupOption.RECOVER)
        .setProperties(
            RatisSettings.properties(
                new Member("follower", "127.0.0.1", 0, 0, 0), folder, slowness))
        .build();
  }

  /** Ratis has no public way to draw the wait, and a test may not time it. */
  private static long longestElectionMillis(RaftServer.Division member) throws Exception {
    Method draw = member.getClass().getDeclaredMethod("getRandomElectionTimeout");
    draw.setAccessible(true);
    long longest = 0;
    for (int i = 0; i < 1000; i++) {
      longest =
          Math.max(longest, ((TimeDuration) draw.invoke(member)).toLong(TimeUnit.MILLISECONDS));
    }
    return longest;
  }

  private static AppendEntriesRequestProto firstEntry() {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(LEADER.getId().toByteString())
                .setReplyId(FOLLOWER.getId().toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP.toByteString())))
        .setLeaderTerm(1)
        .setLeaderCommit(-1)
        .addEntries(
            LogEntryProto.newBuilder()
                .setTerm(1)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.randomId().toByteString())))
        .build();
  }
}
