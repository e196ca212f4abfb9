package dev.daybreak.storage.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The calls of Linux on files that Java lacks. */
@SuppressWarnings("restricted")
final class Libc {
  private static final int O_PATH = 0x200000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int AT_FDCWD = -100;
  private static final int RENAME_NOREPLACE = 1;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final int ENOENT = 2;
  private static final int EAGAIN = 11;
  private static final int EACCES = 13;
  private static final int EEXIST = 17;
  private static final int EINVAL = 22;
  private static final int ENOSYS = 38;
  private static final int ENODATA = 61;
  private static final int EOPNOTSUPP = 95;
  private static final long MAX_ATTRIBUTE_BYTES = 64 << 10;
  private static final long MAX_REASON_BYTES = 1024;
  private static final Charset NAMES =
      Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"));

  private static final MethodHandle OPEN = function("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle USER = function("geteuid", JAVA_INT);
  private static final MethodHandle LOCK = function("flock", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle REASON = function("strerror", JAVA_LONG, JAVA_INT);
  private static final @Nullable MethodHandle RENAME =
      Linker.nativeLinker().defaultLookup().find("renameat2").isPresent()
          ? function("renameat2", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT)
          : null;

  /** Linked apart, because only an overwrite needs them. */
  private static final class Attributes {
    static final MethodHandle GET =
        function("getxattr", JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);
    static final MethodHandle SET =
        function("lsetxattr", JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT);
    static final MethodHandle REMOVE = function("lremovexattr", JAVA_INT, ADDRESS, ADDRESS);
  }

  private Libc() {}

  /** A descriptor that only stands for a file, so it needs no right to read or list it. */
  static int hold(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return (int) checked(file, call(OPEN, nameOf(file, arena), O_PATH | O_CLOEXEC));
    }
  }

  /** A descriptor that has the folder's sole lock until it is closed, or -1 if another has it. */
  static int lock(Path folder) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) checked(folder, call(OPEN, nameOf(folder, arena), O_CLOEXEC));
      long result = call(LOCK, descriptor, LOCK_EX | LOCK_NB);
      if (result == 0) {
        return descriptor;
      }
      close(descriptor);
      return result == -EAGAIN ? -1 : (int) checked(folder, result);
    }
  }

  /** Renames a file unless its new name is taken. False if the file system cannot, as NFS. */
  static boolean renameIfFree(Path from, Path to) throws IOException {
    if (RENAME == null) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      long result =
          call(
              RENAME, AT_FDCWD, nameOf(from, arena), AT_FDCWD, nameOf(to, arena), RENAME_NOREPLACE);
      return result != -EINVAL
          && result != -ENOSYS
          && result != -EOPNOTSUPP
          && checked(to, result) == 0;
    }
  }

  static void close(int descriptor) {
    var _ = call(CLOSE, descriptor);
  }

  static int user() {
    return (int) call(USER);
  }

  /** An extended attribute of any namespace, if the file has it. */
  static byte @Nullable [] attribute(Path file, String attribute) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(MAX_ATTRIBUTE_BYTES);
      MemorySegment key = arena.allocateFrom(attribute);
      long size = call(Attributes.GET, nameOf(file, arena), key, bytes, bytes.byteSize());
      return isAbsent(size) ? null : bytes.asSlice(0, checked(file, size)).toArray(JAVA_BYTE);
    }
  }

  /** Gives an attribute this value, or removes it. */
  static void setAttribute(Path file, String attribute, byte @Nullable [] bytes)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = nameOf(file, arena);
      MemorySegment key = arena.allocateFrom(attribute);
      if (bytes == null) {
        long result = call(Attributes.REMOVE, name, key);
        checked(file, isAbsent(result) ? 0 : result);
      } else {
        MemorySegment value = arena.allocateFrom(JAVA_BYTE, bytes);
        checked(file, call(Attributes.SET, name, key, value, value.byteSize(), 0));
      }
    }
  }

  private static boolean isAbsent(long result) {
    return result == -ENODATA || result == -EOPNOTSUPP;
  }

  private static MemorySegment nameOf(Path file, Arena arena) {
    return arena.allocateFrom(JAVA_BYTE, (file + "\0").getBytes(NAMES));
  }

  private static long checked(Path file, long result) throws IOException {
    if (result >= 0) {
      return result;
    }
    String name = file.toString();
    throw switch ((int) -result) {
      case ENOENT -> new NoSuchFileException(name);
      case EACCES -> new AccessDeniedException(name);
      case EEXIST -> new FileAlreadyExistsException(name);
      default -> new FileSystemException(name, null, reasonOf((int) -result));
    };
  }

  /** In the words that the JDK's own failures have. */
  private static String reasonOf(int errno) {
    return MemorySegment.ofAddress(call(REASON, errno)).reinterpret(MAX_REASON_BYTES).getString(0);
  }

  /** The call's result, or its errno negated. */
  private static long call(MethodHandle function, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      Object[] all = new Object[arguments.length + 1];
      all[0] = errno;
      System.arraycopy(arguments, 0, all, 1, arguments.length);
      long result = ((Number) function.invokeWithArguments(all)).longValue();
      return result < 0 ? -errno.get(JAVA_INT, 0) : result;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle function(String name, MemoryLayout result, MemoryLayout... given) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(result, given),
        Linker.Option.captureCallState("errno"));
  }
}
