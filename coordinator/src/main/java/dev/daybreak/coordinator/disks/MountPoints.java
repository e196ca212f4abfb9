package dev.daybreak.coordinator.disks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where this node has something mounted. Device numbers do not tell two mounts of one disk apart.
 *
 * @param ids for each mount point, this node's number for the mount that a path there leads to
 */
record MountPoints(Map<String, Long> ids) {
  static final Path OF_PROCESS = Path.of("/proc/self/mountinfo");

  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL = Pattern.compile("\\\\[0-7]{3}");

  /** Paths start at the process's root, whatever is mounted under or over it. */
  private static final long ROOT = -1;

  private record Line(long id, long parent, String folder) {}

  private record Spot(long mount, String folder) {}

  private record Parsed(String text, MountPoints mounts) {}

  /** A commit looks dozens of times. */
  private static volatile Parsed last = new Parsed("", parse(""));

  static MountPoints read(Path mountinfo) throws IOException {
    String text = new String(Files.readAllBytes(mountinfo), UTF_8);
    Parsed known = last;
    if (!known.text.equals(text)) {
      known = new Parsed(text, parse(text));
      last = known;
    }
    return known.mounts;
  }

  static MountPoints parse(String mountinfo) {
    List<Line> lines =
        mountinfo
            .lines()
            .map(MountPoints::line)
            .filter(line -> !line.folder().equals("/"))
            .toList();
    Set<Long> ids = new HashSet<>();
    lines.forEach(line -> ids.add(line.id()));
    Map<Spot, Line> mountedOn = new HashMap<>();
    for (Line line : lines) {
      boolean nested = line.parent() != line.id() && ids.contains(line.parent());
      mountedOn.put(new Spot(nested ? line.parent() : ROOT, line.folder()), line);
    }
    var mounts = new MountPoints(new TreeMap<>());
    // A folder sorts before those below it.
    for (String folder : lines.stream().map(Line::folder).distinct().sorted().toList()) {
      long id = mounts.idAt(folder);
      while (mountedOn.remove(new Spot(id, folder)) instanceof Line over) {
        id = over.id();
        mounts.ids.put(folder, id);
      }
    }
    return mounts;
  }

  private static Line line(String line) {
    String[] fields = line.split(" ", -1);
    String folder =
        OCTAL
            .matcher(fields[MOUNT_POINT_FIELD])
            .replaceAll(escape -> characterOf(escape.group().substring(1)));
    return new Line(Long.parseLong(fields[0]), Long.parseLong(fields[1]), folder);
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

  long idAt(Path real) {
    return idAt(real.toString());
  }

  /** Takes text, since another program's mount point may be no valid path in this locale. */
  private long idAt(String real) {
    for (int end = real.length(); end > 0; end = real.lastIndexOf('/', end - 1)) {
      if (ids.get(real.substring(0, end)) instanceof Long id) {
        return id;
      }
    }
    return ROOT;
  }
}
