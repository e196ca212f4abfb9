package dev.daybreak.coordinator.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownDisksTest {
  private static final Path SAMPLE = Path.of("src/test/resources/stored-v2/disks");

  private Path root;
  private Path shared;

  @BeforeEach
  void makeFolders(@TempDir Path temporary) throws IOException {
    root = temporary.toRealPath();
    shared = root.resolve("mnt/shared");
    Files.writeString(Files.createDirectories(shared.resolve("scans")).resolve("a.csv"), "n\n1\n");
    Files.createDirectories(root.resolve("bare/shared"));
  }

  /** Another coordinator each time. */
  private KnownDisks node() {
    var state = new StateFolder(root.resolve("state").toString(), () -> {});
    return new KnownDisks(ObjectStores.fromEnvironment(), state, List.of(shared.toString()));
  }

  /** One that takes these folders for mount points. */
  private KnownDisks nodeWith(Path... mounts) throws IOException {
    Path mountinfo = Files.createTempFile(root, "mountinfo", "");
    Files.write(mountinfo, Stream.of(mounts).map("7 1 7:0 / %s rw"::formatted).toList());
    var state = new StateFolder(root.resolve("state").toString(), () -> {});
    return new KnownDisks(
        ObjectStores.fromEnvironment(), state, List.of(shared.toString()), mountinfo);
  }

  /** As a mount does, this changes neither of the two folders. */
  private void swapDisk() throws IOException {
    Files.move(root.resolve("mnt"), root.resolve("away"));
    Files.move(root.resolve("bare"), root.resolve("mnt"));
    Files.move(root.resolve("away"), root.resolve("bare"));
  }

  private void remember(Sighting... sightings) throws IOException {
    Files.write(
        Files.createDirectories(root.resolve("state")).resolve("disks"),
        Stored.encode(new KnownDisks.Sightings(List.of(sightings))));
  }

  private static void assertMissed(KnownDisks disks, Runnable check) {
    assertThatThrownBy(check::run)
        .hasMessageContaining("Check its mounts")
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.TRY_AGAIN));
    assertThat(disks.takeMiss()).isTrue();
  }

  @Test
  void aBareMountPointIsNoPlaceToReadOrWriteWhateverLiesBelowIt() throws IOException {
    Files.writeString(Files.createDirectory(root.resolve("bare/shared/in")).resolve("stray"), "n");
    node().lookAround();
    swapDisk();
    KnownDisks bare = node();
    bare.lookAround();
    for (String below : List.of("", "/in", "/scans", "/*/a.csv", "/{in,scans}", "/new/out.csv")) {
      assertMissed(bare, () -> bare.requireMounted(shared + below));
    }
    assertMissed(bare, () -> bare.requireMounted("iceberg:" + shared + "/totals"));
    bare.requireMounted("s3://lake/scans");

    swapDisk();
    bare.requireMounted(shared + "/empty", List.of());
    assertThat(bare.takeMiss()).isFalse();
  }

  @Test
  void aNodeThatStartsFirstWithoutTheDiskMisleadsNobody() throws IOException {
    swapDisk();
    node().lookAround();
    swapDisk();
    node().requireMounted(shared + "/empty", List.of());
  }

  @Test
  void aFolderThatIsEmptiedIsAnEmptyTable() throws IOException {
    node().lookAround();
    Files.delete(shared.resolve("scans/a.csv"));
    Files.delete(shared.resolve("scans"));
    node().requireMounted(shared.toString(), List.of());
  }

  @Test
  void aFolderThatIsMadeAnewTakesOutputsAndIsBelievedOnceItHasAFile() throws IOException {
    swapDisk();
    FolderView now = FolderView.of(shared, Path.of("/proc/self/mountinfo"));
    remember(new Sighting(shared.toString(), now.inode() + 1, now.mountDepth(), Instant.EPOCH));
    KnownDisks disks = node();
    disks.requireMounted(shared + "/out.csv");
    assertMissed(disks, () -> disks.requireMounted(shared.toString(), List.of()));
    Files.createFile(shared.resolve("out.csv"));
    disks.requireMounted(shared + "/empty", List.of());
  }

  @Test
  void aDiskBelowATableIsMissedUntilItsMountPointIsRemoved() throws IOException {
    Path year = Files.createDirectory(shared.resolve("scans/year=2025"));
    remember(new Sighting(year.toString(), 1, year.getNameCount(), Instant.EPOCH));
    KnownDisks disks = node();
    for (String place : List.of("/scans", "/scans/year=202?/*.csv", "/scans/year=2025/a.csv")) {
      assertMissed(disks, () -> disks.requireMounted(shared + place));
    }
    disks.requireMounted(shared + "/scans/a.csv");
    Files.delete(year);
    disks.requireMounted(shared + "/scans");
  }

  @Test
  void aMountPointThatWasRemovedCanBeMadeAgainAsAPlainFolder() throws IOException {
    Path gone = shared.resolve("d1");
    remember(new Sighting(gone.toString(), 1, gone.getNameCount(), Instant.EPOCH));
    node().requireMounted(gone + "/out.csv");
    Files.createDirectory(gone);
    node().requireMounted(gone + "/out.csv");
  }

  @Test
  void aMountPointThatWasRemovedAndMadeAgainUnaskedIsAPlainFolder() throws IOException {
    Path gone = shared.resolve("d1");
    remember(new Sighting(gone.toString(), 1, gone.getNameCount(), Instant.EPOCH));
    KnownDisks disks = nodeWith();
    disks.noteMounts(new HashSet<>());
    Files.createDirectory(gone);
    KnownIssue.shows(
        "remade-mount-point-still-blocks",
        "Check its mounts",
        () -> disks.requireMounted(gone + "/out.csv"));
  }

  @Test
  void aBareMountPointOfAContainerIsStillMissedOnceItHasBeenWrittenTo() throws IOException {
    node().lookAround();
    swapDisk();
    KnownDisks bare = node();
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
    // A file system's clock is coarser than the one that dated the sighting.
    Instant noted = Instant.now();
    while (!Files.getLastModifiedTime(shared).toInstant().isAfter(noted)) {
      Files.createTempDirectory(shared, ".upload-");
    }
    KnownIssue.shows(
        "container-remount",
        "Expecting code to raise a throwable",
        () -> assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv")));
  }

  @Test
  void aDiskThatNoNameCanReachIsNotMissed() throws IOException {
    Path archive = Files.createDirectory(shared.resolve("archive"));
    remember(new Sighting(archive.toString(), 1, archive.getNameCount(), Instant.EPOCH));
    var top = new PinnedFile(Files.writeString(shared.resolve("top.csv"), "n").toString(), 1, "");
    KnownDisks disks = node();
    for (String place : List.of("/top.csv", "/*.csv", "/sc*/a.csv")) {
      disks.requireMounted(shared + place, List.of(top));
    }
    for (String place : List.of("", "/*", "/a*/x.csv", "/**/*.csv", "/{archive,scans}")) {
      assertMissed(disks, () -> disks.requireMounted(shared + place));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatNoJobHasUsedIsKnown(boolean empty) throws IOException {
    Path disk = shared.resolve("scans");
    if (empty) {
      Files.delete(disk.resolve("a.csv"));
    }
    nodeWith(disk).noteMounts(new HashSet<>());
    Files.move(disk, root.resolve("unmounted"));
    Files.createDirectory(disk);
    KnownDisks bare = nodeWith();
    bare.lookAround();
    assertThat(bare.takeMiss()).isFalse();
    assertMissed(bare, () -> bare.requireMounted(disk + "/out.csv"));
  }

  @Test
  void oneNodesSightingDoesNotEraseAnothers() throws IOException {
    Path disk = Files.createDirectory(shared.resolve("disk"));
    KnownDisks first = nodeWith(shared.resolve("scans"));
    first.requireMounted(shared + "/scans");
    first.requireMounted(shared + "/scans");
    nodeWith(disk).noteMounts(new HashSet<>());
    first.requireMounted(shared + "/out.csv");
    Files.move(disk, root.resolve("unmounted"));
    Files.createDirectory(disk);
    KnownDisks bare = nodeWith();
    assertMissed(bare, () -> bare.requireMounted(disk + "/out.csv"));
  }

  @Test
  void aMachineThatNeverHadAMountPointDoesNotForgetItsDisk() throws IOException {
    Path disk = shared.resolve("scans");
    Path second = Files.createDirectory(shared.resolve("second"));
    Files.createFile(second.resolve("a.csv"));
    KnownDisks first = nodeWith(shared, disk, second);
    first.lookAround();
    first.noteMounts(new HashSet<>());
    swapDisk();
    Files.move(root.resolve("bare/shared/scans"), disk);
    KnownDisks other = nodeWith(disk);
    assertMissed(other, () -> other.requireMounted(shared + "/*/a.csv"));
    assertMissed(other, () -> other.requireMounted(second.toString(), List.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {".snapshot/daily", "_staging"})
  void aDiskBelowAHiddenFolderIsNoPartOfTheTable(String name) throws IOException {
    Path hidden = Files.createDirectories(shared.resolve("scans").resolve(name));
    remember(new Sighting(hidden.toString(), 1, hidden.getNameCount(), Instant.EPOCH));
    KnownDisks disks = node();
    disks.requireMounted(shared + "/scans");
    disks.requireMounted(shared + "/**/*.csv");
    assertMissed(disks, () -> disks.requireMounted(hidden.toString()));
  }

  @Test
  void aFolderOfMountPointsMayBeEachMachinesOwn() throws IOException {
    Path disk = shared.resolve("scans");
    KnownDisks first = nodeWith(shared, disk);
    first.lookAround();
    first.noteMounts(new HashSet<>());
    swapDisk();
    KnownDisks other = nodeWith(disk);
    assertMissed(other, () -> other.requireMounted(shared + "/*/a.csv"));
    Files.move(root.resolve("bare/shared/scans"), disk);
    other.requireMounted(shared + "/*/a.csv");
  }

  @Test
  void aLinkIntoADiskThatIsMissingIsFollowed() throws IOException {
    Path disk = Files.createDirectory(shared.resolve("disk"));
    remember(new Sighting(disk.toString(), 1, disk.getNameCount(), Instant.EPOCH));
    Files.createSymbolicLink(shared.resolve("scans/current"), Path.of("../disk/t"));
    Files.createSymbolicLink(shared.resolve("loop"), Path.of("loop"));
    KnownDisks disks = node();
    assertMissed(disks, () -> disks.requireMounted(shared + "/scans/current/a.csv"));
    disks.requireMounted(shared + "/loop");
  }

  @Test
  void twoMountsOfOneDiskAreToldApart() {
    MountPoints mounts =
        MountPoints.parse(
            """
            21 1 7:0 /a /t/2025 rw - ext4 /dev/loop0 rw
            22 1 7:0 /b /t/new\\040year rw - ext4 /dev/loop0 rw
            """);
    assertThat(Stream.of("/t/2025/x", "/t/new year", "/t/2024").map(Path::of).map(mounts::of))
        .map(Path::toString)
        .containsExactly("/t/2025", "/t/new year", "/");
  }

  @Test
  void aDiskThatIsMountedOverAKnownFolderTakesItsPlace() {
    var sighting = new Sighting("/mnt/shared", 7, 0, Instant.MAX);
    assertThat(sighting.admits(new FolderView(shared, 2, 2, 0, Instant.EPOCH))).isTrue();
  }

  @Test
  void aDamagedRecordStopsNoCoordinatorAndFailsNoJob() throws IOException {
    Files.write(Files.createDirectory(root.resolve("state")).resolve("disks"), new byte[] {2, 0});
    KnownDisks disks = node();
    disks.lookAround();
    assertThatThrownBy(() -> disks.requireMounted(shared.toString()))
        .hasMessageContaining("damaged")
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.TRY_AGAIN));
  }

  @Test
  void savedSightingsStillMeanTheSame() throws IOException {
    var all = new KnownDisks.Sightings(List.of(new Sighting("/mnt", 2, 1, Instant.EPOCH)));
    assertThat(Stored.decode(Files.readAllBytes(SAMPLE), KnownDisks.Sightings.class))
        .isEqualTo(all);
  }
}
