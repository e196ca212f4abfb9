package dev.daybreak.coordinator.disks;

import static dev.daybreak.coordinator.disks.MountPoints.Scope.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Grants;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** One that takes these folders for mount points, mounted in this order. */
  private KnownDisks nodeWith(Path... mounts) throws IOException {
    return nodeReading(Files.write(Files.createTempFile(root, "mountinfo", ""), tableOf(mounts)));
  }

  private static List<String> tableOf(Path... mounts) {
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < mounts.length; i++) {
      int parent = i - 1;
      while (parent >= 0 && !mounts[i].startsWith(mounts[parent])) {
        parent--;
      }
      lines.add("%d %d 7:0 / %s rw".formatted(i + 2, parent + 2, mounts[i]));
    }
    return lines;
  }

  private KnownDisks nodeReading(Path mountinfo) {
    var state = new StateFolder(root.resolve("state").toString(), () -> {});
    return new KnownDisks(
        ObjectStores.fromEnvironment(), state, List.of(shared.toString()), false, mountinfo);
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
    disks.requireMounted(gone + "/out.csv");
  }

  @Test
  void aBareMountPointOfAContainerIsStillMissedOnceItHasBeenWrittenTo() throws IOException {
    node().lookAround();
    swapDisk();
    KnownDisks bare = node();
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
    writeTo(shared);
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
  }

  /** A file system's clock is coarser than the one that dates a sighting. */
  private static void writeTo(Path folder) throws IOException {
    Instant noted = Instant.now();
    while (!Files.getLastModifiedTime(folder).toInstant().isAfter(noted)) {
      Files.createTempDirectory(folder, ".upload-");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noStrayFileMakesTheMountUnderADiskPassForIt(boolean empty) throws IOException {
    if (empty) {
      Files.delete(shared.resolve("scans/a.csv"));
    }
    nodeWith(shared, shared).lookAround();
    swapDisk();
    Files.createFile(shared.resolve("stray.csv"));
    writeTo(shared);
    KnownDisks bare = nodeWith(shared);
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
    swapDisk();
    nodeWith(shared, shared).requireMounted(shared + "/out.csv");
    nodeWith(shared).requireMounted(shared + "/out.csv");
  }

  @Test
  void aContainerThatStartsBeforeItsDiskTakesItWhenItComes() throws IOException {
    swapDisk();
    nodeWith(shared).lookAround();
    swapDisk();
    nodeWith(shared, shared).noteMounts(new HashSet<>());
    swapDisk();
    KnownDisks bare = nodeWith(shared);
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
  }

  @Test
  void aPlainFolderThatIsMadeAnewInItsPlaceNeedsNoStep() throws IOException {
    node().lookAround();
    Files.move(shared, root.resolve("old"));
    writeTo(shared.getParent());
    node().requireMounted(shared + "/out.csv");
    writeTo(Files.createDirectory(shared));
    node().requireMounted(shared + "/out.csv");
  }

  @Test
  void aDiskThatIsReplacedIsTakenOnceTheRecordIsDeleted() throws IOException {
    nodeWith(shared).lookAround();
    Files.move(shared, root.resolve("old"));
    writeTo(Files.createDirectory(shared));
    KnownDisks other = nodeWith(shared);
    assertMissed(other, () -> other.requireMounted(shared + "/out.csv"));
    Files.delete(root.resolve("state/disks"));
    nodeWith(shared).requireMounted(shared + "/out.csv");
  }

  @Test
  void theDisksAreNotedAgainOnceTheRecordIsDeleted() throws IOException {
    Path disk = shared.resolve("scans");
    Set<String> noted = new HashSet<>();
    nodeWith(disk).noteMounts(noted);
    nodeWith(disk).noteMounts(noted);
    Files.delete(root.resolve("state/disks"));
    nodeWith(disk).noteMounts(noted);
    assertThat(root.resolve("state/disks")).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatALaterMountHidesIsMissed(boolean showsMountPoint) throws IOException {
    Path table = shared.resolve("scans");
    Path disk = Files.createDirectory(table.resolve("2025"));
    Files.createFile(disk.resolve("b.csv"));
    KnownDisks first = nodeWith(disk);
    first.lookAround();
    first.noteMounts(new HashSet<>());
    Files.move(disk, root.resolve("hidden"));
    if (showsMountPoint) {
      writeTo(Files.createDirectory(disk));
    }
    KnownDisks later = nodeWith(disk, table);
    later.noteMounts(new HashSet<>());
    assertMissed(later, () -> later.requireMounted(table.toString()));
  }

  @Test
  void theTopOfAnotherDiskOfItsKindDoesNotPassForIt() {
    Instant born = Instant.ofEpochSecond(1);
    Instant later = Instant.ofEpochSecond(2);
    Path top = Path.of("/lake");
    Sighting disk =
        Sighting.of(
            new FolderView(top, 2, 2, 1, 1, 7, false, born, later, later, null, UNKNOWN), true);
    assertThat(
            disk.admits(
                new FolderView(top, 2, 2, 1, 2, 8, false, later, later, later, null, UNKNOWN)))
        .isFalse();
    assertThat(
            disk.admits(
                new FolderView(top, 2, 2, 1, 2, 8, false, born, later, later, null, UNKNOWN)))
        .isTrue();
    Sighting ageless =
        Sighting.of(
            new FolderView(top, 2, 2, 1, 1, 7, false, born, born, born, null, UNKNOWN), true);
    assertThat(
            ageless.admits(
                new FolderView(top, 2, 2, 1, 2, 8, false, later, later, later, null, UNKNOWN)))
        .isTrue();
  }

  @Test
  void aDiskThatTheAutomounterCannotMountIsNotForgotten() throws IOException {
    Path disk = shared.resolve("scans");
    Path mountinfo = root.resolve("mountinfo");
    String automounter = "2 1 0:9 / %s rw - autofs map rw\n".formatted(shared);
    Files.writeString(mountinfo, automounter + "3 2 0:8 / %s rw - nfs a:/ rw".formatted(disk));
    KnownDisks disks = nodeReading(mountinfo);
    disks.noteMounts(new HashSet<>());
    Files.move(disk, root.resolve("expired"));
    Files.writeString(mountinfo, automounter);
    disks.noteMounts(new HashSet<>());
    assertMissed(disks, () -> disks.requireMounted(shared + "/*/a.csv"));
    Files.move(root.resolve("expired"), disk);
    disks.requireMounted(shared + "/*/a.csv");
  }

  @Test
  void inAFolderOfMountPointsOnlyANodeThatHadOneTakesItForRemoved() throws IOException {
    Path disk = shared.resolve("scans");
    Path mountinfo = Files.write(root.resolve("mountinfo"), tableOf(disk));
    KnownDisks first = nodeReading(mountinfo);
    first.lookAround();
    first.noteMounts(new HashSet<>());
    Files.move(disk, root.resolve("unmounted"));
    KnownDisks clone = nodeWith();
    clone.noteMounts(new HashSet<>());
    assertMissed(clone, () -> clone.requireMounted(shared + "/*/a.csv"));
    Files.write(mountinfo, tableOf());
    first.noteMounts(new HashSet<>());
    Files.createDirectory(disk);
    nodeWith().requireMounted(disk + "/out.csv");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatAnotherProgramFillsIsKnownBeforeAJobUsesIt(boolean mountedFurtherUp)
      throws IOException {
    Path file = shared.resolve("scans/a.csv");
    Files.delete(file);
    KnownDisks first = nodeWith(mountedFurtherUp ? shared.getParent() : shared);
    Set<String> noted = new HashSet<>();
    first.lookAround();
    first.noteMounts(noted);
    first.noteMounts(noted);
    Files.createFile(file);
    first.noteMounts(noted);
    swapDisk();
    KnownDisks container = nodeWith(shared);
    KnownIssue.shows(
        "bare-volume-passes-for-empty-disk",
        "Expecting code to raise a throwable",
        () -> assertMissed(container, () -> container.requireMounted(shared + "/out.csv")));
  }

  @Test
  void aFolderOnADiskIsNotedAgainOnceTheRecordIsDeleted() throws IOException {
    Set<String> noted = new HashSet<>();
    nodeWith(shared.getParent()).lookAround();
    nodeWith(shared.getParent()).noteMounts(noted);
    Files.delete(root.resolve("state/disks"));
    nodeWith(shared.getParent()).noteMounts(noted);
    swapDisk();
    KnownDisks bare = nodeWith();
    KnownIssue.shows(
        "folder-on-a-disk-is-not-noted",
        "Expecting code to raise a throwable",
        () -> assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv")));
  }

  @Test
  void aFollowersBareVolumeAboveAFolderIsNotNotedOnceTheRecordIsDeleted() throws IOException {
    deleteRecordBesideBareFollower(shared.getParent());
    nodeWith(shared.getParent()).requireMounted(shared + "/out.csv");
  }

  /** The follower has a volume with a stray file where the others mount the disk. */
  private void deleteRecordBesideBareFollower(Path mount) throws IOException {
    nodeWith(mount).lookAround();
    swapDisk();
    Files.createFile(shared.resolve("NOT_MOUNTED"));
    Set<String> noted = new HashSet<>();
    nodeWith(mount).noteMounts(noted);
    Files.delete(root.resolve("state/disks"));
    nodeWith(mount).noteMounts(noted);
    swapDisk();
  }

  @Test
  void aFollowersBareVolumeAtAMountPointIsNotNotedOnceTheRecordIsDeleted() throws IOException {
    deleteRecordBesideBareFollower(shared);
    KnownDisks leader = nodeWith(shared);
    KnownIssue.shows(
        "bare-volume-is-noted-first",
        "Check its mounts",
        () -> leader.requireMounted(shared + "/out.csv"));
  }

  @Test
  void aFolderIsNotedWhenADiskIsMountedAboveItAfterTheStart() throws IOException {
    swapDisk();
    KnownDisks disks = nodeReading(setMounts());
    Set<String> noted = new HashSet<>();
    disks.lookAround();
    disks.noteMounts(noted);
    swapDisk();
    setMounts(shared.getParent());
    disks.noteMounts(noted);
    swapDisk();
    setMounts();
    KnownIssue.shows(
        "folder-on-a-disk-is-not-noted",
        "Expecting code to raise a throwable",
        () -> assertMissed(disks, () -> disks.requireMounted(shared + "/out.csv")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyFolderOnADiskIsKnownToo(boolean bareStartsFirst) throws IOException {
    Files.delete(shared.resolve("scans/a.csv"));
    if (bareStartsFirst) {
      swapDisk();
      nodeWith(root).lookAround();
      swapDisk();
    }
    nodeWith(root, shared.getParent()).lookAround();
    swapDisk();
    KnownDisks bare = nodeWith(root);
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
    swapDisk();
    nodeWith(shared.getParent()).requireMounted(shared.toString(), List.of());
    nodeWith(shared).requireMounted(shared + "/out.csv");
  }

  @Test
  void anotherDisksNoteMakesNoFollowerBelieveAStrayFile() throws IOException {
    Files.delete(shared.resolve("scans/a.csv"));
    nodeWith(shared.getParent()).lookAround();
    swapDisk();
    Set<String> noted = new HashSet<>();
    nodeWith(shared.getParent()).noteMounts(noted);
    Files.createFile(shared.resolve("cron.log"));
    Path record = root.resolve("state/disks");
    var notes = Stored.decode(Files.readAllBytes(record), KnownDisks.Sightings.class).all();
    remember(notes.getFirst(), new Sighting("/elsewhere", 1, 1, Instant.EPOCH));
    nodeWith(shared.getParent()).noteMounts(noted);
    swapDisk();
    nodeWith(shared.getParent()).requireMounted(shared + "/out.csv");
  }

  @Test
  void aFileThatComesToAFollowersBareVolumeDoesNotLockTheDiskOut() throws IOException {
    Files.delete(shared.resolve("scans/a.csv"));
    nodeWith(shared).lookAround();
    swapDisk();
    KnownDisks follower = nodeWith(shared);
    Set<String> noted = new HashSet<>();
    follower.lookAround();
    follower.noteMounts(noted);
    Files.createFile(shared.resolve("cron.log"));
    follower.noteMounts(noted);
    swapDisk();
    nodeWith(shared).requireMounted(shared + "/out.csv");
  }

  @Test
  void aDiskIsNotForgottenWhenItsParentIsRenamedAndBack() throws IOException {
    Path disk = shared.resolve("scans");
    Path renamed = shared.resolveSibling("renamed");
    KnownDisks disks = laptop(disk);
    disks.requireMounted(disk.toString());
    disks.noteMounts(new HashSet<>());
    Files.move(shared, renamed);
    setMounts(renamed.resolve("scans"));
    disks.noteMounts(new HashSet<>());
    Files.move(renamed, shared);
    setMounts(disk);
    disks.noteMounts(new HashSet<>());
    Files.move(disk, root.resolve("unmounted"));
    Files.createDirectory(disk);
    setMounts();
    assertMissed(disks, () -> disks.requireMounted(shared.toString()));
  }

  /** Notes a disk, unmounts it, and lets the pool see the folder above it renamed. */
  private void renameParentOfUnmounted(Path disk, Path renamed) throws IOException {
    KnownDisks disks = laptop(disk);
    Files.setLastModifiedTime(shared, FileTime.fromMillis(0));
    disks.requireMounted(disk.toString());
    Files.move(disk, root.resolve("unmounted"));
    Files.createDirectory(disk);
    // An unmount does not write to it, and this time may stand in for that of its birth.
    Files.setLastModifiedTime(shared, FileTime.fromMillis(0));
    Files.move(shared, renamed);
    setMounts();
    disks.noteMounts(new HashSet<>());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfItIsUnmountedAndThePoolRestartsMeanwhile(boolean byLink) throws IOException {
    Path disk = shared.resolve("scans");
    Path links = Files.createDirectory(root.resolve("links"));
    Files.createSymbolicLink(links.resolve("scans"), disk);
    renameParentOfUnmounted(disk, root.resolve("renamed"));
    Files.move(root.resolve("renamed"), shared);
    KnownDisks disks = laptop();
    List<String> table = List.of((byLink ? links : shared).toString());
    assertMissed(disks, () -> disks.reading(table, null, () -> 1));
  }

  @Test
  void aMountPointThatCameBackWithItsParentCanStillBeRemoved() throws IOException {
    Path disk = shared.resolve("scans");
    renameParentOfUnmounted(disk, root.resolve("renamed"));
    Files.move(root.resolve("renamed"), shared);
    KnownDisks disks = laptop();
    disks.noteMounts(new HashSet<>());
    Files.delete(disk);
    disks.noteMounts(new HashSet<>());
    Files.createDirectory(disk);
    disks.requireMounted(disk + "/out.csv");
  }

  @Test
  void aDiskThatIsRetiredWhileItsParentHasAnotherNameStaysRetired() throws IOException {
    Path disk = shared.resolve("scans");
    Path renamed = root.resolve("renamed");
    renameParentOfUnmounted(disk, renamed);
    Files.delete(renamed.resolve("scans"));
    Files.createFile(Files.createDirectory(renamed.resolve("scans")).resolve("b.csv"));
    // This time may stand in for that of its birth.
    Files.setLastModifiedTime(renamed, FileTime.fromMillis(0));
    Files.move(renamed, shared);
    KnownDisks disks = laptop();
    KnownIssue.shows(
        "retired-disk-returns-with-parent",
        "Check its mounts",
        () -> disks.requireMounted(disk + "/out.csv"));
  }

  @Test
  void aNewFolderWithTheInodeOfTheOldParentBringsNoDiskBack() {
    Instant old = Instant.ofEpochSecond(1);
    Instant now = Instant.ofEpochSecond(2);
    Path top = Path.of("/proj/raw");
    Sighting disk =
        Sighting.of(new FolderView(top, 2, 7, 2, 1, 5, true, old, now, now, old, UNKNOWN), true);
    assertThat(
            disk.isBackAt(new FolderView(top, 8, 7, 0, 1, -1, true, now, now, now, now, UNKNOWN)))
        .isFalse();
    assertThat(
            disk.isBackAt(new FolderView(top, 8, 7, 0, 1, -1, true, old, now, now, old, UNKNOWN)))
        .isTrue();
    // With no time of birth, the parent's age changes at each write.
    assertThat(disk.isBackAt(new FolderView(top, 2, 7, 2, 1, 5, true, old, now, now, now, UNKNOWN)))
        .isTrue();
  }

  @Test
  void aGlobDoesNotNeedADiskThatGaveItNoFile() throws IOException {
    Path phone = Files.createDirectory(shared.resolve("phone"));
    Files.createFile(phone.resolve("picture.jpg"));
    String glob = shared + "/*/a.csv";
    var files = List.of(new PinnedFile(shared + "/scans/a.csv", 1, ""));
    laptop(phone).requireMounted(glob, files);
    Files.move(phone, root.resolve("unmounted"));
    Files.createDirectory(phone);
    KnownDisks disks = laptop();
    KnownIssue.shows(
        "glob-needs-unrelated-disk", "Check its mounts", () -> disks.requireMounted(glob, files));
  }

  /** The job's own files may lie elsewhere, and the disk may since have been given some. */
  @ParameterizedTest
  @CsvSource({
    "/*/*/b.csv, file",
    "/*/*/b.csv, link",
    "/*/*/b.csv/*.csv, folder",
    "/*/*/b.csv/*.csv, lost",
    "/*/*, file",
    "/**/*.csv, file",
    "/disk[1]/*/b.csv, file",
    "/**/a.csv, file",
    "/**/a.csv, link"
  })
  void aGlobNeedsADiskWithAFileOrALinkThatItCouldReach(String glob, String kind)
      throws IOException {
    Path disk = Files.createDirectory(shared.resolve("disk[1]"));
    Path entry = Files.createDirectory(disk.resolve("2025")).resolve("b.csv");
    switch (kind) {
      case "file" -> Files.createFile(entry);
      case "link" -> Files.createSymbolicLink(entry, shared.resolve("scans/a.csv"));
      case "folder" -> Files.createSymbolicLink(entry, shared.resolve("scans"));
      default -> Files.createSymbolicLink(entry, shared.resolve("nowhere"));
    }
    var files = List.of(new PinnedFile(shared + "/scans/a.csv", 1, ""));
    laptop(disk).requireMounted(shared + glob, files);
    Files.move(disk, root.resolve("unmounted"));
    Files.createDirectory(disk);
    KnownDisks bare = laptop();
    assertMissed(bare, () -> bare.requireMounted(shared + glob, files));
  }

  @Test
  void theTableOfMountsIsNotReadForEachDiskBelowATable() throws IOException {
    assertThat(readsOfMountsForATableOf(12)).isPositive().isEqualTo(readsOfMountsForATableOf(3));
  }

  private long readsOfMountsForATableOf(int count) throws IOException {
    Path table = root.resolve("table" + count);
    Path[] mounts = new Path[count];
    List<PinnedFile> files = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      mounts[i] = Files.createDirectories(table.resolve("day=" + i));
      files.add(new PinnedFile(Files.createFile(mounts[i].resolve("a.csv")).toString(), 1, ""));
    }
    KnownDisks disks = laptop(mounts);
    Path events = root.resolve("reads.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileRead").withoutThreshold();
      recording.start();
      for (int job = 0; job < 2; job++) {
        var _ = disks.reading(List.of(table.toString()), null, () -> 1);
        disks.requireMounted(table.toString(), files);
      }
      recording.dump(events);
    }
    for (Path disk : mounts) {
      Files.move(disk, table.resolve(".unmounted" + disk.getFileName()));
      Files.createDirectory(disk);
      KnownDisks bare = laptop();
      assertMissed(bare, () -> bare.requireMounted(disk.toString()));
    }
    return RecordingFile.readAllEvents(events).stream()
        .filter(read -> root.resolve("mountinfo").toString().equals(read.getString("path")))
        .count();
  }

  @Test
  void aCloneDoesNotForgetADiskThatWasAddedToAnEmptyFolder() throws IOException {
    Path disk = shared.resolve("scans");
    Path mountinfo = setMounts(disk);
    KnownDisks first = nodeReading(mountinfo);
    first.noteMounts(new HashSet<>());
    Files.move(disk, root.resolve("unmounted"));
    KnownDisks clone = nodeWith();
    clone.noteMounts(new HashSet<>());
    assertMissed(clone, () -> clone.requireMounted(disk + "/out.csv"));
    setMounts();
    first.noteMounts(new HashSet<>());
    nodeWith().requireMounted(disk + "/out.csv");
  }

  @Test
  void anEmptyVolumeDoesNotPassForAFolderOnADiskThatIsMountedFurtherUp() throws IOException {
    nodeWith(shared.getParent()).lookAround();
    swapDisk();
    KnownDisks container = nodeWith(shared);
    container.lookAround();
    container.noteMounts(new HashSet<>());
    assertMissed(container, () -> container.requireMounted(shared + "/out.csv"));
    swapDisk();
    nodeWith(shared).requireMounted(shared + "/out.csv");
    nodeWith(shared.getParent()).requireMounted(shared + "/out.csv");
  }

  /** Leaves an empty disk in the place of a folder with stray files that a node has noted. */
  private void noteBareMountPointOn(Path ownDisk) throws IOException {
    nodeWith(ownDisk).lookAround();
    swapDisk();
  }

  @Test
  void anEmptyDiskIsTakenThoughItsBareMountPointWasNotedWithAFile() throws IOException {
    noteBareMountPointOn(root);
    KnownDisks mounted = nodeWith(root, shared);
    mounted.lookAround();
    mounted.requireMounted(shared + "/out.csv");
    assertThat(mounted.takeMiss()).isFalse();
    Files.createFile(shared.resolve("out.csv"));
    mounted.requireMounted(shared + "/out.csv");
    swapDisk();
    KnownDisks bare = nodeWith(root);
    assertMissed(bare, () -> bare.requireMounted(shared + "/next.csv"));
  }

  @Test
  void suchADiskIsNotedOnceAnotherProgramFillsIt() throws IOException {
    noteBareMountPointOn(root);
    KnownDisks disks = nodeReading(setMounts(root, shared));
    Set<String> noted = new HashSet<>();
    disks.noteMounts(noted);
    disks.noteMounts(noted);
    Files.createFile(shared.resolve("b.csv"));
    disks.noteMounts(noted);
    swapDisk();
    setMounts(root);
    assertMissed(disks, () -> disks.requireMounted(shared + "/t", List.of()));
  }

  @Test
  void anEmptyDiskIsTakenThoughAMachineWithOtherMountsNotedItsMountPoint() throws IOException {
    noteBareMountPointOn(root);
    KnownDisks mounted = nodeWith(shared);
    KnownIssue.shows(
        "stray-file-passes-for-empty-disk",
        "Check its mounts",
        () -> mounted.requireMounted(shared + "/out.csv"));
  }

  @Test
  void aBareMountPointWithAFileDoesNotPassForAnEmptyDisk() throws IOException {
    noteBareMountPointOn(root);
    nodeWith(root, shared).lookAround();
    swapDisk();
    KnownDisks bare = nodeWith(root);
    KnownIssue.shows(
        "stray-file-passes-for-empty-disk",
        "Expecting code to raise a throwable",
        () -> assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv")));
  }

  @Test
  void aDiskThatGivesATableOnlyLinksIsNotedAtItsFirstUse() throws IOException {
    Path disk = Files.createDirectory(shared.resolve("links"));
    Path file = shared.resolve("scans/a.csv");
    Files.createSymbolicLink(disk.resolve("b.csv"), file);
    laptop(disk).requireMounted(shared.toString(), List.of(new PinnedFile(file.toString(), 1, "")));
    Files.move(disk, root.resolve("unmounted"));
    Files.createDirectory(disk);
    KnownDisks bare = laptop();
    assertMissed(bare, () -> bare.requireMounted(shared.toString()));
  }

  /** As {@code daybreak up} makes it: every folder is allowed, so few are noted. */
  private KnownDisks laptop(Path... mounts) throws IOException {
    return allowingAll(true, mounts);
  }

  private KnownDisks allowingAll(boolean oneMachine, Path... mounts) throws IOException {
    var state = new StateFolder(root.resolve("state").toString(), () -> {});
    return new KnownDisks(
        ObjectStores.fromEnvironment(), state, List.of("/"), oneMachine, setMounts(mounts));
  }

  private Path setMounts(Path... mounts) throws IOException {
    return Files.write(root.resolve("mountinfo"), tableOf(mounts));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aMountPointThatGoesWithItsParentIsRemovedToo(boolean restarts, boolean remadeAtOnce)
      throws IOException {
    Path disk = shared.resolve("scans");
    KnownDisks disks = laptop(disk);
    disks.requireMounted(disk.toString());
    Files.move(disk, root.resolve("unmounted"));
    Files.createDirectory(disk);
    setMounts();
    if (restarts) {
      disks = laptop();
      disks.noteMounts(new HashSet<>());
    }
    Files.move(shared, root.resolve("old"));
    if (remadeAtOnce) {
      Files.createDirectory(shared);
    }
    disks.noteMounts(new HashSet<>());
    Files.createDirectories(disk);
    disks.requireMounted(shared.toString());
    disks.requireMounted(disk + "/out.csv");
  }

  @Test
  void aMountPointThatGoesWithAnUnnotedDiskAboveItIsNotRemoved() throws IOException {
    Path outer = root.resolve("mnt");
    Path disk = shared.resolve("scans");
    KnownDisks disks = laptop(outer, disk);
    disks.requireMounted(disk.toString());
    disks.noteMounts(new HashSet<>());
    swapDisk();
    setMounts();
    disks.noteMounts(new HashSet<>());
    assertMissed(disks, () -> disks.requireMounted(disk + "/out.csv"));
    // A stray folder of its name comes and goes.
    Files.createDirectory(disk);
    disks.noteMounts(new HashSet<>());
    Files.delete(disk);
    disks.noteMounts(new HashSet<>());
    assertMissed(disks, () -> disks.requireMounted(disk + "/out.csv"));
    KnownDisks other = laptop();
    other.noteMounts(new HashSet<>());
    assertMissed(other, () -> other.requireMounted(disk + "/out.csv"));
  }

  /** Notes the shared folder as the top of a disk of this type, and then gives it another age. */
  private KnownDisks nodeWithAnotherDiskOf(String type) throws IOException {
    String line = "2 1 7:0 / %s rw - %s disk rw".formatted(shared, type);
    Path mountinfo = Files.writeString(root.resolve("mountinfo"), line);
    FolderView now = FolderView.of(shared, mountinfo);
    Instant earlier = Instant.ofEpochSecond(1);
    var old =
        new FolderView(
            shared,
            now.inode(),
            now.above(),
            now.mountDepth(),
            now.layers(),
            now.mountId(),
            now.storesBirth(),
            earlier,
            now.written(),
            now.changed(),
            now.aboveBorn(),
            now.scope());
    remember(Sighting.of(old, true));
    return nodeReading(mountinfo);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ext4", "xfs", "btrfs", "zfs"})
  void aDiskThatIsMountedInsteadOfOneOfItsKindDoesNotPassForIt(String type) throws IOException {
    KnownDisks other = nodeWithAnotherDiskOf(type);
    assertMissed(other, () -> other.requireMounted(shared + "/out.csv"));
    Files.delete(root.resolve("state/disks"));
    for (int i = 0; i < 2; i++) {
      nodeReading(root.resolve("mountinfo")).requireMounted(shared + "/out.csv");
      writeTo(shared);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tmpfs", "exfat"})
  void aDiskThatIsBornAtEachMountNeedsNoStep(String type) throws IOException {
    nodeWithAnotherDiskOf(type).requireMounted(shared + "/out.csv");
  }

  @Test
  void anotherExportThatIsMountedInsteadDoesNotPassForTheDisk() throws IOException {
    KnownDisks other = nodeWithAnotherDiskOf("nfs4");
    KnownIssue.shows(
        "other-disk-passes",
        "Expecting code to raise a throwable",
        () -> assertMissed(other, () -> other.requireMounted(shared + "/out.csv")));
  }

  @Test
  void aCoveringDiskDoesNotPassForOneWithNoTimeOfBirth() {
    Instant written = Instant.ofEpochSecond(1);
    Instant later = Instant.ofEpochSecond(2);
    Path top = Path.of("/lake");
    Sighting disk =
        Sighting.of(
            new FolderView(top, 2, 2, 1, 1, 7, false, written, written, written, null, UNKNOWN),
            true);
    var cover = new FolderView(top, 2, 2, 1, 2, 8, false, later, later, later, null, UNKNOWN);
    KnownIssue.shows(
        "other-disk-passes", "to be false", () -> assertThat(disk.is(cover)).isFalse());
  }

  @Test
  void aCloneDoesNotForgetADiskWhereEveryFolderIsAllowed() throws IOException {
    Path disk = shared.resolve("scans");
    KnownDisks first = allowingAll(false, disk);
    first.requireMounted(disk.toString());
    Files.move(disk, root.resolve("unmounted"));
    KnownDisks clone = allowingAll(false);
    clone.noteMounts(new HashSet<>());
    assertMissed(clone, () -> clone.requireMounted(disk + "/out.csv"));
    first.noteMounts(new HashSet<>());
    allowingAll(false).requireMounted(disk + "/out.csv");
  }

  @Test
  void aPoolOfOneMachineForgetsAMountPointThatWasRemovedWhileItWasDown() throws IOException {
    Path disk = shared.resolve("scans");
    laptop(disk).requireMounted(disk.toString());
    Files.move(disk, root.resolve("unmounted"));
    laptop().requireMounted(disk + "/out.csv");
  }

  private KnownDisks nodeWithA(String type, Path mount) throws IOException {
    String line = "2 1 7:0 / %s rw - %s disk rw".formatted(mount, type);
    return nodeReading(Files.writeString(Files.createTempFile(root, "mountinfo", ""), line));
  }

  @ParameterizedTest
  @CsvSource({"nfs4,ext4,false", "nfs,xfs,true", "ceph,overlay,true"})
  void aMachinesOwnVolumeDoesNotPassForAnEmptyNetworkDisk(
      String network, String own, boolean startsFirst) throws IOException {
    Files.delete(shared.resolve("scans/a.csv"));
    if (startsFirst) {
      swapDisk();
      nodeWithA(own, shared).lookAround();
      swapDisk();
    }
    nodeWithA(network, shared).lookAround();
    swapDisk();
    Files.createFile(shared.resolve("stray.csv"));
    KnownDisks bare = nodeWithA(own, shared);
    bare.lookAround();
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
    swapDisk();
    nodeWithA(network, shared).requireMounted(shared + "/out.csv");
  }

  @Test
  void norForAFolderOnOneThatIsMountedFurtherUp() throws IOException {
    nodeWithA("nfs4", shared.getParent()).lookAround();
    swapDisk();
    Files.createFile(shared.resolve("stray.csv"));
    KnownDisks bare = nodeWithA("ext4", shared);
    assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theServerOfANetworkDiskHasItToo(boolean empty) throws IOException {
    if (empty) {
      Files.delete(shared.resolve("scans/a.csv"));
    }
    for (String type : List.of("ext4", "nfs4", "ext4", "nfs", "ext4")) {
      nodeWithA(type, shared).requireMounted(shared + "/out.csv");
    }
  }

  @Test
  void aContainersBareMountPointDoesNotPassForAnEmptyDisk() throws IOException {
    Files.delete(shared.resolve("scans/a.csv"));
    nodeWith(shared).lookAround();
    swapDisk();
    KnownDisks bare = nodeWith(shared);
    KnownIssue.shows(
        "bare-volume-passes-for-empty-disk",
        "Expecting code to raise a throwable",
        () -> assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv")));
  }

  @Test
  void anEmptyVolumeWithinAnotherDoesNotPassForADiskThatIsMountedFurtherUp() throws IOException {
    nodeWith(shared.getParent()).lookAround();
    swapDisk();
    KnownDisks bare = nodeWith(shared.getParent(), shared);
    KnownIssue.shows(
        "bare-volume-passes-for-empty-disk",
        "Expecting code to raise a throwable",
        () -> assertMissed(bare, () -> bare.requireMounted(shared + "/out.csv")));
  }

  @Test
  void onlyLinksThatATeamsListingWouldFollowNeedTheirDisks() throws IOException {
    Path disk = Files.createDirectory(shared.resolve("disk"));
    remember(new Sighting(disk.toString(), 1, disk.getNameCount(), Instant.EPOCH));
    Path table = shared.resolve("scans");
    Path between = Files.createDirectory(shared.resolve("between"));
    Files.createSymbolicLink(table.resolve("old"), between);
    Files.createSymbolicLink(between.resolve("back"), table);
    Files.createSymbolicLink(between.resolve("2024"), disk);
    Files.createSymbolicLink(table.resolve(".latest"), disk);
    KnownDisks disks = node();
    for (String glob : List.of("", "/*/*/a.csv", "/old")) {
      assertMissed(disks, () -> disks.reading(List.of(table + glob), null, () -> 1));
    }
    for (String glob : List.of("/*.csv", "/*/*.csv", "/a.csv")) {
      assertThat(disks.reading(List.of(table + glob), null, () -> 1)).isOne();
    }
    var grants = new Grants(List.of(table.toString(), between.toString()), List.of());
    assertThat(disks.reading(List.of(table.toString()), grants, () -> 1)).isOne();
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
    Instant old = Instant.EPOCH;
    assertThat(
            sighting.admits(
                new FolderView(shared, 2, 1, 2, 1, 0, false, old, old, old, null, UNKNOWN)))
        .isTrue();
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
