package dev.daybreak.bench.faults;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.bench.faults.StoreProxy.Mishap;
import dev.daybreak.cli.io.ClusterFile.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Injects faults in rounds: one to three that overlap, a wait, and then all are healed. The seed
 * fixes the faults and their order, though not what the cluster is doing when they fall.
 */
final class Saboteur implements Weather {
  private enum Harm {
    KILL,
    WIPE,
    OLD_DISK,
    DAMAGED_DISK,
    /** The disk goes while the process runs on. */
    LIVE_WIPE,
    PAUSE
  }

  private enum Victim {
    WORKER,
    ALL_WORKERS,
    LEADER,
    FOLLOWER,
    LEADER_AND_FOLLOWER,
    ALL_COORDINATORS,
    EVERY_NODE
  }

  private enum Damage {
    CORRUPT,
    TRUNCATE,
    DELETE
  }

  /** Each as often as it is listed. */
  private static final List<Victim> VICTIMS =
      List.of(
          Victim.WORKER,
          Victim.WORKER,
          Victim.WORKER,
          Victim.WORKER,
          Victim.WORKER,
          Victim.WORKER,
          Victim.WORKER,
          Victim.ALL_WORKERS,
          Victim.LEADER,
          Victim.LEADER,
          Victim.LEADER,
          Victim.LEADER,
          Victim.FOLLOWER,
          Victim.FOLLOWER,
          Victim.LEADER_AND_FOLLOWER,
          Victim.ALL_COORDINATORS,
          Victim.EVERY_NODE);

  private static final List<Double> SPOILED_SHARES = List.of(0.05, 0.2, 0.5, 1.0);
  private static final int MOST_AT_ONCE = 3;
  private static final int MOST_GAP_MS = 1_500;
  private static final int MOST_HOLD_MS = 7_000;
  private static final int LONG_HOLD_MS = 20_000;
  private static final int LONG_HOLD_ONE_IN = 12;
  private static final int MOST_CALM_MS = 4_000;

  private static final int KILLS_IN_A_ROW = 5;
  private static final int MOST_LIFE_MS = 400;

  private final Machines machines;
  private final StoreProxy store;
  private final History history;
  private final Random seeds;

  /** These come on top of a round's other faults. */
  private final Random deceptions;

  private boolean crashedTonight;

  Saboteur(Machines machines, StoreProxy store, History history, long seed)
      throws IOException, InterruptedException {
    this.machines = machines;
    this.store = store;
    this.history = history;
    this.seeds = new Random(seed);
    this.deceptions = new Random(new SplittableRandom(seed).nextLong());
    for (Node node : machines.all()) {
      machines.copyDisk(node);
    }
  }

  @Override
  public void round() throws IOException, InterruptedException {
    Random random = new Random(seeds.nextLong());
    Thread.sleep(random.nextInt(MOST_CALM_MS));
    machines.copyDisk(pick(machines.all(), random));
    for (int left = 1 + random.nextInt(MOST_AT_ONCE); left > 0; left--) {
      Thread.sleep(random.nextInt(MOST_GAP_MS));
      switch (random.nextInt(24)) {
        case 0, 1, 2, 3, 4, 5, 6, 7 -> spoilStore(Mishap.FAILURES, random);
        case 8 -> killWorkersAgainAndAgain(random);
        case 9, 10 -> crashWorker(random);
        default -> harm(pick(List.of(Harm.values()), random), pick(VICTIMS, random), random);
      }
    }
    if (deceptions.nextBoolean()) {
      spoilStore(Mishap.DECEPTIONS, deceptions);
    }
    Thread.sleep(
        random.nextInt(LONG_HOLD_ONE_IN) == 0 ? LONG_HOLD_MS : random.nextInt(MOST_HOLD_MS));
    // Young runs are in memory. There are most files when a fault has held their jobs up.
    if (random.nextBoolean()) {
      Damage damage = pick(List.of(Damage.values()), random);
      int damaged = damageHalf(machines.workerFiles(), damage, random.nextLong());
      if (damaged > 0) {
        history.add(new Fact.Injected(damage + " FILES", damaged + " files"));
      }
    }
    heal();
  }

  @Override
  public void linger() throws IOException, InterruptedException {
    Random random = new Random(seeds.nextLong());
    Thread.sleep(random.nextInt(MOST_CALM_MS));
    history.add(new Fact.Note("lasting faults"));
    crashedTonight = false;
    List<Harm> harms = List.of(Harm.WIPE, Harm.PAUSE);
    for (int left = random.nextInt(machines.all(Role.WORKER).size()); left > 0; left--) {
      harm(pick(harms, random), Victim.WORKER, random);
    }
    harm(pick(harms, random), pick(List.of(Victim.LEADER, Victim.FOLLOWER), random), random);
  }

  @Override
  public void heal() throws IOException, InterruptedException {
    store.heal();
    history.add(new Fact.Note("healing"));
    machines.heal();
    history.add(new Fact.Note("healed"));
  }

  private void spoilStore(List<Mishap> mishaps, Random random) {
    Mishap mishap = pick(mishaps, random);
    double share = pick(SPOILED_SHARES, random);
    store.spoil(mishap, share);
    history.add(new Fact.Injected("STORE " + mishap, "share " + share));
  }

  /** Each time soon after they have joined, so that the same splits are present at every death. */
  private void killWorkersAgainAndAgain(Random random) throws IOException, InterruptedException {
    history.add(new Fact.Injected("KILL ALL_WORKERS AGAIN AND AGAIN", KILLS_IN_A_ROW + " times"));
    // Nodes that restart wait for a leader, and so for the store.
    heal();
    for (int kill = 0; kill < KILLS_IN_A_ROW; kill++) {
      Thread.sleep(random.nextInt(MOST_LIFE_MS));
      machines.kill(machines.all(Role.WORKER));
      machines.heal();
    }
  }

  private void crashWorker(Random random) throws IOException, InterruptedException {
    Node worker = pick(machines.all(Role.WORKER), random);
    // A second crash could meet the same split, whose job may then be right to fail.
    if (!crashedTonight) {
      crashedTonight = true;
      history.add(new Fact.Injected("CRASH WORKER", worker.name()));
      machines.crash(worker);
    }
  }

  private void harm(Harm harm, Victim victim, Random random)
      throws IOException, InterruptedException {
    List<Node> nodes = choose(victim, random.nextInt(Integer.MAX_VALUE));
    Damage damage = pick(List.of(Damage.values()), random);
    long seed = random.nextLong();
    String names = nodes.stream().map(Node::name).toList().toString();
    history.add(
        new Fact.Injected(
            harm + " " + victim, harm == Harm.DAMAGED_DISK ? names + " " + damage : names));
    if (harm != Harm.PAUSE && harm != Harm.LIVE_WIPE) {
      machines.kill(nodes);
    }
    for (Node node : nodes) {
      switch (harm) {
        case KILL -> {}
        case WIPE -> machines.wipe(node);
        case OLD_DISK -> machines.restoreDisk(node);
        case DAMAGED_DISK -> damageHalf(machines.files(node), damage, seed);
        case LIVE_WIPE -> machines.wipeUnder(node);
        case PAUSE -> machines.pause(node);
      }
    }
  }

  private List<Node> choose(Victim victim, int dice) {
    List<Node> workers = machines.all(Role.WORKER);
    List<Node> coordinators = machines.all(Role.COORDINATOR);
    return switch (victim) {
      case WORKER -> List.of(workers.get(dice % workers.size()));
      case ALL_WORKERS -> workers;
      case LEADER -> leaderThenFollower(coordinators, dice).subList(0, 1);
      case FOLLOWER -> leaderThenFollower(coordinators, dice).subList(1, 2);
      case LEADER_AND_FOLLOWER -> leaderThenFollower(coordinators, dice);
      case ALL_COORDINATORS -> coordinators;
      case EVERY_NODE -> machines.all();
    };
  }

  /** While there is no leader, any coordinator stands for it. */
  private List<Node> leaderThenFollower(List<Node> coordinators, int dice) {
    Node leader = machines.leader().orElse(coordinators.get(dice % coordinators.size()));
    List<Node> followers = coordinators.stream().filter(node -> !node.equals(leader)).toList();
    return List.of(leader, followers.get(dice % followers.size()));
  }

  /** Returns how many it damaged. */
  private static int damageHalf(List<Path> files, Damage damage, long seed) throws IOException {
    Random random = new Random(seed);
    int damaged = 0;
    for (Path file : files) {
      damaged += random.nextBoolean() && damage(file, damage, random) ? 1 : 0;
    }
    return damaged;
  }

  private static boolean damage(Path file, Damage damage, Random random) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      long size = channel.size();
      if (size == 0) {
        return false;
      }
      long at = random.nextLong(size);
      switch (damage) {
        case DELETE -> Files.delete(file);
        case TRUNCATE -> channel.truncate(at);
        case CORRUPT -> {
          ByteBuffer one = ByteBuffer.allocate(1);
          channel.read(one, at);
          one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
          channel.write(one.rewind(), at);
        }
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
