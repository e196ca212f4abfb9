package dev.daybreak.coordinator.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Grants;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders that are moved, and a table of mounts in a file, stand in for disks. */
class SharedDisksTest {
  private final List<Path> mounts = new ArrayList<>();
  private Path root;
  private Path lake;
  private Path mountinfo;
  private StateFolder state;
  private SharedDisks disks;

  @BeforeEach
  void markTheLake(@TempDir Path temporary) throws IOException {
    root = temporary.toRealPath();
    lake = Files.createDirectories(root.resolve("mnt/lake"));
    mountinfo = Files.createFile(root.resolve("mountinfo"));
    state = new StateFolder(Files.createDirectory(root.resolve("state")).toString(), () -> {});
    allow(List.of(lake), Map.of(lake, DiskMarking.mark(lake)));
  }

  private void allow(List<Path> folders, Map<Path, String> ids) {
    var allowed = new AllowedFolders(folders, ids);
    disks = new SharedDisks(ObjectStores.fromEnvironment(), state, allowed, mountinfo);
  }

  private void allowEverything() {
    allow(List.of(Path.of("/")), Map.of());
  }

  private void writeMounts() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < mounts.size(); i++) {
      int parent = i - 1;
      while (parent >= 0 && !mounts.get(i).startsWith(mounts.get(parent))) {
        parent--;
      }
      String folder = mounts.get(i).toString().replace(" ", "\\040");
      lines.add("%d %d 7:0 / %s rw".formatted(i + 2, parent + 2, folder));
    }
    Files.write(mountinfo, lines);
  }

  /** A disk with one file. */
  private Path mount(String below) throws IOException {
    Path disk = Files.createDirectories(lake.resolve(below).normalize());
    Files.writeString(disk.resolve("a.csv"), "n\n1\n");
    mounts.add(disk);
    writeMounts();
    return disk;
  }

  private Path mark(Path disk) throws IOException {
    DiskMarking.markMount(disk, MountPoints.read(mountinfo));
    return disk;
  }

  private void unmount(Path disk) throws IOException {
    Files.move(disk, Files.createTempDirectory(root, "away").resolve("disk"));
    Files.createDirectory(disk);
    mounts.removeIf(mount -> mount.startsWith(disk));
    writeMounts();
  }

  private void read(Object table) {
    assertThat(disks.reading(List.of(table.toString()), null, () -> "read")).isEqualTo("read");
    assertThat(disks.takeMiss()).isFalse();
  }

  private void assertMissed(Path disk, Runnable use) {
    assertThatThrownBy(use::run)
        .hasMessageContainingAll("does not see the disk", disk.toString())
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.TRY_AGAIN));
    assertThat(disks.takeMiss()).isTrue();
  }

  private void assertUnusable(Path disk) {
    for (String below : List.of("", "/in", "/*/a.csv", "/{in,scans}", "/a.csv")) {
      assertMissed(disk, () -> read(disk + below));
    }
    assertMissed(disk, () -> disks.requireMounted(disk + "/new/out.csv"));
    assertMissed(disk, () -> disks.requireMounted("iceberg:" + disk + "/totals"));
    read("s3://lake/scans");
  }

  private void assertUnmarked(String argument, Runnable use) {
    assertThatThrownBy(use::run)
        .isInstanceOf(UnmarkedDiskException.class)
        .hasMessageContaining("'daybreak disk mark " + argument + "'");
    assertThat(disks.takeMiss()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    ".,bare", ".,stray file", ".,volume", ".,other disk", ".,no folder",
    "old,bare", "old,stray file", "old,volume", "old,other disk", "old,no folder",
    "scans [2026]/old,bare"
  })
  void nothingPassesForADiskEvenIfNoJobHasUsedIt(String place, String instead) throws IOException {
    Path disk = mark(mount(place));
    unmount(disk);
    switch (instead) {
      case "stray file" -> Files.writeString(disk.resolve("a.csv"), "n\n1\n");
      case "volume" -> mount(place);
      case "other disk" -> DiskMarking.mark(mount(place));
      case "no folder" -> Files.delete(disk);
      default -> {}
    }
    assertUnusable(disk);
    assertThat(root.resolve("state")).isEmptyDirectory();
  }

  @Test
  void anAllowedFolderOnADiskThatIsMountedFurtherUpIsMissedToo() throws IOException {
    Path disk = mount("..");
    read(lake);
    unmount(disk);
    assertUnusable(lake);
    Files.createDirectory(lake);
    mount("..");
    assertUnusable(lake);
  }

  @Test
  void aPoolThatHasNotMarkedItsFoldersIsToldHow() {
    allow(List.of(lake), Map.of());
    assertUnmarked("--config pool.json", () -> read(lake + "/scans"));
    assertUnmarked("--config pool.json", () -> disks.requireMounted(lake + "/out.csv"));
    read("s3://lake/scans");
  }

  @Test
  void anUnmarkedDiskIsNeitherReadNorWritten() throws IOException {
    Path disk = mount("sales/data");
    List<Runnable> uses =
        List.of(
            () -> read(lake),
            () -> read(disk + "/a.csv"),
            () -> read(lake + "/*/*/a.csv"),
            () -> disks.requireMounted(disk + "/out.csv"),
            () -> disks.requireMounted("iceberg:" + lake + "/sales"),
            () -> disks.requireMounted(List.of(new PinnedFile(disk + "/a.csv", 4, ""))));
    uses.forEach(use -> assertUnmarked(disk.toString(), use));
    mark(disk);
    uses.forEach(Runnable::run);
    unmount(disk);
    uses.forEach(use -> assertMissed(disk, use));
  }

  @Test
  void whereAllIsAllowedOnlyADiskInsideATableMustBeMarked() throws IOException {
    allowEverything();
    mount("..");
    Path disk = mount("sales/old");
    Files.delete(disk.resolve("a.csv"));
    read(disk);
    disks.requireMounted(disk + "/out.csv");
    assertUnmarked(disk.toString(), () -> read(lake + "/sales"));
    mark(disk);
    read(lake + "/sales");
    unmount(disk);
    assertUnusable(disk);
  }

  @Test
  void soMustADiskThatIsAllOfATableWhichMayBeEmpty() throws IOException {
    allowEverything();
    Path disk = mount("usb");
    assertUnmarked(disk.toString(), () -> disks.requireMarkedIfMountPoint(disk.toString()));
    assertUnmarked(disk.toString(), () -> disks.requireMarkedIfMountPoint(disk + "/*.csv"));
    disks.requireMarkedIfMountPoint(disk + "/sales");
    disks.requireMarkedIfMountPoint(mark(disk).toString());
  }

  @Test
  void aDiskIsMissedAfterItsParentIsRenamed() throws IOException {
    allowEverything();
    unmount(mark(mount("sales/old")));
    Path renamed = Files.move(lake.resolve("sales"), lake.resolve("sales2"));
    assertMissed(renamed.resolve("old"), () -> read(renamed));
    Files.move(renamed.resolve("old"), renamed.resolve("older"));
    assertMissed(renamed.resolve("old"), () -> read(renamed));
  }

  @Test
  void aDiskThatIsRetiredWhileItsParentHasAnotherNameStaysRetired() throws IOException {
    unmount(mark(mount("sales/old")));
    Path renamed = Files.move(lake.resolve("sales"), lake.resolve("sales2"));
    DiskMarking.forget(renamed.resolve("old"));
    read(Files.move(renamed, lake.resolve("sales")));
  }

  @Test
  void aGlobDoesNotNeedADiskThatGaveItNoFile() throws IOException {
    allowEverything();
    Path disk = mount("usb");
    read(lake + "/*/sales.csv");
    unmount(disk);
    read(lake + "/*/sales.csv");
  }

  @ParameterizedTest
  @CsvSource({"_old,''", ".old,''", "old,/new", "old,/*.csv", "old,/n*/a.csv"})
  void aDiskThatATableCannotReachIsNotMissed(String place, String table) throws IOException {
    unmount(mark(mount(place)));
    read(lake + table);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/*/*/a.csv", "/**/a.csv", "/{outer,other}/inner/*"})
  void aDiskWithinAnotherIsMissed(String table) throws IOException {
    mark(mount("outer"));
    Path inner = mark(mount("outer/inner"));
    read(lake + table);
    unmount(inner);
    assertMissed(inner, () -> read(lake + table));
  }

  @Test
  void anAllowedFolderWithinATableIsMissed() throws IOException {
    Path inner = mount("sales/old");
    allow(List.of(Path.of("/"), inner), Map.of(inner, DiskMarking.mark(inner)));
    read(lake);
    unmount(inner);
    Files.delete(inner);
    assertMissed(inner, () -> read(lake));
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk", "disk/a.csv"})
  void onlyLinksThatATeamsListingWouldFollowNeedTheirDisks(String target) throws IOException {
    Path disk = mark(mount("disk"));
    Path table = Files.createDirectory(lake.resolve("table"));
    Files.createSymbolicLink(table.resolve("old"), lake.resolve(target));
    Files.createSymbolicLink(table.resolve("loop"), table);
    read(table);
    unmount(disk);
    assertMissed(disk, () -> read(table));
    assertMissed(disk, () -> read(table + "/old"));
    read(table + "/new*");
    var grants = new Grants(List.of(table.toString()), List.of());
    assertThat(disks.reading(grants.read(), grants, () -> "read")).isEqualTo("read");
  }

  @Test
  void aDiskThatALinkEntersOrThatHoldsOnlyLinksMustBeMarked() throws IOException {
    allowEverything();
    Path files = mount("files");
    Path links = mount("table/links");
    Files.delete(links.resolve("a.csv"));
    Files.createSymbolicLink(links.resolve("old"), files);
    for (Path disk : List.of(links, files)) {
      assertUnmarked(disk.toString(), () -> read(lake + "/table/*/*/a.csv"));
      mark(disk);
    }
    read(lake + "/table");
  }

  @Test
  void aDiskThatCoversAFolderDuringAListingIsNoticed() throws IOException {
    Path folder = Files.createDirectory(lake.resolve("old"));
    Supplier<Path> listing =
        () -> {
          try {
            return mount("old");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    assertUnmarked(folder.toString(), () -> disks.reading(List.of(lake.toString()), null, listing));
  }

  @Test
  void aMountThatALaterOneHidesIsNotThere() throws IOException {
    Path hidden = mount("sales/old");
    Path cover = mount("sales");
    assertThat(MountPoints.read(mountinfo).of(hidden)).isEqualTo(cover);
  }

  @Test
  void markingNeverReplacesADiskUnasked() throws IOException {
    Path disk = mark(mark(mount("old")));
    unmount(disk);
    assertThatThrownBy(() -> mark(disk)).hasMessageContaining("Mount it first");
    mount("old");
    assertThatThrownBy(() -> mark(disk)).hasMessageContaining("daybreak disk forget");
    DiskMarking.forget(disk);
    read(mark(disk));
  }

  @Test
  void markersKeepTheirNamesAndFormat() throws IOException {
    Path disk = mount("old");
    Files.writeString(disk.resolve(".daybreak-disk"), "one\n");
    Files.writeString(lake.resolve(".old.daybreak-disk"), "one");
    read(lake);
    Files.writeString(lake.resolve(".old.daybreak-disk"), "");
    assertMissed(disk, () -> read(lake));
  }

  @Test
  void aPathThatCanHaveNoMarkerIsLeftToTheJob() throws IOException {
    read(lake.resolve("x".repeat(255)));
    read(Files.createFile(lake.resolve("file")).resolve("below"));
  }

  @Test
  void theTableOfMountsIsNotReadForEachDiskBelowATable() throws IOException {
    int count = 100;
    for (int i = 0; i < count; i++) {
      mark(mount("day=" + i));
    }
    try (var recording = new Recording()) {
      recording.enable("jdk.FileRead").withoutThreshold().with("throttle", "off");
      recording.start();
      read(lake);
      recording.dump(root.resolve("reads.jfr"));
    }
    assertThat(RecordingFile.readAllEvents(root.resolve("reads.jfr")))
        .filteredOn(event -> mountinfo.toString().equals(event.getString("path")))
        .hasSizeBetween(1, count / 4);
  }

  @Test
  void aDiskThatWasUnmountedDuringTheUpgradeIsMissedUntilTheOldNotesGo() throws IOException {
    Path disk = Files.createDirectories(lake.resolve("sales/old"));
    var note = new MountNotes.Note(disk.toString(), disk.getNameCount());
    Files.write(root.resolve("state/disks"), Stored.encode(new MountNotes.Notes(List.of(note))));
    assertMissed(disk, () -> read(lake));
    assertUnusable(disk);
    read(lake + "/other");
    Files.delete(root.resolve("state/disks"));
    read(lake);
  }

  @Test
  void anUnmarkedDiskThatAJobHasUsedIsMissed() throws IOException {
    allowEverything();
    Path written = mount("nfs");
    Path scanned = mount("usb");
    disks.requireMounted("iceberg:" + written + "/totals");
    read(scanned + "/a.csv");
    unmount(written);
    unmount(scanned);
    assertUnusable(written);
    allowEverything();
    assertUnusable(written);
    assertUnusable(scanned);
    read(mount("usb"));
    Files.delete(root.resolve("state/disks"));
    read(written);
  }

  @Test
  void damagedOldNotesFailNoJob() throws IOException {
    Files.writeString(root.resolve("state/disks"), "damaged");
    assertThatThrownBy(() -> read(lake))
        .hasMessageContaining("An operator can delete it")
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.TRY_AGAIN));
  }

  @ParameterizedTest
  @CsvSource({"disks,/mnt", "disks-marks,/mnt", "disks-scopes,/a", "disks-away,"})
  void savedNotesStillOpen(String sample, Path mountPoint) throws IOException {
    Files.copy(Path.of("src/test/resources/stored-v2", sample), root.resolve("state/disks"));
    assertThat(new MountNotes(ObjectStores.fromEnvironment(), state).find(_ -> true).orElse(null))
        .isEqualTo(mountPoint);
  }

  @Test
  void aDiskThatAGlobFoundEmptyIsMissedOnceItIsGone() throws IOException {
    allowEverything();
    Path disk = mount("sales/new");
    Files.delete(disk.resolve("a.csv"));
    read(lake + "/sales/*/*.csv");
    unmount(disk);
    assertMissed(disk, () -> read(lake + "/sales/*/*.csv"));
    read(lake + "/sales/old*/*.csv");
  }
}
