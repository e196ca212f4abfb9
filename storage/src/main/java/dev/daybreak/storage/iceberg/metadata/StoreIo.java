package dev.daybreak.storage.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.HeapBudget;
import dev.daybreak.storage.store.JudgedFiles;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The library's view of the store. Each file is read or written whole, and checked as it is read.
 */
@SuppressWarnings("serial") // The interface is Serializable for engines that ship it to workers.
public final class StoreIo implements FileIO {
  private static final Pattern FILE_SCHEME = Pattern.compile("^file:(//)?(?=/)");

  /** A store that cannot delete them by one request gets one for each, in turn. */
  private static final int DELETED_TOGETHER = 100;

  private final JudgedFiles files;
  private final Consumer<String> check;

  /** A commit reads back what it wrote. */
  private final Map<String, byte[]> written = new ConcurrentHashMap<>();

  /** What the last listing of a bucket's metadata folder has shown. */
  private volatile Map<String, ObjectInfo> listed = Map.of();

  private volatile @Nullable TableWork visit;

  /** Takes a check that throws for a URL that may not be used. */
  public StoreIo(ObjectStore store, Consumer<String> check) {
    this(new JudgedFiles(store, check), check);
  }

  private StoreIo(JudgedFiles files, Consumer<String> check) {
    this.files = files;
    this.check = check;
  }

  public ObjectStore store() {
    return files.store();
  }

  public JudgedFiles files() {
    return files;
  }

  /** For a writer, which must not copy what another table's manifests say into its own. */
  public static StoreIo below(String root, ObjectStore store, Consumer<String> check) {
    return new StoreIo(
        new JudgedFiles(store, check),
        url -> {
          if (!url.startsWith(root + "/") || url.contains("/../")) {
            throw new JobException(
                ErrorCode.NOT_SUPPORTED,
                "Cannot write to the table at %s: it keeps metadata outside that folder, at %s."
                    .formatted(root, url));
          }
          check.accept(url);
        });
  }

  /** The store's name for a location in a table's metadata. */
  public static String plain(String location) {
    return IcebergUrl.withoutHadoopScheme(withoutFileScheme(location));
  }

  /** Where the table's own metadata says that it lies. */
  public static String folderOf(TableMetadata table) {
    return IcebergUrl.place(IcebergUrl.of(plain(table.location())));
  }

  public static String withoutFileScheme(String location) {
    return location.startsWith("file:") ? FILE_SCHEME.matcher(location).replaceFirst("") : location;
  }

  /** The same, once it has passed the check. */
  public String urlOf(String location) {
    String url = plain(location);
    if (!url.startsWith("/") && !url.startsWith("s3://")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "An Iceberg table has a file at %s, which is neither in S3 nor an absolute path."
              .formatted(location));
    }
    check.accept(url);
    return url;
  }

  public List<ObjectInfo> metadataFiles(String root) {
    List<ObjectInfo> all = SharedLooks.list(store(), urlOf(root + "/metadata") + "/");
    if (!ObjectStores.isLocal(root)) {
      listed = all.stream().collect(Collectors.toMap(ObjectInfo::url, file -> file));
    }
    return all;
  }

  public Set<String> metadataUrls(String root) {
    return metadataFiles(root).stream().map(ObjectInfo::url).collect(Collectors.toSet());
  }

  /** Whether {@link #read} needs no request. */
  boolean knows(String url) {
    return Optional.ofNullable(listed.get(url)).flatMap(KnownFiles.in(store())::get).isPresent();
  }

  /** A file as the last listing showed it, or as it has become since. */
  public Optional<ObjectContent> read(String url) {
    KnownFiles known = KnownFiles.in(store());
    Optional<ObjectContent> file =
        Optional.ofNullable(listed.get(url)).flatMap(known::get).or(() -> files.get(url));
    file.ifPresent(content -> known.put(url, content));
    return file;
  }

  /** Writes a file that the next look will read. */
  public void write(String url, byte[] bytes, Condition condition) {
    if (ObjectStores.isLocal(url)) {
      files.put(url, bytes, condition);
    } else {
      KnownFiles.in(store())
          .wrote(url, new ObjectContent(bytes, store().put(url, bytes, condition)));
    }
  }

  /** Whether this process has given a file in a bucket this ETag within the last minute. */
  public boolean hasJustWritten(String url, String etag) {
    return KnownFiles.in(store()).hasJustWritten(url, etag);
  }

  /** Runs work that reads the table, and counts its memory against the thread's share of room. */
  public <T extends @Nullable Object> T visiting(String root, Supplier<T> work) {
    var started = new TableWork();
    visit = started;
    try {
      return about(root, work);
    } finally {
      started.threads.shutdownNow();
      written.clear();
      started.small.cancel();
    }
  }

  /** The same, for work that keeps nothing of what it reads. */
  public <T extends @Nullable Object> T briefly(String root, Supplier<T> work) {
    return HeapBudget.OF_PROCESS.briefly(root, () -> visiting(root, work));
  }

  public TableWork visit() {
    return requireNonNull(visit, "No work is under way");
  }

  /** Gives what the library throws the form that jobs report. It wraps the store's own failures. */
  public static <T extends @Nullable Object> T about(String root, Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof JobException || cause instanceof StoreException) {
          throw (RuntimeException) cause;
        }
      }
      throw new JobException(
          ErrorCode.BAD_DATA,
          "The metadata of the Iceberg table at %s is damaged, or of a kind that is not supported: %s"
              .formatted(root, e.getMessage()),
          e);
    }
  }

  public static JobException missing(String url) {
    return new JobException(
        ErrorCode.INPUT_CHANGED,
        "%s belongs to an Iceberg table, but is not there. If its snapshot has just expired, submit the job again."
            .formatted(url));
  }

  public TableMetadata readVersion(String url) {
    byte[] bytes = bytesOf(urlOf(url), HeapBudget.current()::take);
    try (InputStream packed = new ByteArrayInputStream(bytes);
        InputStream json =
            TableMetadataParser.Codec.fromFileName(url) == TableMetadataParser.Codec.GZIP
                ? new GZIPInputStream(packed)
                : packed) {
      HeapBudget.current().take(JsonSize.of(json));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return TableMetadataParser.read(new InMemoryInputFile(url, bytes));
  }

  /** Takes a list of manifests. */
  @Override
  public InputFile newInputFile(String location) {
    byte[] bytes = bytesOf(urlOf(location), visit()::opens);
    visit().parses(location, AvroFile.of(location, bytes), false);
    return new InMemoryInputFile(location, bytes);
  }

  AvroFile blocksOf(String location) {
    return AvroFile.of(location, bytesOf(urlOf(location), HeapBudget.current()::take));
  }

  /**
   * A tool that moves a table may leave a manifest's old length in the list, but not its counts.
   */
  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    String url = urlOf(manifest.path());
    byte[] bytes =
        visit().small.take(url).orElse(null) instanceof byte[] fetched
            ? fetched
            : bytesOf(url, visit()::opens);
    AvroFile file = AvroFile.of(manifest.path(), bytes);
    if (bytes.length < manifest.length()
        && (manifest.addedFilesCount() == null
            || manifest.existingFilesCount() == null
            || manifest.deletedFilesCount() == null
            || file.records()
                < (long) manifest.addedFilesCount()
                    + manifest.existingFilesCount()
                    + manifest.deletedFilesCount())) {
      throw AvroFile.cutShort(manifest.path());
    }
    visit().parses(manifest.path(), file, manifest.content() == ManifestContent.DATA);
    return new InMemoryInputFile(manifest.path(), bytes);
  }

  private byte[] bytesOf(String url, LongConsumer beforeReading) {
    if (written.get(url) instanceof byte[] own) {
      return own;
    }
    beforeReading.accept(
        Optional.ofNullable(listed.get(url))
            .or(() -> store().head(url))
            .orElseThrow(() -> missing(url))
            .size());
    return read(url).orElseThrow(() -> missing(url)).bytes();
  }

  @Override
  public OutputFile newOutputFile(String location) {
    String url = urlOf(location);
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new Content(url);
      }

      @Override
      public PositionOutputStream createOrOverwrite() {
        return create();
      }

      @Override
      public String location() {
        return location;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(location);
      }
    };
  }

  @Override
  public void deleteFile(String location) {
    files.delete(urlOf(location));
  }

  /**
   * Deletes those that lie in this folder, and the checksum that Hadoop keeps beside a local one.
   */
  public void deleteAllBelow(String root, Set<String> urls) {
    List<String> inside =
        urls.stream().filter(url -> url.startsWith(root + "/") && !url.contains("/../")).toList();
    if (ObjectStores.isLocal(root)) {
      SideBySide.each(
          inside,
          url -> {
            deleteFile(url);
            deleteChecksum(url);
          });
    } else {
      List<String> names =
          inside.stream().map(url -> urlOf(url).substring(root.length() + 1)).toList();
      SideBySide.each(
          names.stream().gather(Gatherers.windowFixed(DELETED_TOGETHER)).toList(),
          some -> store().deleteAll(root + "/", some));
    }
  }

  /** The same for a name that another writer may use again, as far as the store heeds the ETag. */
  public void deleteIfStill(String url, String etag) {
    try {
      files.delete(urlOf(url), etag);
    } catch (StoreException e) {
      if (!e.refusesTheCall()) {
        throw e;
      }
      deleteFile(url);
    }
    deleteChecksum(url);
  }

  private void deleteChecksum(String url) {
    if (ObjectStores.isLocal(url)) {
      int name = url.lastIndexOf('/') + 1;
      deleteFile(url.substring(0, name) + "." + url.substring(name) + ".crc");
    }
  }

  private final class Content extends PositionOutputStream {
    private final String url;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private boolean closed;

    Content(String url) {
      this.url = url;
    }

    @Override
    public long getPos() {
      return bytes.size();
    }

    @Override
    public void write(int value) {
      bytes.write(value);
    }

    @Override
    public void write(byte[] from, int offset, int length) {
      bytes.write(from, offset, length);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        byte[] content = bytes.toByteArray();
        StoreIo.this.write(url, content, Condition.ALWAYS);
        written.put(url, content);
      }
    }
  }
}
