package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.raft.RaftDisk;
import dev.daybreak.coordinator.witness.Mark;
import dev.daybreak.coordinator.witness.Marking;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.PoolMark;
import dev.daybreak.coordinator.witness.RestoreRule;
import dev.daybreak.coordinator.witness.RestoreRule.Finding;
import dev.daybreak.coordinator.witness.RestoreRule.Folder;
import dev.daybreak.coordinator.witness.RestoreRule.Move;
import dev.daybreak.coordinator.witness.Testimony;
import dev.daybreak.storage.store.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives the {@link RestoreRule} what it needs of this coordinator's folder, and of the others'. */
final class ColdStart {
  private final Member self;
  private final List<Member> configured;
  private final RaftDisk disk;
  private final Peers peers;

  /** The operator's word holds for this process's start, and not for what comes later. */
  private boolean declaredCurrent;

  private volatile @Nullable Folder folder;

  ColdStart(
      Member self, List<Member> configured, RaftDisk disk, Peers peers, boolean declaredCurrent) {
    this.self = self;
    this.configured = configured;
    this.disk = disk;
    this.peers = peers;
    this.declaredCurrent = declaredCurrent;
  }

  Optional<Folder> folder() {
    return Optional.ofNullable(folder);
  }

  void joined() {
    declaredCurrent = false;
    folder = null;
  }

  /**
   * Never {@link Move#WAIT}, for which it fails with the reason.
   *
   * @param mayRun whether the state's generation can still elect a leader
   */
  Move choose(Marking.Look look, boolean mayRun) {
    Finding finding = look.finding();
    if (finding == Finding.UNMARKED && look.last() == null) {
      return Move.JOIN;
    }
    Map<String, Folder> heard = new HashMap<>();
    if (finding != Finding.CURRENT && finding != Finding.RESTORE_BEGUN) {
      Folder own =
          mayRun && look.last() instanceof Testimony last && isLater(last, look)
              ? Folder.LATER
              : Folder.BEHIND;
      // If it is about to adopt the state, the others must not take it for heard, and restore.
      folder = declaredCurrent && finding != Finding.BEHIND ? null : own;
      heard.put(self.name(), own);
      heard.putAll(
          peers.foldersOf(configured.stream().filter(each -> !each.equals(self)).toList()));
    }
    List<String> names = configured.stream().map(Member::name).sorted().toList();
    Move move = RestoreRule.move(finding, declaredCurrent, self.name(), names, heard);
    if (move == Move.WAIT) {
      List<String> silent = names.stream().filter(name -> !heard.containsKey(name)).toList();
      throw new StoreException(StoreException.Kind.TRY_AGAIN, whyItWaits(finding, silent));
    }
    return move;
  }

  private boolean isLater(Testimony last, Marking.Look look) {
    if (!disk.hasRunIn(last.generation()) || !disk.bearsOut(last, self.name())) {
      return false;
    }
    if (look.finding() == Finding.UNMARKED) {
      return true;
    }
    return disk.lastEntryOf(last.generation())
        .filter(
            entry ->
                look.finding() == Finding.BEHIND
                    ? holds(entry, last, look.mark())
                    : isPast(entry, last))
        .isPresent();
  }

  private static boolean holds(Mark entry, Testimony last, @Nullable PoolMark mark) {
    return mark != null && mark.isHeldBy(last, entry);
  }

  private static boolean isPast(Mark entry, Testimony last) {
    return last.marks().values().stream().allMatch(known -> entry.compareTo(known) > 0);
  }

  private static String whyItWaits(Finding finding, List<String> silent) {
    String ways =
        "If the state has gone back, stop every coordinator and run 'daybreak restore'."
            + (finding == Finding.BEHIND
                ? ""
                : " If it has not, start one coordinator with --state-is-current.");
    if (finding == Finding.UNMARKED) {
      return "The state has no mark yet, as after an upgrade, so it waits for a majority of intact folders to vouch for it. "
          + ways;
    }
    return (finding == Finding.BEHIND
            ? "The state is behind the pool's mark, as after a restore. "
            : "The state has moved, or its mark is gone, as after a restore. ")
        + (silent.isEmpty()
            ? "It waits for the coordinators with later logs to bring it up to date. "
            : "It waits to hear from %s, whose folders may have a later log. "
                .formatted(String.join(", ", silent)))
        + ways;
  }
}
