package dev.daybreak.coordinator.disks;

import static java.util.Objects.requireNonNull;

import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.table.Mounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the disks that one call needs, and holds each as it is found. */
final class DiskSurvey {
  /**
   * A real path that is read or written.
   *
   * @param named the start of the table or output that led to it
   */
  private record Use(Path place, Path named) {}

  private final AllowedFolders allowed;
  private final HeldDisks held;
  private final Set<Path> lookedBeside = new HashSet<>();
  private final List<Reach> reaches = new ArrayList<>();
  private final List<Path> searched = new ArrayList<>();
  private final List<Use> uses = new ArrayList<>();

  DiskSurvey(AllowedFolders allowed, HeldDisks held) {
    this.allowed = allowed;
    this.held = held;
  }

  /** Requires the disks from the allowed folder down to a place, and the allowed folders in it. */
  void require(Reach reach) throws IOException {
    Path start = reach.start();
    if (!(allowed.holding(start) instanceof Path top)) {
      return; // The guard refuses it.
    }
    requireAllowed(top);
    Path folder = top;
    for (int i = top.getNameCount(); i < start.getNameCount(); i++) {
      folder = folder.resolve(start.getName(i));
      requireDeclared(folder);
    }
    for (Path inner : allowed.folders()) {
      if (reach.enters(inner)) {
        requireAllowed(inner);
      }
    }
    held.holdMountOf(start);
    reaches.add(reach);
    uses(start, start);
  }

  private void requireAllowed(Path folder) throws IOException {
    if (allowed.ids().get(folder) instanceof String id) {
      held.hold(folder, id);
    } else if (AllowedFolders.needsMarker(folder)) {
      throw UnmarkedDiskException.ofAllowed(folder);
    }
  }

  /** Requires the disk that a marker beside this folder names, if there is one. */
  void requireDeclared(Path folder) throws IOException {
    if (lookedBeside.add(folder)
        && !allowed.ids().containsKey(folder)
        && DiskMarkers.read(DiskMarkers.beside(folder)) instanceof String id) {
      held.hold(folder, id);
    }
  }

  /** A folder in which a glob names nothing today. If it is an empty disk, it may tomorrow. */
  void searches(Path folder) {
    searched.add(folder);
  }

  void uses(Path place, Path named) {
    uses.add(new Use(place, named));
  }

  /**
   * Refuses the use of an unmarked mount. Where only {@code /} allows it, a job may name a path on
   * one, such as {@code /home} or {@code /tmp}, but its table may not lead on to another.
   */
  void requireMarked(MountPoints mounts) {
    for (Use use : uses) {
      Path top = requireNonNull(allowed.holding(use.place()));
      Path trusted = AllowedFolders.needsMarker(top) ? top : use.named();
      for (Path at = use.place(); !trusted.startsWith(at); at = requireNonNull(at.getParent())) {
        if (mounts.has(at) && !held.has(at)) {
          throw UnmarkedDiskException.ofMount(at);
        }
      }
    }
  }

  /** Notes the unmarked mounts that {@link #requireMarked} has let pass, before they are used. */
  void noteUnmarked(MountNotes notes, MountPoints mounts) {
    for (Reach reach : reaches) {
      Path mountPoint = mounts.of(reach.start());
      if (!AllowedFolders.needsMarker(requireNonNull(allowed.holding(reach.start())))
          && mounts.has(mountPoint)
          && !held.has(mountPoint)) {
        notes.add(mountPoint);
      }
    }
    searched.stream()
        .filter(
            folder ->
                mounts.has(folder)
                    && !held.has(folder)
                    && !Mounts.hasFile(folder)
                    && reaches.stream()
                        .anyMatch(reach -> !reach.start().equals(folder) && reach.enters(folder)))
        .forEach(notes::add);
  }

  /** Fails for a noted disk that is neither marked nor mounted. */
  void requireNoted(MountNotes notes, MountPoints mounts) {
    if (reaches.isEmpty()) {
      return;
    }
    var bare =
        notes.find(
            folder ->
                !mounts.has(folder)
                    && !held.has(folder)
                    && allowed.holding(folder) != null
                    && reaches.stream().anyMatch(reach -> reach.overlaps(folder))
                    && Files.isDirectory(folder));
    if (bare.isPresent()) {
      throw missing(bare.get());
    }
  }

  private StoreException missing(Path folder) {
    return held.miss(
        """
        The leader does not see the disk that the pool has used at %s. Mount it, and \
        run 'daybreak disk mark %s'. If it has gone for good, mark the other disks and delete \
        'disks' in the pool's state."""
            .formatted(folder, folder));
  }
}
