package dev.daybreak.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.PartPermit;
import dev.daybreak.storage.store.S3Settings;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.table.Tables;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An overwrite of two partitions, with a fault at each call that changes the store. */
class FolderCommitTest {
  private static final List<String> NEW = List.of("p=1/new-j1.c000", "p=2/new-j1.c000");
  private static final FolderOutput OVERWRITE =
      new FolderOutput(FolderOutput.Mode.OVERWRITE, List.of("p"), List.of(), "", "", 9, 9, null);

  private interface Fault {
    Object around(int nth, Callable<Object> call) throws Exception;
  }

  @TempDir Path scratch;
  private final ObjectStore store = ObjectStores.fromEnvironment();
  private String url;
  private int folders;

  private FolderChange staged(String job, List<String> files) {
    var folder = new OutputFolder(store, url, job, _ -> {});
    folder.open();
    files.forEach(path -> store.put(folder.staged(path, 7), new byte[1], Condition.ALWAYS));
    return folder.prepare(
        OVERWRITE, files.stream().map(path -> FolderOutput.staged(path, 7)).toList());
  }

  private FolderChange begin() throws IOException {
    url = scratch.toRealPath() + "/" + folders++ + "/";
    for (String old : List.of("_SUCCESS", "p=1/old", "p=3/old")) {
      store.put(url + old, new byte[0], Condition.ALWAYS);
    }
    return staged("j1", NEW);
  }

  private FolderCommit.Outcome publish(
      ObjectStore through, String job, FolderChange change, boolean again) {
    return new FolderCommit(new OutputFolder(through, url, job, _ -> {}), again, () -> true)
        .publish(() -> Optional.of(change));
  }

  /** Its moves are a copy and a delete, as in a bucket. */
  private ObjectStore faulty(Fault fault) {
    var changes = new AtomicInteger();
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (self, method, arguments) -> {
              Callable<Object> call = () -> method.invoke(store, arguments);
              try {
                if (method.getName().equals("move")) {
                  String from = (String) arguments[0];
                  fault.around(
                      changes.incrementAndGet(),
                      () -> store.put((String) arguments[1], contentOf(from), Condition.ALWAYS));
                  ((ObjectStore) self).delete(from);
                  return null;
                }
                return method.getName().equals("delete")
                    ? fault.around(changes.incrementAndGet(), call)
                    : call.call();
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private byte[] contentOf(String file) {
    return store
        .get(file)
        .orElseThrow(() -> new StoreException(StoreException.Kind.CHANGED, "Gone."))
        .bytes();
  }

  private List<String> visible() {
    return store.list(url, 99).stream()
        .map(file -> file.url().substring(url.length()))
        .filter(path -> !path.startsWith("_daybreak-"))
        .toList();
  }

  @Test
  void aStopAtAnyCallIsCarriedOnAndThatCallDoesNothingLater() throws Exception {
    for (int at = 1; ; at++) {
      FolderChange change = begin();
      int stop = at;
      Queue<Callable<Object>> late = new ConcurrentLinkedQueue<>();
      FolderCommit.Outcome first =
          publish(
              faulty(
                  (nth, call) -> {
                    if (nth < stop) {
                      return call.call();
                    }
                    late.add(call);
                    throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
                  }),
              "j1",
              change,
              false);
      if (first instanceof FolderCommit.Committed) {
        assertThat(at).isGreaterThan(12);
        return;
      }
      assertThat(((FolderCommit.Unsettled) first).changed()).isTrue();
      if (visible().contains("_SUCCESS")) {
        assertThat(visible())
            .isIn(
                List.of("_SUCCESS", "p=1/old", "p=3/old"), Nodes.concat(List.of("_SUCCESS"), NEW));
      }
      assertThat(publish(store, "j1", change, true)).isEqualTo(new FolderCommit.Committed());
      assertThat(visible()).isEqualTo(Nodes.concat(List.of("_SUCCESS"), NEW));

      var _ = publish(store, "j2", staged("j2", List.of("p=1/old")), false);
      for (Callable<Object> call : late) {
        var _ = catchThrowable(call::call);
      }
      assertThat(publish(store, "j1", change, true)).isInstanceOf(FolderCommit.Stuck.class);
      assertThat(visible()).containsExactly("_SUCCESS", "p=1/old");
      assertThat(contentOf(url + "_SUCCESS")).asString().isEqualTo("j2\n");
    }
  }

  @Test
  void aRefusalSaysWhatIsVisible() throws Exception {
    FolderChange change = begin();
    IntFunction<ObjectStore> refusing =
        from ->
            faulty(
                (nth, call) -> {
                  if (nth >= from) {
                    throw new StoreException(StoreException.Kind.REFUSED, "Denied.");
                  }
                  return call.call();
                });
    assertThat(publish(refusing.apply(1), "j1", change, false))
        .isInstanceOf(FolderCommit.Rejected.class);
    assertThat(visible()).containsExactly("_SUCCESS", "p=1/old", "p=3/old");

    var stuck = (FolderCommit.Stuck) publish(refusing.apply(6), "j1", change, false);
    assertThat(stuck.whatIsVisible())
        .contains("Denied.", "0 of its files and 0 others, and has no _SUCCESS");
    assertThatThrownBy(() -> new Tables(store).pin(TableSpec.of(url)))
        .hasMessageContaining("did not finish");
    var _ = publish(store, "j2", staged("j2", NEW), false);
    assertThat(visible()).isEqualTo(Nodes.concat(List.of("_SUCCESS"), NEW));
  }

  @Test
  void nothingIsDeletedForFilesThatAreGone() throws Exception {
    FolderChange change = begin();
    store.delete(FolderOutput.stagingOf(url, "j1") + "/" + FolderOutput.staged(NEW.getLast(), 7));
    var rejected = (FolderCommit.Rejected) publish(store, "j1", change, false);
    assertThat(rejected.cause().code()).isEqualTo(ErrorCode.UPLOAD_GONE);
    assertThat(visible()).containsExactly("_SUCCESS", "p=1/old", "p=3/old");
  }

  @Test
  void anUploadThatOpensAfterItsJobsEndIsAborted() throws Exception {
    try (var s3 = EmbeddedS3.start(scratch);
        var bucket =
            ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()))) {
      String key = s3.createBucket("lake") + "/out/" + NEW.getFirst();
      List<ByteBuffer> file = List.of(ByteBuffer.allocate(5));
      assertThatThrownBy(
              () ->
                  WaitingFile.Upload.send(bucket, key, "j1", file, () -> PartPermit.State.REVOKED))
          .isInstanceOf(StoreException.class);
      var wanted = WaitingFile.Upload.send(bucket, key, "j1", file, PartPermit.ALWAYS);
      assertThat(bucket.listUploads(key)).containsExactly(wanted.id());
    }
  }

  @Test
  void uploadsAreCompletedOnceOrAborted() throws Exception {
    try (var s3 = EmbeddedS3.start(scratch);
        var bucket =
            ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()))) {
      var folder = new OutputFolder(bucket, s3.createBucket("lake") + "/out/", "j1", _ -> {});
      bucket.put(folder.url() + "p=3/old", new byte[1], Condition.ALWAYS);
      Function<String, WaitingFile> upload =
          path -> {
            long once = ++folders;
            bucket.put(folder.staged(path, once), new byte[0], Condition.ALWAYS);
            String key = folder.url() + path;
            String id = bucket.createUpload(key, "j1");
            String etag = bucket.uploadPart(key, id, 1, List.of(ByteBuffer.allocate(5)));
            return new WaitingFile(
                FolderOutput.staged(path, once), new WaitingFile.Upload(id, etag));
          };
      Function<List<WaitingFile>, FolderChange> prepare =
          files -> folder.prepare(OVERWRITE, files.stream().map(WaitingFile::line).toList());
      url = folder.url();

      List<WaitingFile> lost = NEW.stream().map(upload).toList();
      bucket.abortUpload(url + NEW.getLast(), lost.getLast().upload().id());
      assertThat(publish(bucket, "j1", prepare.apply(lost), false))
          .isInstanceOf(FolderCommit.Rejected.class);
      assertThat(bucket.head(url + "p=3/old")).isPresent();

      bucket.put(
          url + "_daybreak-j0/" + FolderOutput.staged("p=1/j0", 1), new byte[0], Condition.ALWAYS);
      var _ = bucket.createUpload(url + "p=1/j0", "j0");
      List<WaitingFile> files = NEW.stream().map(upload).toList();
      FolderChange change = prepare.apply(files);
      var stopping =
          new OutputFolder(
              bucket,
              url,
              "j1",
              place -> {
                if (place.equals(url + NEW.getLast())) {
                  throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
                }
              });
      assertThat(new FolderCommit(stopping, false, () -> true).publish(() -> Optional.of(change)))
          .isInstanceOf(FolderCommit.Unsettled.class);
      assertThat(publish(bucket, "j1", change, true)).isEqualTo(new FolderCommit.Committed());
      folder.sweep();
      assertThat(bucket.list(url, 99))
          .filteredOn(file -> !file.url().endsWith("/"))
          .map(file -> file.url().substring(url.length()) + " " + file.size())
          .containsExactly("_SUCCESS 3", NEW.getFirst() + " 5", NEW.getLast() + " 5");
      assertThat(Nodes.concat(NEW, List.of("p=1/j0")))
          .allMatch(path -> bucket.listUploads(url + path).isEmpty());
    }
  }

  @Test
  void aListingThatACommitCrossedIsMadeAgain() {
    var gate = new FolderGate();
    var listings = new AtomicInteger();
    Function<String, Integer> crossedBy =
        folder -> {
          listings.set(0);
          return gate.whenWhole(
              List.of("/lake/t/"),
              () -> {
                if (listings.incrementAndGet() == 1) {
                  gate.set(Set.of(folder));
                  gate.set(Set.of());
                }
                return listings.get();
              });
        };
    assertThat(Stream.of("/lake/", "/lake/t/", "/lake/t/p=1/", "/lake/tt/").map(crossedBy))
        .containsExactly(2, 2, 2, 1);
  }
}
