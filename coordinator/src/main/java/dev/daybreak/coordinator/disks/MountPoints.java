package dev.daybreak.coordinator.disks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Where this node has something mounted. Device numbers do not tell two mounts of one disk apart.
 */
record MountPoints(Set<String> folders) {
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL = Pattern.compile("\\\\[0-7]{3}");

  static MountPoints now() throws IOException {
    return parse(new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8));
  }

  static MountPoints parse(String mountinfo) {
    return new MountPoints(
        mountinfo
            .lines()
            .map(line -> OCTAL.matcher(line.split(" ", -1)[MOUNT_POINT_FIELD]))
            .map(escapes -> escapes.replaceAll(escape -> characterOf(escape.group().substring(1))))
            .collect(Collectors.toSet()));
  }

  private static String characterOf(String octal) {
    return Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal, 8)));
  }

  /** The one that holds a real path. */
  Path of(Path real) {
    Path folder = real;
    while (!folders.contains(folder.toString()) && folder.getParent() instanceof Path above) {
      folder = above;
    }
    return folder;
  }
}
