package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;
import static java.util.Objects.requireNonNull;

import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.PartPermit;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.StoreException.Kind;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An object store with S3's conditional writes and multipart uploads. */
final class Store {
  @SuppressWarnings("ArrayRecordComponent") // Objects are told apart by their ETags.
  record Stored(byte[] bytes, String etag, @Nullable String owner) {}

  record OpenUpload(String url, String owner, Map<Integer, byte[]> parts) {}

  /** How late a write to the pool's mark may arrive. */
  static final long LATEST_MARK = SECOND / 2;

  final NavigableMap<String, Stored> objects = new TreeMap<>();
  final Map<String, OpenUpload> uploads = new TreeMap<>();

  /** The uploads about which every call fails. */
  final Set<String> damaged = new HashSet<>();

  /** The chance that a call fails, before or after it has taken effect. */
  double flakiness;

  /** Added before and after whatever a coordinator does at the store, and to tasks that use it. */
  long delayMicros;

  /** Until when the pool's mark can be neither read nor written. */
  long markAwayUntil;

  /** The keys whose output a reader has taken away or replaced. */
  final Set<String> consumed = new HashSet<>();

  /** The jobs of which another program has aborted an upload. */
  final Set<String> abortedByOthers = new HashSet<>();

  private final World world;
  private long versions;

  Store(World world) {
    this.world = world;
  }

  /** The store as one machine reaches it. */
  ObjectStore from(String machine) {
    return new Client(machine);
  }

  /** The store as it is, for a reader that checks it. */
  ObjectStore withoutFaults() {
    return new Client(null);
  }

  /** For a witness that reads on threads of its own, which must not throw the dice. */
  <T> T reliably(Supplier<T> calls) {
    double before = flakiness;
    flakiness = 0;
    try {
      return calls.get();
    } finally {
      flakiness = before;
    }
  }

  String write(String url, byte[] bytes, Condition condition, @Nullable String owner) {
    Stored old = objects.get(url);
    boolean allowed =
        switch (condition) {
          case Condition.Always() -> true;
          case Condition.IfAbsent() -> old == null;
          case Condition.IfMatch(String etag) -> old != null && old.etag.equals(etag);
        };
    if (!allowed) {
      throw new StoreException(Kind.CONDITION_FAILED, url + " is taken");
    }
    Stored stored = new Stored(bytes, "v" + ++versions, owner);
    objects.put(url, stored);
    if (owner != null && isOutput(url)) {
      world.promises.published(url, old, stored);
    }
    if (world.table != null && SimTable.isVersion(url)) {
      world.table.poll();
    }
    return stored.etag;
  }

  private static boolean isOutput(String url) {
    return !url.startsWith(Consensus.STATE_URL);
  }

  private void requireSound(String id) {
    if (damaged.contains(id)) {
      throw new StoreException(Kind.GIVEN_UP, "Upload " + id + " is damaged");
    }
  }

  private OpenUpload open(String id) {
    requireSound(id);
    OpenUpload upload = uploads.get(id);
    if (upload == null) {
      throw new StoreException(Kind.UPLOAD_GONE, "No upload " + id);
    }
    return upload;
  }

  private static String etagOf(byte[] part) {
    return Integer.toHexString(Arrays.hashCode(part));
  }

  private void complete(String id, List<String> etags, Condition condition) {
    OpenUpload upload = open(id);
    var whole = new ByteArrayOutputStream();
    for (int number = 1; number <= etags.size(); number++) {
      byte[] part = upload.parts.get(number);
      if (part == null || !etagOf(part).equals(etags.get(number - 1))) {
        throw new StoreException(Kind.UPLOAD_GONE, "Upload " + id + " lacks part " + number);
      }
      whole.writeBytes(part);
    }
    write(upload.url, whole.toByteArray(), condition, upload.owner);
    uploads.remove(id);
    if (world.faults.contains(Fault.OUTPUT_CONSUMED) && world.chance(0.5)) {
      // A reader that watches the key can be quicker than the leader's next call.
      if (world.chance(0.5)) {
        consume(upload.url);
      } else {
        world.time.after(world.between(100, SECOND), () -> consume(upload.url));
      }
    }
  }

  /** Aborts about half of the open uploads, as another program might. */
  void abortSome() {
    for (String id : List.copyOf(uploads.keySet())) {
      if (world.chance(0.5)) {
        abortedByOthers.add(requireNonNull(uploads.remove(id)).owner);
      }
    }
  }

  /** Takes an output away, or puts another writer's object in its place. */
  void consume(String url) {
    if (objects.get(url) instanceof Stored output && output.owner != null && isOutput(url)) {
      world.trace("!!!", "a reader takes " + url);
      consumed.add(url);
      objects.remove(url);
      if (world.chance(0.4)) {
        write(url, new byte[0], Condition.ALWAYS, null);
      }
    }
  }

  static void late(Runnable call) {
    try {
      call.run();
    } catch (StoreException _) {
      // Nobody waits for the answer.
    }
  }

  private final class Client implements ObjectStore {
    private final @Nullable String machine;

    Client(@Nullable String machine) {
      this.machine = machine;
    }

    private <T> T call(Supplier<T> effect) {
      if (machine == null) {
        return effect.get();
      }
      if (!world.network.passes(machine, Network.STORE) || fails()) {
        throw new StoreException(Kind.TRY_AGAIN, "The store did not answer");
      }
      T result = effect.get();
      if (fails()) {
        throw new StoreException(Kind.DOUBTFUL, "The store's reply was lost");
      }
      return result;
    }

    private void requireMarkIfAt(String url) {
      if (machine != null
          && url.startsWith(Consensus.MARK_URL)
          && world.time.now() < markAwayUntil) {
        throw new StoreException(Kind.TRY_AGAIN, "The mark's store did not answer");
      }
    }

    private boolean fails() {
      return flakiness > 0 && world.chance(flakiness);
    }

    @Override
    public List<ObjectInfo> list(String folderUrl, int limit) {
      requireMarkIfAt(folderUrl);
      return call(
          () ->
              objects.subMap(folderUrl, folderUrl + Character.MAX_VALUE).entrySet().stream()
                  .limit(limit)
                  .map(
                      e ->
                          new ObjectInfo(
                              e.getKey(), e.getValue().bytes.length, e.getValue().etag, null))
                  .toList());
    }

    @Override
    public Optional<ObjectInfo> head(String url) {
      return call(
          () ->
              Optional.ofNullable(objects.get(url))
                  .map(found -> new ObjectInfo(url, found.bytes.length, found.etag, found.owner)));
    }

    @Override
    public Optional<ObjectContent> get(String url) {
      return call(
          () ->
              Optional.ofNullable(objects.get(url))
                  .map(found -> new ObjectContent(found.bytes, found.etag)));
    }

    @Override
    public void read(String url, String etag, long offset, byte[] into, int at, int length) {
      throw new UnsupportedOperationException("Simulated tasks compute their input");
    }

    @Override
    public String put(String url, byte[] content, Condition condition) {
      requireMarkIfAt(url);
      if (world.restores != null
          && machine != null
          && url.startsWith(Consensus.MARK_URL)
          && world.chance(0.03)) {
        world.time.after(world.between(1, LATEST_MARK), () -> write(url, content, condition, null));
        throw new StoreException(Kind.DOUBTFUL, "The store has not answered in time");
      }
      // A commit is one call among hundreds, so it fails in every seed, and not only in a flaky
      // one.
      if (SimTable.isVersion(url) && world.chance(0.2)) {
        world.time.after(
            world.between(1, MINUTE), () -> late(() -> write(url, content, condition, null)));
        throw new StoreException(Kind.DOUBTFUL, "The store has not answered in time");
      }
      return call(() -> write(url, content, condition, null));
    }

    @Override
    public void claim(String url, String owner) {
      call(() -> write(url, new byte[0], Condition.IF_ABSENT, owner));
    }

    @Override
    public void delete(String url) {
      call(() -> objects.keySet().remove(url));
    }

    @Override
    public String createUpload(String url, String owner) {
      return call(
          () -> {
            String id = "u" + ++versions;
            uploads.put(id, new OpenUpload(url, owner, new TreeMap<>()));
            return id;
          });
    }

    @Override
    public String uploadPart(
        String url, String id, int number, Iterable<ByteBuffer> content, PartPermit permit) {
      byte[] part = content.iterator().next().array();
      return call(
          () -> {
            open(id).parts.put(number, part);
            return etagOf(part);
          });
    }

    @Override
    public void completeUpload(String url, String id, List<String> etags, Condition condition) {
      if (fails()) {
        if (world.chance(0.5)) {
          world.time.after(
              world.between(MILLI, MINUTE), () -> late(() -> complete(id, etags, condition)));
        }
        throw new StoreException(Kind.DOUBTFUL, "The store has not answered in time");
      }
      call(
          () -> {
            complete(id, etags, condition);
            return id;
          });
    }

    @Override
    public void abortUpload(String url, String id) {
      call(
          () -> {
            requireSound(id);
            return uploads.keySet().remove(id);
          });
    }

    @Override
    public boolean hasParts(String url, String id) {
      return call(() -> uploads.containsKey(id) && !open(id).parts.isEmpty());
    }

    @Override
    public List<String> listUploads(String url) {
      return call(
          () ->
              uploads.entrySet().stream()
                  .filter(upload -> upload.getValue().url.equals(url))
                  .map(Map.Entry::getKey)
                  .toList());
    }
  }
}
