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
 * @param visible the mount that a path to each folder leads to
 * @param hidden the folders whose mounts lie under a later mount further up
 */
record MountPoints(Map<String, Mount> visible, Set<String> hidden) {
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL = Pattern.compile("\\\\[0-7]{3}");
  private static final String AUTOMOUNTER = "autofs";
  private static final Set<String> STORING_BIRTH = Set.of("ext4", "xfs", "btrfs", "zfs");

  private static final Set<String> OTHERS_OF_A_MACHINE = Set.of("tmpfs", "overlay");
  private static final Set<String> NETWORKED =
      Set.of("nfs", "nfs4", "cifs", "smb3", "ceph", "lustre");

  /** How far a file system of this type can be seen. */
  enum Scope {
    MACHINE,
    NETWORK,
    UNKNOWN
  }

  /** Paths start at the process's root, whatever is mounted under or over it. */
  private static final Mount ROOT = new Mount(-1, 1, "");

  /**
   * The uppermost mount on a folder.
   *
   * @param layers how many file systems lie on each other there, without an automounter's
   */
  record Mount(long id, int layers, String type) {
    boolean isAutomounter() {
      return type.equals(AUTOMOUNTER);
    }

    /** Others make a folder's time of birth up at each mount, or give it to some nodes only. */
    boolean storesBirth() {
      return STORING_BIRTH.contains(type);
    }

    Scope scope() {
      if (storesBirth() || OTHERS_OF_A_MACHINE.contains(type)) {
        return Scope.MACHINE;
      }
      return NETWORKED.contains(type) ? Scope.NETWORK : Scope.UNKNOWN;
    }
  }

  private record Line(long id, long parent, String folder, String type) {}

  private record Spot(long mount, String folder) {}

  static MountPoints read(Path mountinfo) throws IOException {
    return parse(new String(Files.readAllBytes(mountinfo), UTF_8));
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
      mountedOn.put(new Spot(nested ? line.parent() : ROOT.id(), line.folder()), line);
    }
    var mounts = new MountPoints(new TreeMap<>(), new HashSet<>());
    // A folder sorts before those below it.
    for (String folder : lines.stream().map(Line::folder).distinct().sorted().toList()) {
      long id = mounts.holding(folder).id();
      int layers = 0;
      while (mountedOn.remove(new Spot(id, folder)) instanceof Line over) {
        id = over.id();
        layers += over.type().equals(AUTOMOUNTER) ? 0 : 1;
        mounts.visible.put(folder, new Mount(id, layers, over.type()));
      }
      if (!mounts.visible.containsKey(folder)) {
        mounts.hidden.add(folder);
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
    int dash = List.of(fields).indexOf("-");
    String type = dash < 0 ? "" : fields[dash + 1];
    return new Line(Long.parseLong(fields[0]), Long.parseLong(fields[1]), folder, type);
  }

  private static String characterOf(String octal) {
    return Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal, 8)));
  }

  boolean has(Path folder) {
    return visible.containsKey(folder.toString());
  }

  /** The one that holds a real path. */
  Path of(Path real) {
    Path folder = real;
    while (!has(folder) && folder.getParent() instanceof Path above) {
      folder = above;
    }
    return folder;
  }

  /** Takes text, since another program's mount point may be no valid path in this locale. */
  Mount holding(String real) {
    for (int end = real.length(); end > 0; end = real.lastIndexOf('/', end - 1)) {
      if (visible.get(real.substring(0, end)) instanceof Mount mount) {
        return mount;
      }
    }
    return ROOT;
  }
}
