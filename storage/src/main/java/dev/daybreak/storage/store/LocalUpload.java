package dev.daybreak.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An open upload to a local path: a hidden folder of parts beside the target.
 *
 * <p>Invariant: the file that is published is linked or renamed from inside that folder. Calls hold
 * the folder, so that it cannot be swapped. To end it, its owner's file is deleted, which every try
 * reads after it begins, and then the tries are stopped: so a paused writer that wakes afterwards
 * can publish nothing. Only then is it renamed. After publishing it is left empty, as a receipt.
 */
final class LocalUpload {
  /** An extended attribute lives on the inode, so it appears with the file, in the same step. */
  private static final String OWNER_ATTRIBUTE = "daybreak.owner";

  private static final String OWNER_FILE = "owner";
  private static final String ABORTED = ".aborted";
  private static final String PUBLISHED = ".published";

  private static final int SIGNED_VERSION = 8;
  private static final int NOBODY = 65_534;
  private static final int MAX_EMPTYINGS = 8;

  /** Another user's folder has the upload's name, so this node takes the upload to be missing. */
  static final class Foreign extends NoSuchFileException {
    private static final long serialVersionUID = 1;

    Foreign(Path folder) {
      super(folder.toString());
    }
  }

  /** The output as messages name it. The other two paths go by way of its held folder. */
  private final Path named;

  private final Path target;
  private final Path folder;

  LocalUpload(HeldFile parent, Path named, String id) {
    this.named = named;
    this.target = parent.path().resolve(String.valueOf(named.getFileName()));
    this.folder = target.resolveSibling(prefixOf(target) + uuidOf(id));
  }

  /**
   * An id that a bucket gave, before the pool's state moved to a disk, names an upload that is
   * gone.
   */
  private static UUID uuidOf(String id) {
    try {
      return UUID.fromString(id);
    } catch (IllegalArgumentException _) {
      return UUID.nameUUIDFromBytes(id.getBytes(UTF_8));
    }
  }

  /**
   * The folder now at this name, if it is the node's own and no link. Only that shows that the
   * parent is the one judged.
   */
  private static HeldFile hold(Path folder) throws IOException {
    var held = new HeldFile(folder);
    try {
      requireAt(held, folder);
      int maker = (Integer) Files.getAttribute(held.path(), "unix:uid");
      int self = HeldFile.ON_LINUX ? Libc.user() : maker;
      // A network file system may take root for nobody.
      if (maker != self && !(self == 0 && maker == NOBODY)) {
        throw new Foreign(folder);
      }
      return held;
    } catch (IOException e) {
      held.close();
      throw e;
    }
  }

  private static void requireAt(HeldFile held, Path name) throws IOException {
    Object inode = Files.getAttribute(held.path(), "fileKey");
    if (!inode.equals(Files.getAttribute(name, "fileKey", LinkOption.NOFOLLOW_LINKS))) {
      throw new NoSuchFileException(name.toString());
    }
  }

  private static String prefixOf(Path target) {
    // The name is hashed because the target's own may already be as long as a name can be.
    return ".upload-"
        + UUID.nameUUIDFromBytes(String.valueOf(target.getFileName()).getBytes(UTF_8))
        + "-";
  }

  static String create(HeldFile parent, Path target, String owner) throws IOException {
    String id = new UUID(signOf(parent), UUID.randomUUID().getLeastSignificantBits()).toString();
    var upload = new LocalUpload(parent, target, id);
    try {
      // A name that the file system cannot hold is refused now, and not after the job's work.
      var _ = Files.readAttributes(upload.target, BasicFileAttributes.class);
    } catch (NoSuchFileException _) {
      // As it usually is.
    }
    Files.createDirectory(
        upload.folder, PosixFilePermissions.asFileAttribute(PrivateFolders.OWNER_ONLY));
    try (HeldFile held = hold(upload.folder)) {
      upload.mark(Files.createFile(held.path().resolve(OWNER_FILE)), owner);
    }
    return id;
  }

  /** The first half of an upload's id: a UUID of version 8, from the inode of its parent. */
  private static long signOf(HeldFile parent) throws IOException {
    return (Long) Files.getAttribute(parent.path(), "unix:ino") << 16 | SIGNED_VERSION << 12;
  }

  /** Whether the upload was opened in another folder, as when this one is a bare mount point. */
  static boolean isElsewhere(HeldFile parent, String id) throws IOException {
    UUID parsed = uuidOf(id);
    return parsed.version() == SIGNED_VERSION && parsed.getMostSignificantBits() != signOf(parent);
  }

  private void mark(Path marker, String owner) throws IOException {
    try {
      setOwner(marker, owner);
    } catch (IOException e) {
      abort();
      if (!LocalFailures.says(e, "not supported")) {
        throw e;
      }
      throw new StoreException(
          StoreException.Kind.REFUSED,
          "Cannot write %s: its file system must have extended attributes (%s)."
              .formatted(named, e.getMessage()),
          e);
    }
  }

  static List<String> list(Path target) throws IOException {
    String prefix = prefixOf(target);
    List<String> ids = new ArrayList<>();
    try (var folders = Files.newDirectoryStream(LocalFiles.folderOf(target), prefix + "*")) {
      for (Path folder : folders) {
        ids.add(
            String.valueOf(folder.getFileName()).substring(prefix.length()).replace(ABORTED, ""));
      }
    } catch (NoSuchFileException e) {
      return List.of();
    }
    ids.removeIf(id -> id.endsWith(PUBLISHED));
    return ids;
  }

  String writePart(LocalFiles.Creator creator, int number, Iterable<ByteBuffer> content)
      throws IOException {
    CRC32C checksum = new CRC32C();
    content.forEach(buffer -> checksum.update(buffer.duplicate()));
    String etag = Long.toHexString(checksum.getValue());
    try (HeldFile held = hold(folder)) {
      Path staged = held.path().resolve(UUID.randomUUID().toString());
      try {
        LocalFiles.write(creator, staged, content);
        LocalFiles.sync(staged);
        Files.move(staged, part(held, number, etag), ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(staged);
      }
      requireAt(held, folder);
    }
    return etag;
  }

  boolean hasParts() throws IOException {
    try (HeldFile held = hold(folder);
        DirectoryStream<Path> parts = Files.newDirectoryStream(held.path(), "part-*")) {
      return parts.iterator().hasNext();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  void complete(
      LocalFiles.Creator creator, List<String> partEtags, Condition condition, boolean measuresRoom)
      throws IOException {
    try (HeldFile held = hold(folder)) {
      var completion = new LocalCompletion(held.path(), condition);
      LocalCompletion.Outcome earlier = completion.stopOthers(target);
      // A folder that has been renamed may be half emptied, and then shows nothing for certain.
      requireAt(held, folder);
      switch (earlier) {
        case PUBLISHED -> LocalFiles.syncName(target);
        case UNKNOWN -> {
          end(ABORTED);
          throw new StoreException(
              StoreException.Kind.DOUBTFUL, "Cannot tell whether %s was written.".formatted(named));
        }
        case UNPUBLISHED -> {
          try {
            if (measuresRoom) {
              requireRoom(held, partEtags);
            }
            join(creator, held, partEtags, completion.file());
          } catch (IOException e) {
            completion.withdraw();
            throw e;
          }
          completion.publish(target);
        }
      }
    } catch (NoSuchFileException e) {
      if (!Files.exists(renamed(PUBLISHED))) {
        throw e;
      }
    } catch (StoreException e) {
      throw e.renaming(target.toString(), named.toString());
    }
    try {
      end(PUBLISHED);
    } catch (IOException _) {
      // The output is published all the same, and the abort clears what is left.
    }
  }

  private void requireRoom(HeldFile held, List<String> partEtags) throws IOException {
    long bytes = 0;
    for (int i = 0; i < partEtags.size(); i++) {
      bytes += Files.size(part(held, i + 1, partEtags.get(i)));
    }
    if (held.path().toFile().getUsableSpace() < bytes) {
      throw new FileSystemException(named.toString(), null, "No space left on device");
    }
  }

  private void join(LocalFiles.Creator creator, HeldFile held, List<String> partEtags, Path staged)
      throws IOException {
    try (WritableByteChannel whole = creator.create(staged)) {
      for (int i = 0; i < partEtags.size(); i++) {
        try (FileChannel part =
            FileChannel.open(part(held, i + 1, partEtags.get(i)), LinkOption.NOFOLLOW_LINKS)) {
          for (long at = 0, size = part.size(); at < size; ) {
            at += part.transferTo(at, size - at, whole);
          }
        }
      }
    }
    String owner = ownerOf(held.path().resolve(OWNER_FILE));
    if (owner == null) {
      throw StoreException.uploadGone(target.toString());
    }
    setOwner(staged, owner);
    InheritedAccess.REAL.copy(target, staged);
  }

  void abort() throws IOException {
    end(ABORTED);
    delete(renamed(ABORTED));
    delete(renamed(PUBLISHED));
  }

  private void end(String how) throws IOException {
    try (HeldFile held = hold(folder)) {
      Files.deleteIfExists(held.path().resolve(OWNER_FILE));
      LocalCompletion.stopAll(held.path());
    } catch (NoSuchFileException _) {
      // It has ended already.
    }
    try {
      Files.move(folder, renamed(how), ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      // Ended already, but perhaps not yet cleared away.
    }
    empty(renamed(how));
  }

  private Path renamed(String how) {
    return folder.resolveSibling(folder.getFileName() + how);
  }

  private static void empty(Path folder) throws IOException {
    try (var held = new HeldFile(folder)) {
      // A link may stand in the folder's place, and what it leads to is not the upload's.
      requireAt(held, folder);
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(held.path())) {
        for (Path entry : entries) {
          delete(entry);
        }
      }
    } catch (NoSuchFileException _) {
      // Another call has cleared it away.
    }
  }

  private static void delete(Path entry) throws IOException {
    for (int tries = 1; ; tries++) {
      if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
        empty(entry);
      }
      try {
        Files.deleteIfExists(entry);
        return;
      } catch (DirectoryNotEmptyException e) {
        // A writer that still holds the folder has added to it.
        if (tries == MAX_EMPTYINGS) {
          throw e;
        }
      }
    }
  }

  private static Path part(HeldFile held, int number, String etag) {
    return held.path().resolve("part-" + number + "-" + Long.parseLong(etag, 16));
  }

  private static void setOwner(Path file, String owner) throws IOException {
    attributesOf(file).write(OWNER_ATTRIBUTE, UTF_8.encode(owner));
  }

  static @Nullable String ownerOf(Path file) throws IOException {
    UserDefinedFileAttributeView attributes = attributesOf(file);
    try {
      if (!attributes.list().contains(OWNER_ATTRIBUTE)) {
        return null;
      }
    } catch (FileSystemException e) {
      // Inputs may lie on a file system that could never have taken an output.
      if (String.valueOf(e.getReason()).endsWith("not supported")) {
        return null;
      }
      throw e;
    }
    ByteBuffer value = ByteBuffer.allocate(attributes.size(OWNER_ATTRIBUTE));
    attributes.read(OWNER_ATTRIBUTE, value);
    return UTF_8.decode(value.flip()).toString();
  }

  private static UserDefinedFileAttributeView attributesOf(Path file) throws IOException {
    var view = Files.getFileAttributeView(file, UserDefinedFileAttributeView.class);
    if (view == null) {
      throw new IOException("extended attributes are not supported");
    }
    return view;
  }
}
