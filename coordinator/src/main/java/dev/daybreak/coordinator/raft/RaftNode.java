package dev.daybreak.coordinator.raft;

import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Settings;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Mark;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.WitnessSession;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's member of one generation's Raft group. Thread-safe. */
public final class RaftNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
  private static final long HAND_OVER_MILLIS = 2000;
  private static final long SILENT_MILLIS = 2000;

  /** Ratis could not load the member's files. */
  public static final class Unloadable extends IOException {
    private static final long serialVersionUID = 1;

    private Unloadable(CompletionException e) {
      super("Raft did not load its files: " + e.getMessage(), e);
    }
  }

  private final Generation generation;
  private final LogMachine machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId group;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();

  /** Starts the member, on a disk that {@link RaftDisk#bearsOut} the witness. */
  public RaftNode(
      Member self,
      Generation generation,
      Snapshot base,
      RaftDisk disk,
      NodeCredentials credentials,
      int slowness,
      Runnable onRoleChange)
      throws IOException {
    this.generation = generation;
    machine = new LogMachine(generation, base, onRoleChange);
    group = RaftGroupId.valueOf(disk.raftGroup(generation.group()));
    disk.prepareFor(generation);
    Path folder = Files.createDirectories(disk.folderOf(generation));
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(self.name()))
            .setGroup(
                RaftGroup.valueOf(
                    group, generation.members().stream().map(RaftNode::peer).toList()))
            .setStateMachine(machine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.properties(self, folder, slowness))
            .setParameters(RatisSettings.parameters(credentials.tls()))
            .build();
    RatisSettings.lengthenAppends(server.getProperties());
    try {
      server.start();
      division = server.getDivision(group);
    } catch (CompletionException e) {
      // Ratis loads the files on other threads, and only then opens its port.
      server.close();
      throw new Unloadable(e);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw new IOException("Raft did not start on port %d: %s".formatted(self.raftPort(), e), e);
    }
  }

  private static RaftPeer peer(Member member) {
    return RaftPeer.newBuilder()
        .setId(member.name())
        .setAddress(member.host() + ":" + member.raftPort())
        .build();
  }

  public Generation generation() {
    return generation;
  }

  /** False once Ratis has shut itself down, or has failed to write its log. */
  public boolean isAlive() {
    return division.getInfo().isAlive() && !machine.hasLogFailed();
  }

  /** Whether this member stands for election. */
  public boolean isCandidate() {
    return division.getInfo().isCandidate();
  }

  /** The longest that it waits for a leader, or for votes. */
  public Duration electionWait() {
    return Duration.ofMillis(division.properties().maxRpcTimeoutMs());
  }

  /** From now on it waits for a leader, and for votes, no longer than usual. */
  public void endSlowness() {
    RatisSettings.quicken(division);
  }

  public long term() {
    return division.getInfo().getCurrentTerm();
  }

  /** The version of the job log that this member has applied. */
  public long version() {
    return machine.version();
  }

  /** The epoch in which this member leads, with all earlier entries applied; 0 if it does not. */
  public long leadingEpoch() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term ? generation.epoch(term) : 0;
  }

  /** The member that this one last heard from as leader. */
  public Optional<Member> leader() {
    String name = String.valueOf(division.getInfo().getLeaderId());
    return generation.members().stream().filter(member -> member.name().equals(name)).findAny();
  }

  /** The settings as far as this member has applied the log. */
  public Settings settings() {
    return machine.settings();
  }

  public Snapshot state() {
    return machine.since(0).changes();
  }

  /**
   * Returns once the batch is committed and applied. After a failure it may yet be. Only one batch
   * that has changes may be under way.
   *
   * @param beforeEntry is called for each entry that the batch takes
   */
  public void append(Batch batch, Runnable beforeEntry) throws IOException {
    ByteString bytes = ByteString.copyFrom(Stored.encode(batch));
    if (bytes.size() <= FragmentSizes.WHOLE_BYTES) {
      beforeEntry.run();
      commit(bytes);
      return;
    }
    var sizes = new FragmentSizes();
    for (int from = 0; from < bytes.size(); ) {
      int to = Math.min(from + sizes.next(), bytes.size());
      beforeEntry.run();
      long began = System.nanoTime();
      commit(Fragments.cut(batch.epoch(), bytes, from, to));
      sizes.committedIn(System.nanoTime() - began);
      from = to;
    }
  }

  private void commit(ByteString entry) throws IOException {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(group)
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(entry))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    RaftClientReply reply = server.submitClientRequest(request);
    if (!reply.isSuccess()
        || !reply.getMessage().getContent().equals(LogMachine.APPLIED.getContent())) {
      throw new IOException("Raft did not take it: " + reply.getException());
    }
  }

  /** What has been applied after a version, and which members have all of it on their disks. */
  public WitnessSession.Evidence evidence(long epoch, long version) {
    LogMachine.Applied applied = machine.since(version);
    var mark = new Mark(applied.entry().getTerm(), applied.entry().getIndex());
    Map<String, Mark> marks = new TreeMap<>();
    if (division.getRaftLog().getFlushIndex() >= mark.index()) {
      marks.put(server.getId().toString(), mark);
    }
    while (true) {
      List<String> before = List.copyOf(followerSilences().keySet());
      long[] matched = division.getInfo().getFollowerMatchIndices();
      if (matched == null || leadingEpoch() != epoch) {
        throw new IllegalStateException("This coordinator no longer leads");
      }
      // Ratis gives the indices without names, in an order that changes when it reconnects.
      if (matched.length == before.size()
          && before.equals(List.copyOf(followerSilences().keySet()))) {
        for (int i = 0; i < matched.length; i++) {
          if (matched[i] >= mark.index()) {
            marks.put(before.get(i), mark);
          }
        }
        return new WitnessSession.Evidence(applied.changes(), marks);
      }
    }
  }

  private Map<String, Long> followerSilences() {
    Map<String, Long> millis = new LinkedHashMap<>();
    for (var follower :
        division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList()) {
      millis.put(follower.getId().getId().toStringUtf8(), follower.getLastRpcElapsedTimeMs());
    }
    return millis;
  }

  /** The followers that answer this leader. */
  public List<String> liveFollowers() {
    return followerSilences().entrySet().stream()
        .filter(follower -> follower.getValue() < SILENT_MILLIS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Passes the lead to this follower or any, or else just gives it up. */
  public void handOver(@Nullable String successor) {
    List<String> followers = new ArrayList<>(liveFollowers());
    Collections.shuffle(followers);
    if (successor != null) {
      followers.addFirst(successor);
    }
    if (followers.isEmpty() || !transfer(RaftPeerId.valueOf(followers.getFirst()))) {
      transfer(null);
    }
  }

  private boolean transfer(@Nullable RaftPeerId to) {
    var request =
        new TransferLeadershipRequest(
            client, server.getId(), group, calls.incrementAndGet(), to, HAND_OVER_MILLIS);
    try {
      return server.transferLeadership(request).isSuccess();
    } catch (IOException e) {
      LOG.warn("Could not pass the lead on: {}", e.toString());
      return false;
    }
  }

  @Override
  public void close() {
    try {
      server.close();
    } catch (IOException e) {
      LOG.warn("Ratis did not close cleanly", e);
    }
  }
}
