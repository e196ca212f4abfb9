package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.disks.AllowedFolders;
import dev.daybreak.coordinator.disks.DiskMarking;
import dev.daybreak.coordinator.disks.SharedDisks;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shared disk goes and comes back. Folders that change places stand in for the mounts. */
class RemountTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  private Path root;
  private Path disk;
  private StateFolder state;
  private SharedDisks disks;
  private int mounts;

  @BeforeEach
  void makeDisk(@TempDir Path temporary) throws IOException {
    root = temporary.toRealPath();
    disk = root.resolve("lake/disk");
    Files.createDirectories(disk);
    Files.createFile(Files.createDirectory(root.resolve("unmounted")).resolve("a.csv"));
    state = new StateFolder(root.resolve("state").toString(), () -> {});
    Path lake = root.resolve("lake");
    var allowed = new AllowedFolders(List.of(lake), Map.of(lake, DiskMarking.mark(lake)));
    disks = new SharedDisks(store, state, allowed, root.resolve("mountinfo"));
    mount();
    Files.writeString(lake.resolve(".disk.daybreak-disk"), DiskMarking.mark(disk));
  }

  private void mount() {
    swap("bare", "unmounted", "%d 1 7:0 / %s rw".formatted(++mounts, disk));
  }

  private void unmount() {
    swap("unmounted", "bare", "");
  }

  private void swap(String out, String in, String mountinfo) {
    try {
      Files.move(disk, root.resolve(out));
      Files.move(root.resolve(in), disk);
      Files.writeString(root.resolve("mountinfo"), mountinfo);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T unmounted(Supplier<T> call) {
    unmount();
    try {
      return call.get();
    } finally {
      mount();
    }
  }

  private World world(ObjectStore leaderStore) {
    return new World(
        new BlockingCalls(leaderStore, state, new FakePlanning(), _ -> {}, disks), store);
  }

  @Test
  void whicheverCallMeetsTheBareMountPointTheTableIsWhole() {
    for (int moment = 0, calls = 1; moment < calls; moment++) {
      String table = IcebergUrl.of(disk + "/table" + moment);
      FakeTable.append(store, table, "old");
      int target = moment;
      var made = new AtomicInteger();
      World world =
          world(
              FaultyStore.of(
                  store,
                  (_, url, real) ->
                      url.startsWith(disk.toString()) && made.getAndIncrement() == target
                          ? unmounted(real)
                          : real.get()));
      var append = new TableWrite(TableWrite.Mode.APPEND, List.of());
      world.submit(JOB, World.job(table).writing(append), null);
      world.settle();
      assertThat(world.status(JOB).state()).as("at call %d", moment).isEqualTo(JobState.SUCCEEDED);
      assertThat(FakeTable.jobsIn(store, table)).containsExactly(JOB, "old");
      calls = made.get();
    }
    assertThat(mounts).isGreaterThan(10);
  }

  @Test
  void aListingThatMayHavePassedTheBareMountPointIsNotBelieved() {
    String table = root + "/lake";
    assertThatThrownBy(
            () -> disks.reading(List.of(table), null, () -> unmounted(() -> store.list(table, 10))))
        .hasMessageContaining("was unmounted");
  }

  @ParameterizedTest
  @CsvSource({"true,", "false,INPUT_CHANGED"})
  void aReaderWaitsForItsDiskAndFailsOnlyIfItsFileIsNotThere(boolean there, String error) {
    World world = world(store);
    world.workerIsUp(false);
    var tables = Map.of("t", TableDefinition.of(disk + "/a.csv"));
    String output = root + "/out.csv";
    var job =
        new Submission("FROM t", tables, Map.of(), output, false, "a", null, null, null, List.of());
    world.submit(JOB, job, null);
    world.runUntil(() -> world.logged(JOB).query() != null);
    unmount();
    world.worker.lacksInput(true);
    world.workerIsUp(true);
    world.runUntil(() -> world.micros() > 100_000_000);
    assertThat(world.status(JOB).reason()).contains("does not see the disk");
    mount();
    world.worker.lacksInput(!there);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isEqualTo(error);
    assertThat(Files.exists(root.resolve("out.csv"))).isEqualTo(there);
  }

  @ParameterizedTest
  @CsvSource({"mounted,SUCCEEDED", "deleted,FAILED", "cancelled,CANCELLED"})
  void aFileThatTheLeaderSeesWaitsForTheWorkersDisks(String then, JobState end) throws IOException {
    World world = world(store);
    Path file = disk.resolve("a.csv");
    world.worker.lacksInput(file);
    var tables = Map.of("t", TableDefinition.of(file.toString()));
    var pins = Map.of("local", file.toString());
    String output = root + "/out.csv";
    var job =
        new Submission("FROM t", tables, pins, output, false, "a", null, null, null, List.of());
    world.submit(JOB, job, null);
    world.runUntil(() -> world.micros() > 100_000_000 || world.logged(JOB).ending() != null);
    assertThat(world.logged(JOB).ending()).isNull();
    world.runUntil(() -> String.valueOf(world.status(JOB).reason()).contains("No worker finds"));
    switch (then) {
      case "mounted" -> world.worker.lacksInput(false);
      case "deleted" -> Files.delete(file);
      default -> world.answerTo(world.askToCancel(JOB));
    }
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(end);
  }

  @Test
  void anAcceptedJobWaitsUntilItsDiskIsMarked() throws IOException {
    Path marker = root.resolve("lake/.disk.daybreak-disk");
    Files.delete(marker);
    World world = world(store);
    world.submit(JOB, World.job(disk + "/out.csv"), null);
    world.runUntil(() -> world.micros() > 100_000_000);
    assertThat(world.status(JOB).reason()).contains("daybreak disk mark " + disk);
    Files.writeString(marker, DiskMarking.mark(disk));
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void soDoesAFileOfDeletes() {
    World world = world(store);
    Path file = disk.resolve("a.csv");
    world.worker.lacksInput(file);
    var pins = Map.of("local", file.toString(), "deletes", "");
    String output = root + "/out.csv";
    var job =
        new Submission("FROM t", Map.of(), pins, output, false, "a", null, null, null, List.of());
    world.submit(JOB, job, null);
    world.runUntil(() -> world.micros() > 100_000_000 || world.logged(JOB).ending() != null);
    world.worker.lacksInput(false);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"disk", "disk/a.csv"})
  void aTableWithALinkToTheDiskIsNeitherPinnedNorFailedWithoutIt(String target) throws IOException {
    Path table = Files.createDirectory(root.resolve("lake/table"));
    Files.createSymbolicLink(table.resolve("old"), disk.resolveSibling(target));
    var calls = new BlockingCalls(store, state, new FakePlanning(), _ -> {}, disks);
    var job =
        Submission.of("FROM t", Map.of("t", TableDefinition.of(table.toString())), root + "/o.csv");
    var cause = new BlockingCall.Failed(ErrorCode.INPUT_CHANGED, "No worker finds it.");
    var see = new BlockingCall.SeeDisks(JOB, List.of(table.toString()), null, 0, cause);
    unmount();
    assertThatThrownBy(() -> calls.compile(job, Instant.EPOCH, null))
        .hasMessageContaining("does not see the disk");
    assertThat(calls.run(see)).asString().contains("does not see the disk");
    mount();
    assertThat(calls.run(see)).isEqualTo(new BlockingCall.DisksSeen());
    assertThatThrownBy(
            () ->
                disks.reading(
                    see.places(), null, () -> unmounted(() -> store.list(table + "/", 9))))
        .hasMessageContaining("was unmounted");
  }

  @Test
  void aJobThatIsCancelledMeanwhileIsSweptOnceTheDiskIsBack() {
    String output = disk + "/out.csv";
    World world = world(store);
    world.workerIsUp(false);
    world.submit(JOB, World.job(output), null);
    world.runUntil(() -> world.logged(JOB).upload().id() != null);
    unmount();
    world.answerTo(world.askToCancel(JOB));
    world.runUntil(() -> world.micros() > 2 * Commit.LATE_CALL_MICROS);
    assertThat(disks.takeMiss()).isFalse();
    mount();
    world.settle();
    assertThat(store.listUploads(output)).isEmpty();
  }
}
