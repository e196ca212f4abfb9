package dev.daybreak.coordinator.disks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where this node has something mounted. Device numbers do not tell two mounts of one disk apart.
 *
 * @param ids of the uppermost mount on each folder
 */
record MountPoints(Map<String, Long> ids) {
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL = Pattern.compile("\\\\[0-7]{3}");

  static MountPoints read(Path mountinfo) throws IOException {
    return parse(new String(Files.readAllBytes(mountinfo), UTF_8));
  }

  static MountPoints parse(String mountinfo) {
    Map<String, Long> ids = new TreeMap<>();
    for (String line : mountinfo.lines().toList()) {
      String[] fields = line.split(" ", -1);
      String folder =
          OCTAL
              .matcher(fields[MOUNT_POINT_FIELD])
              .replaceAll(escape -> characterOf(escape.group().substring(1)));
      ids.put(folder, Long.valueOf(fields[0]));
    }
    return new MountPoints(ids);
  }

  private static String characterOf(String octal) {
    return Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal, 8)));
  }

  boolean has(Path folder) {
    return ids.containsKey(folder.toString());
  }

  /** The one that holds a real path. */
  Path of(Path real) {
    Path folder = real;
    while (!has(folder) && folder.getParent() instanceof Path above) {
      folder = above;
    }
    return folder;
  }
}
