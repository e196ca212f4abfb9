package dev.daybreak.storage.iceberg.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.util.List;

/** The file that names a table's version, for readers that do not list its folder. */
final class VersionHint {
  private static final String NAME = "version-hint.text";
  private static final int MAX_BYTES = 1024;

  private final StoreIo io;
  private final String folder;
  private String text = "";
  private Condition asRead = Condition.IF_ABSENT;

  VersionHint(StoreIo io, String folder) {
    this.io = io;
    this.folder = folder;
  }

  /** Takes the listing of its folder. */
  void read(List<ObjectInfo> files) {
    ObjectInfo file =
        files.stream().filter(each -> each.url().equals(folder + NAME)).findFirst().orElse(null);
    text = "";
    asRead = file == null ? Condition.IF_ABSENT : new Condition.IfMatch(file.etag());
    if (file == null || file.size() > MAX_BYTES) {
      return;
    }
    try {
      if (io.read(io.urlOf(file.url())).orElse(null) instanceof ObjectContent hint) {
        text = new String(hint.bytes(), UTF_8).strip();
        asRead = new Condition.IfMatch(hint.etag());
      }
    } catch (StoreException e) {
      if (!e.refusesTheCall()) {
        throw e;
      }
    }
  }

  /** 0 if it has none. */
  int number() {
    return text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
  }

  boolean names(String url) {
    return url.equals(folder + text) || url.equals(folder + text + ".metadata.json");
  }

  boolean exists() {
    return asRead instanceof Condition.IfMatch;
  }

  /** It never goes back: this fails with {@code CONDITION_FAILED} if it has changed. */
  void raiseTo(int number) {
    if (number() < number) {
      write(number);
    }
  }

  /**
   * Fails if it could not be raised past this number. It is written again to find that out, unless
   * this process has just written it.
   */
  void requireWritable(int number) {
    if (number() != number) {
      raiseTo(number);
      return;
    }
    if (asRead instanceof Condition.IfMatch(String etag)
        && io.hasJustWritten(folder + NAME, etag)) {
      return;
    }
    try {
      write(number);
    } catch (StoreException e) {
      // Writers that all do this must not keep one another from committing.
      if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
    }
  }

  /** For a table that has been dropped. Without it, readers list the folder. */
  void delete() {
    if (asRead instanceof Condition.IfMatch(String etag)) {
      io.deleteIfStill(folder + NAME, etag);
    }
  }

  private void write(int number) {
    String url = io.urlOf(folder + NAME);
    io.write(url, Integer.toString(number).getBytes(UTF_8), asRead);
    if (ObjectStores.isLocal(url)) {
      // Hadoop would take the new hint for a damaged one.
      io.files().delete(folder + "." + NAME + ".crc");
    }
  }
}
