package dev.daybreak.coordinator.raft;

import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.wire.TlsFiles;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/** How Ratis is set up. */
final class RatisSettings {
  static final SizeInBytes SEGMENT_SIZE = SizeInBytes.valueOf("8MB");
  private static final long ELECTION_MILLIS = 1000;

  private static final SizeInBytes IN_FLIGHT = SizeInBytes.valueOf(FragmentSizes.WHOLE_BYTES);

  /** A follower that catches up gets 4 MiB at once, which takes this long at 32 KiB/s. */
  private static final long APPEND_MILLIS = 128_000;

  static final long SNAPSHOT_EVERY_ENTRIES = 1024;
  private static final String PEER_SERVICE = "ratis.grpc.RaftServerProtocolService";

  static {
    Thread.UncaughtExceptionHandler own = Thread.getDefaultUncaughtExceptionHandler();
    // Otherwise a port that is taken ends the process with no word of the cause.
    ExitUtils.disableSystemExit();
    // That call has put Ratis's handler in its place, which would let a half-dead node live on.
    Thread.setDefaultUncaughtExceptionHandler(own);
  }

  private RatisSettings() {}

  /** An election's longest wait is multiplied by {@code slowness}. Heartbeats keep their pace. */
  static RaftProperties properties(Member self, Path folder, int slowness) {
    var p = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(p, List.of(folder.toFile()));
    GrpcConfigKeys.Server.setHost(p, self.host());
    GrpcConfigKeys.Server.setPort(p, self.raftPort());

    RaftServerConfigKeys.Rpc.setTimeoutMin(p, millis(500));
    RaftServerConfigKeys.Rpc.setTimeoutMax(p, millis(ELECTION_MILLIS * slowness));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(p, millis(200));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(p, millis(600L * slowness));
    RaftServerConfigKeys.Rpc.setRequestTimeout(p, millis(Math.max(3000, 1000L * slowness)));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(p, millis(1500));
    // By default a member that was away is tried only every five seconds.
    p.set(RaftServerConfigKeys.Log.Appender.RETRY_POLICY_KEY, "1ms,10, 200ms,2000000000");
    RaftServerConfigKeys.setCloseThreshold(p, TimeDuration.valueOf(3650, TimeUnit.DAYS));

    // Invariant: what is on its way to a follower crosses a slow link within the wait for a
    // heartbeat, however much that follower lacks. Heartbeats queue behind it on the link.
    GrpcConfigKeys.setFlowControlWindow(p, IN_FLIGHT);
    // The thread that sends heartbeats would wait for room in that window for a second append.
    GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(p, 1);
    // It sends none during a snapshot, whose chunks stand in for them. Each has a timeout too.
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(p, IN_FLIGHT);

    // Otherwise a follower chains its appends, and after one has failed it refuses all later ones.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(p, false);

    // Logging the commit index would cost a second sync for each batch.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(p, false);

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(p, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(p, SNAPSHOT_EVERY_ENTRIES);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(p, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(p, 2);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(p, true);
    RaftServerConfigKeys.Log.setSegmentSizeMax(p, SEGMENT_SIZE);
    return p;
  }

  /**
   * An append that times out is sent again, behind itself. Ratis has one timeout for all requests,
   * but appenders read it as a term begins, and votes and hand-overs as the server is built. So
   * call this after that.
   */
  static void lengthenAppends(RaftProperties ofServer) {
    RaftServerConfigKeys.Rpc.setRequestTimeout(ofServer, millis(APPEND_MILLIS));
  }

  /**
   * Takes back the slowness of a running member. Ratis has no call for that, and to start it again
   * would cost a leader its term, or the pool its majority.
   */
  static void quicken(RaftServer.Division member) {
    try {
      Field longest = member.properties().getClass().getDeclaredField("rpcTimeoutMax");
      longest.setAccessible(true);
      longest.set(member.properties(), millis(ELECTION_MILLIS));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("This version of Ratis keeps its timeout elsewhere", e);
    }
  }

  static Parameters parameters(@Nullable TlsFiles tls) {
    var parameters = new Parameters();
    // Ratis also serves clients and administrators, and would tell anyone the group's id.
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters, (server, _) -> server.intercept(new PeersOnly()));
    if (tls != null) {
      GrpcConfigKeys.TLS.setConf(
          parameters,
          new GrpcTlsConfig(
              tls.key().toFile(), tls.certificate().toFile(), tls.authority().toFile(), true));
    }
    return parameters;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }

  private static final class PeersOnly implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (PEER_SERVICE.equals(call.getMethodDescriptor().getServiceName())) {
        return next.startCall(call, headers);
      }
      call.close(Status.PERMISSION_DENIED, new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }
}
