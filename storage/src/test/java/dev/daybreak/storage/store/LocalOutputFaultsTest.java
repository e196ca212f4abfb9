package dev.daybreak.storage.store;

import static dev.daybreak.storage.store.ObjectStoresTest.failureOf;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException.Kind;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A local output meets a full disk, a name that cannot be made, and the tools of others. */
class LocalOutputFaultsTest {
  private static final int NOBODY = 65_534;

  private final LocalStore store = new LocalStore(LocalFiles.Creator.REAL);
  private Path folder;
  private String url;

  @BeforeEach
  void makeFolder(@TempDir Path root) throws IOException {
    folder = root.toRealPath();
    url = folder.resolve("out.csv").toString();
  }

  private List<String> parts(String id) {
    return List.of(store.uploadPart(url, id, 1, List.of(ByteBuffer.wrap("new".getBytes(UTF_8)))));
  }

  private List<Path> staged() throws IOException {
    try (var files = Files.walk(folder)) {
      return files.filter(file -> file.endsWith("whole")).toList();
    }
  }

  private static long changeTimeOf(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
  }

  private static void chmod(Path file) throws IOException {
    for (long before = changeTimeOf(file); changeTimeOf(file) == before; ) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    }
  }

  @Test
  void aNamingThatFailedIsNoSuccessWhateverThenHappensToTheFile() throws IOException {
    var first = new LocalCompletion(folder, Condition.IF_ABSENT);
    Files.writeString(first.file(), "new");
    Path noFolder = Files.createFile(folder.resolve("plain")).resolve("out.csv");
    assertThatThrownBy(() -> first.publish(noFolder)).isInstanceOf(IOException.class);
    for (Path file : staged()) {
      chmod(file);
    }
    assertThat(new LocalCompletion(folder, Condition.IF_ABSENT).stopOthers(noFolder))
        .isEqualTo(LocalCompletion.Outcome.UNPUBLISHED);
  }

  /** The state that a try leaves if it dies as it links, as those of 0.2.0 always did. */
  private Path dieAtTheLink() throws IOException {
    Path upload;
    try (var uploads = Files.list(folder)) {
      upload = uploads.findFirst().orElseThrow();
    }
    Path live = Files.createDirectories(upload.resolve("try-1/live"));
    Path whole = Files.writeString(live.resolve("whole"), "new");
    Files.createFile(live.resolve("was-" + changeTimeOf(whole)));
    return whole;
  }

  @Test
  void aChangedTimeAloneIsNeitherSuccessNorLeaveToPublishAgain() throws IOException {
    String id = store.createUpload(url, "job");
    List<String> parts = parts(id);
    chmod(dieAtTheLink());
    assertThat(failureOf(() -> store.completeUpload(url, id, parts, Condition.IF_ABSENT)))
        .isEqualTo(Kind.DOUBTFUL);
    assertThat(store.hasParts(url, id)).isFalse();
    assertThat(Path.of(url)).doesNotExist();
  }

  @Test
  void aLinkThatWasMadeIsSuccess() throws IOException {
    String id = store.createUpload(url, "job");
    List<String> parts = parts(id);
    Files.createLink(Path.of(url), dieAtTheLink());
    store.completeUpload(url, id, parts, Condition.IF_ABSENT);
    assertThat(Path.of(url)).hasContent("new");
  }

  @Test
  void aLinkThatWasMadeIsSuccessThoughItsOutputHasBeenTaken() throws IOException {
    String id = store.createUpload(url, "job");
    List<String> parts = parts(id);
    Path whole = dieAtTheLink();
    for (long before = changeTimeOf(whole); changeTimeOf(whole) == before; ) {
      Files.delete(Files.createLink(Path.of(url), whole));
    }
    KnownIssue.shows(
        "taken-link-is-unknown",
        "Cannot tell whether",
        () -> store.completeUpload(url, id, parts, Condition.IF_ABSENT));
  }

  @Test
  void aLinkThatWasNeverTriedIsMade() throws IOException {
    String id = store.createUpload(url, "job");
    List<String> parts = parts(id);
    dieAtTheLink();
    store.completeUpload(url, id, parts, Condition.IF_ABSENT);
    assertThat(Path.of(url)).hasContent("new");
  }

  @Test
  void aCopyThatDoesNotFitIsRemovedAndLeavesNoDoubt() throws IOException {
    String id = store.createUpload(url, "job");
    List<String> parts = parts(id);
    var full =
        new LocalStore(
            file -> {
              Files.writeString(file, "ne");
              throw new IOException("No space left on device");
            });
    var failure =
        catchThrowableOfType(
            StoreException.class, () -> full.completeUpload(url, id, parts, Condition.IF_ABSENT));
    assertThat(failure.asJobException().code()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(staged()).isEmpty();
  }

  @Test
  void noUploadIsOpenedToAPipeOrToANameThatIsTooLong() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", url).start().waitFor()).isZero();
    assertThat(failureOf(() -> store.createUpload(url, "job"))).isEqualTo(Kind.REFUSED);
    String tooLong = folder + "/new/" + "x".repeat(256);
    assertThat(failureOf(() -> store.createUpload(tooLong, "job"))).isEqualTo(Kind.REFUSED);
  }

  @Test
  void aFolderThatCannotBeLookedAtIsNotEmpty() throws IOException {
    Path loop = Files.createSymbolicLink(folder.resolve("loop"), Path.of("loop"));
    assertThatThrownBy(() -> store.list(loop.toString(), 1)).isInstanceOf(StoreException.class);
  }

  @Test
  void aLoopOfLinksIsNotWaitedFor() throws IOException {
    String loop = Files.createSymbolicLink(folder.resolve("a"), Path.of("b")).toString();
    Files.createSymbolicLink(folder.resolve("b"), Path.of("a"));
    assertThat(failureOf(() -> store.list(loop, 1))).isEqualTo(Kind.REFUSED);
    assertThat(failureOf(() -> store.head(loop))).isEqualTo(Kind.REFUSED);
    assertThat(failureOf(() -> store.get(loop + "/below"))).isEqualTo(Kind.REFUSED);

    // As one that leads nowhere, it is listed, and harms only a table that has it.
    ObjectInfo listed = store.list(folder.toString(), 9).getFirst();
    assertThat(listed.url()).isEqualTo(loop);
    assertThatThrownBy(() -> store.read(loop, listed.etag(), 0, new byte[1], 0, 1))
        .hasMessageContaining("form a loop");
  }

  @Test
  void aChangeThatIsNotPermittedIsARefusal() {
    String id = store.createUpload(url, "job");
    List<String> parts = parts(id);
    var sticky =
        new LocalStore(
            file -> {
              throw new FileSystemException(file.toString(), null, "Operation not permitted");
            });
    assertThat(failureOf(() -> sticky.completeUpload(url, id, parts, Condition.IF_ABSENT)))
        .isEqualTo(Kind.REFUSED);
  }

  @Test
  void aWorkerWithoutTheOutputsFolderDoesNotCallTheUploadGone() {
    url = folder + "/unmounted/out.csv";
    assertThat(failureOf(() -> parts(UUID.randomUUID().toString()))).isEqualTo(Kind.TRY_AGAIN);
  }

  @Test
  void aMissingInputIsOnlyThisNodesWord() {
    assertThatThrownBy(() -> store.read(url, "1", 0, new byte[1], 0, 1))
        .hasMessageEndingWith(JobException.UNSEEN_HERE);
  }

  @Test
  void anotherUsersUploadIsRefusedWithTheReason() throws IOException {
    assumeTrue(Libc.user() == 0, "only root can give a folder away");
    String id = store.createUpload(url, "job");
    try (var uploads = Files.list(folder)) {
      Files.setAttribute(uploads.findFirst().orElseThrow(), "unix:uid", 4242);
    }
    assertThat(failureOf(() -> parts(id))).isEqualTo(Kind.REFUSED);
  }

  /** An interrupt stands for any fault of the machine: it fails the sync of a new folder. */
  @Test
  void aPassingFaultAtTheOpeningIsNoRefusal() {
    Thread.currentThread().interrupt();
    try {
      assertThat(failureOf(() -> store.createUpload(folder + "/new/out.csv", "job")))
          .isEqualTo(Kind.TRY_AGAIN);
    } finally {
      Thread.interrupted();
    }
  }

  @Test
  void aSmallFileIsReplacedByTheRightsOfItsFolder() throws Throwable {
    String first = store.put(url, new byte[] {'1'}, Condition.IF_ABSENT);
    String second = store.put(url, new byte[] {'2'}, new Condition.IfMatch(first));
    Files.setPosixFilePermissions(Path.of(url), PosixFilePermissions.fromString("r--r--r--"));
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    // Root may write any file. For another user this does nothing.
    useFilesAs(NOBODY);
    try {
      store.put(url, new byte[] {'3'}, new Condition.IfMatch(second));
    } finally {
      useFilesAs(Libc.user());
    }
    assertThat(Path.of(url)).hasContent("3");
  }

  @SuppressWarnings("restricted")
  private static void useFilesAs(int user) throws Throwable {
    Linker linker = Linker.nativeLinker();
    linker
        .downcallHandle(
            linker.defaultLookup().findOrThrow("setfsuid"), FunctionDescriptor.ofVoid(JAVA_INT))
        .invokeExact(user);
  }

  @Test
  void aWorkerThatSeesABareMountPointSaysSo() throws IOException {
    String id = store.createUpload(url, "job");
    String unmounted = Files.createDirectory(folder.resolve("bare")).resolve("out.csv").toString();
    Kind kind = failureOf(() -> store.uploadPart(unmounted, id, 1, List.of()));
    assertThat(kind).isEqualTo(Kind.TRY_AGAIN);
    store.abortUpload(url, id);
    assertThat(failureOf(() -> parts(id))).isEqualTo(Kind.UPLOAD_GONE);
  }
}
