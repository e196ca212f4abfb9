package dev.daybreak.coordinator.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A link in a table's folder leads to a disk that goes away and leaves its bare mount point. */
class LinkToAbsentDiskTest {
  @Test
  void theLinkIsNotRefusedForGood(@TempDir Path temp) throws IOException {
    Path root = temp.toRealPath();
    Path onDisk = Files.createDirectories(root.resolve("disk/old"));
    Path table = Files.createDirectory(root.resolve("table"));
    String link = Files.createSymbolicLink(table.resolve("old"), onDisk).toString();
    var guard = new PathGuard(List.of(root.toString()), List.of());
    assertThat(guard.checkListed(link, null)).isEqualTo(onDisk.toString());
    Files.delete(onDisk);
    Throwable refusal = catchThrowable(() -> guard.checkListed(link, null));
    KnownIssue.shows(
        "links-in-table-fail-on-unmount",
        "Cannot tell where .* leads",
        () -> assertThat(refusal).as("a refusal before the disk is judged").isNull());
  }
}
