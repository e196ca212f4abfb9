package dev.daybreak.storage.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.JudgedFiles;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Outputs;
import dev.daybreak.storage.store.Versions;
import dev.daybreak.storage.table.TableLogs;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A folder that one job is to write, and that job's hidden folder within it.
 *
 * @param url ends with a slash, and has no link in it
 * @param check throws for a place that may not be written
 */
public record OutputFolder(ObjectStore store, String url, String job, Consumer<String> check) {
  public static final String SUCCESS = "_SUCCESS";

  /** It is there while some of a commit's files may be, and others not. */
  public static final String UNFINISHED = "_UNFINISHED";

  /** Among the waiting files, it notes that the job has made the local folder. */
  private static final String MADE = "_MADE";

  /** Half of the connections are left for others. */
  static final int CALLS_AT_ONCE = 128;

  private static final int MAX_FILES = 1_000_000;

  /** Readers of a folder pass over names such as {@code _SUCCESS} and {@code .part.crc}. */
  private static final Pattern HIDDEN = Pattern.compile("/(\\.|_[^/=]*(/|$))");

  /** The logs of tables, whose readers need the old files, and a warehouse's other entries. */
  private static final Pattern OF_TABLE =
      Pattern.compile(
          "/(_delta_log|_spark_metadata|\\.hoodie)/|/(metadata/([^/]*\\.metadata|view|function)|_schema)\\.json$");

  /** Whether readers of the folder take this file below it for rows. */
  public static boolean isData(String folder, ObjectInfo file) {
    return !file.url().endsWith("/")
        && !HIDDEN.matcher(file.url().substring(folder.length() - 1)).find();
  }

  /** Whether it has rows, or was written with none. */
  public static boolean isWritten(ObjectStore store, String folder) {
    return list(store, folder).stream()
        .anyMatch(file -> isData(folder, file) || file.url().equals(folder + SUCCESS));
  }

  /** It changes with any of the folder's data files. */
  public static String digestOf(ObjectStore store, String folder) {
    String files =
        list(store, folder).stream()
            .filter(file -> isData(folder, file))
            .map(file -> file.url() + '\0' + Versions.etagOf(file))
            .collect(Collectors.joining("\0"));
    return UUID.nameUUIDFromBytes(files.getBytes(UTF_8)).toString();
  }

  /** Refuses a place that no folder of plain files can take. */
  public static void requirePlain(ObjectStore store, String folder) {
    String name = folder.substring(0, folder.length() - 1);
    if (ObjectStores.isLocal(folder) && store.head(name).isPresent()) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot write the folder %s: it is a file. Choose another name, or remove it."
              .formatted(name));
    }
    Outputs.requireRoomFor(store, folder + SUCCESS);
    if (TableLogs.logAround(store, folder).orElse(null) instanceof String log) {
      throw ofTable(folder, log);
    }
  }

  private static void requireOfNoTable(String folder, ObjectInfo file) {
    if (OF_TABLE.matcher(file.url()).find()) {
      throw ofTable(folder, file.url());
    }
  }

  private static JobException ofTable(String folder, String sign) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        "Cannot write plain files to %s: %s belongs to a table's log or a catalog. Choose another folder."
            .formatted(folder, sign));
  }

  private static List<ObjectInfo> list(ObjectStore store, String folder) {
    List<ObjectInfo> files = store.list(folder, MAX_FILES + 1);
    if (files.size() > MAX_FILES) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "There are more than %,d files below %s. Write a folder further down."
              .formatted(MAX_FILES, folder));
    }
    return files;
  }

  String staging() {
    return FolderOutput.stagingOf(url, job) + "/";
  }

  /** Where the job's own file of this name waits. */
  String staged(String mark, long once) {
    return staging() + FolderOutput.staged(mark, once);
  }

  JudgedFiles files() {
    return new JudgedFiles(store, check);
  }

  /** What this job's marks hold. It gives them ETags that no other job's have. */
  byte[] signature() {
    return (job + "\n").getBytes(UTF_8);
  }

  /** Makes the place in which workers put the files. */
  public void open() {
    requireReal(staging());
    // To a reader, an empty local folder would be a delivery of no rows.
    if (ObjectStores.isLocal(url) && !store.hasFolder(url)) {
      files().put(staged(MADE, 0), new byte[0], Condition.ALWAYS);
    } else {
      files().makeFolder(staging());
    }
  }

  /**
   * Works out what the commit of these files does, and has its marks wait with them.
   *
   * @param lines each a {@link WaitingFile#line}
   */
  public FolderChange prepare(FolderOutput output, List<String> lines) {
    List<WaitingFile> files = lines.stream().map(WaitingFile::parse).toList();
    List<String> added = files.stream().map(WaitingFile::path).toList();
    long once = ThreadLocalRandom.current().nextLong();
    boolean replacesAll = output.mode() == FolderOutput.Mode.OVERWRITE && output.scope().isEmpty();
    if (!replacesAll && store.head(url + UNFINISHED).isPresent()) {
      throw unfinished(url + UNFINISHED);
    }
    if ((output.mode() == FolderOutput.Mode.CREATE && isWritten(store, url))
        || (output.seen() != null && !output.seen().equals(digestOf(store, url)))) {
      throw new JobException(
          ErrorCode.WRITE_CONFLICT, "Another writer changed %s while this job ran.".formatted(url));
    }
    List<String> folders = added.stream().map(Partitions::folderOf).distinct().toList();
    folders.forEach(folder -> requireReal(url + folder));
    List<String> emptied =
        switch (output.mode()) {
          case CREATE, APPEND -> List.of();
          case OVERWRITE -> List.of(output.scope());
          case OVERWRITE_PARTITIONS -> folders;
        };
    if (!added.stream().allMatch(path -> path.startsWith(output.scope()))) {
      throw new IllegalStateException("A file lies outside the partition that the statement names");
    }
    refuseOtherSpellings(emptied, output.texts());
    Map<String, String> replaced = new TreeMap<>();
    for (List<ObjectInfo> old : SideBySide.map(emptied, folder -> list(store, url + folder))) {
      for (ObjectInfo file : old) {
        if (isReplaced(file.url())) {
          requireOfNoTable(url, file);
          requireReal(file.url());
          replaced.put(file.url().substring(url.length()), Versions.etagOf(file));
        }
      }
    }
    // This also fails, while nothing has changed, if the pool may not delete there.
    boolean conditional = files().deletesOnCondition(staged("_TRIAL", once));
    files().put(staged(UNFINISHED, once), signature(), Condition.ALWAYS);
    files().put(staged(SUCCESS, once), signature(), Condition.ALWAYS);
    return new FolderChange(
        files, once, replaced, conditional, store.head(url + SUCCESS).isPresent());
  }

  /** For a folder that has this mark, while no job of the pool is committing there. */
  public static JobException unfinished(String mark) {
    return new JobException(
        ErrorCode.BAD_DATA,
        "%s has only some of its files: the job that %s names did not finish writing it. Overwrite the whole folder, or mend it and delete that file."
            .formatted(Partitions.folderOf(mark), mark));
  }

  /** As a number {@code month=01} is {@code month=1}, so its rows would outlive their overwrite. */
  private void refuseOtherSpellings(List<String> partitions, List<String> texts) {
    Map<String, List<String>> byParent =
        foldersOf(partitions).stream().collect(Collectors.groupingBy(Partitions::folderOf));
    SideBySide.each(
        byParent.entrySet(),
        each -> {
          String parent = each.getKey();
          Set<String> written = new HashSet<>();
          each.getValue().forEach(folder -> written.add(folder.substring(parent.length())));
          Set<String> meant =
              written.stream()
                  .map(name -> Partitions.meaningOf(name, texts))
                  .collect(Collectors.toSet());
          for (String name : store.folders(parent.substring(0, parent.length() - 1))) {
            if (!written.contains(name)
                && meant.contains(Partitions.meaningOf(name, texts))
                && !store.list(parent + name + "/", 1).isEmpty()) {
              throw new JobException(
                  ErrorCode.OUTPUT_EXISTS,
                  "Cannot overwrite a partition that is also spelt %s. Rename or remove that folder, overwrite the whole output, or write the value as a string in that form."
                      .formatted(parent + name));
            }
          }
        });
  }

  private boolean isReplaced(String file) {
    return !file.endsWith("/")
        && !file.startsWith(staging())
        && !file.equals(url + SUCCESS)
        && !file.equals(url + UNFINISHED)
        && !file.endsWith(ObjectStores.DISK_MARKER);
  }

  private void requireReal(String place) {
    String name = place.replaceFirst("/$", "");
    if (ObjectStores.isLocal(name) && !ObjectStores.real(name + "/-").equals(name + "/-")) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "Cannot write %s: a link leads %s elsewhere. Remove the link.".formatted(url, name));
    }
    check.accept(name);
  }

  /** The folders on the way to these paths, each before those within it. */
  NavigableSet<String> foldersOf(Collection<String> paths) {
    NavigableSet<String> folders = new TreeSet<>();
    for (String path : paths) {
      for (int end = path.indexOf('/'); end > 0; end = path.indexOf('/', end + 1)) {
        folders.add(url + path.substring(0, end));
      }
    }
    return folders;
  }

  /** Deletes whatever still waits, after which no commit of the job can go on. */
  public void sweep() {
    sweep(marked -> marked);
  }

  /** The same. Of the keys that marks name, the function makes those whose uploads are aborted. */
  public void sweep(Function<List<String>, Collection<String>> keys) {
    List<ObjectInfo> all = store.list(staging(), Integer.MAX_VALUE);
    List<String> left = all.stream().map(ObjectInfo::url).toList();
    if (!left.isEmpty()) {
      requireReal(staging());
    }
    // No link leads to a file of the job's own.
    List<String> own =
        left.stream()
            .filter(file -> !file.endsWith("/") && ObjectStores.real(file).equals(file))
            .toList();
    if (ObjectStores.isLocal(url)) {
      SideBySide.each(own, files()::delete);
    } else {
      abortUploadsTo(
          keys.apply(keysOf(all.stream().filter(file -> file.size() == 0).map(ObjectInfo::url))));
      store.deleteAll(staging(), own.stream().map(this::nameOf).toList());
    }
    // Some stores list the folders that they keep objects in.
    left.reversed().stream().filter(file -> file.endsWith("/")).forEach(store::delete);
    if (ObjectStores.isLocal(url)) {
      removeTree(staging());
      if (left.contains(staged(MADE, 0))) {
        files().removeIfEmpty(url);
      }
    }
  }

  private String nameOf(String staged) {
    return staged.substring(staging().length());
  }

  /**
   * Ends the uploads that any job's marks among these files stand for. A key has its job's id, so
   * every upload to it is that job's.
   */
  void abortUploadsOf(Stream<String> files) {
    abortUploadsTo(keysOf(files));
  }

  private static List<String> keysOf(Stream<String> marks) {
    return marks
        .filter(file -> !ObjectStores.isLocal(file))
        .flatMap(file -> FolderOutput.placeOf(file).stream())
        .toList();
  }

  private void abortUploadsTo(Collection<String> keys) {
    SideBySide.each(
        keys.stream().distinct().toList(),
        CALLS_AT_ONCE,
        key -> store.listUploads(key).forEach(id -> store.abortUpload(key, id)));
  }

  private void removeTree(String folder) {
    if (ObjectStores.real(folder + "-").equals(folder + "-")) {
      store.folders(folder).forEach(name -> removeTree(folder + name + "/"));
      files().removeIfEmpty(folder);
    }
  }
}
